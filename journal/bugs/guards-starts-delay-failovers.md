# One tenant's slow starts held up another's failover

Found by an independent tester who read [the list of shared resources](../shared-resources.md), and shown by the fix's author.

**How it showed.** On a cluster with stand-in workers, one tenant had 13 starts on a worker that did not end. Another tenant's actor, whose host had died, did not run there within a minute.

**Cause.** A worker's places for restores from the store went in the order of coming. A restore keeps its place for as long as it advances, so a tenant with many large resumptions or forks could hold all for minutes, with more queued.

**Fix.** The leader names the tenant in each `Start` and `Prepare`, for a worker must know it before it reads the head.

- A place that comes free goes to the tenant that has the fewest.
- As many places again are in reserve. A tenant gets one if another has at least two more than it, and while it has fewer than are left. Beside one tenant with 8, the next gets 4 at once and the third 2.
  As restores end, the total falls back to 8, in equal shares.

A tenant that is alone has all the usual places, in the order of coming, as before. So do many tenants with one restore each.

**Only reasoned about.** A fair order alone still waits for one slow restore to end. A cap for each tenant would slow the failover of one tenant's many actors. Ending a restore to make room wastes it, and a large one might never finish.

**Cost.** Up to twice as many restores at once, while tenants compete. A leader of 3e6ac60 names no tenant, and its workers then behave as before.

**Left.** The restores still share the link to the store.

**More tenants than the reserve.** Four with slow restores could together take all of a small worker's, and any fixed reserve has such a number. Now a tenant with no place gets one more once none has been taken for 5 s. So the excess is one for each tenant at most, and grows only while nothing moves. `TestSlowStartsOfAnyNumberOfTenantsHoldUpAnotherOnlyBriefly` fails without it.

**Failovers apart.** A tenant's failover still waited behind its own starts. To put failovers first in the queue would still wait for a slow restore to end, so they have a second set of places, shared by the same rules.
The leader marks a `Start` whose head names an ended lease, and a standby's `Prepare` is always one. That doubles the most restores at once, while both kinds are there. A leader of 235eed42 marks no `Start`.
`TestAFailoverWaitsForNothingThatUsersHaveStarted` is the test. The test of the tenants' shares now has both tenants use the same set.

**Tests.** `TestOneTenantsSlowStartsHoldUpNoOthersFailover` in `test/clustertest` failed without the fix. `internal/node/life/places_test.go` has the shares, and 50 random crowds in which no place is lost or idle.

**Attempt to break it,** by an independent tester. It held. Three tenants with 20, 6 and 1 actors ran on real workers with eight places each. All were started at once, resumed at once, drained twice and failed over to one worker.
They were also resumed during a restart of a worker, and of two controllers. No call failed, and each actor had its file. The restores were small, so this shows nothing of the shares.

# A new or restored actor stayed unsaved for minutes

**How it showed.** On a fleet with `--as-s3`, two actors had no generation 86 and 121 s after their start, and began again from scratch at a death.

**Reproduced** with stores that receive 10 Mbit/s, three checkpoints of 150 MB under way, and a new Python actor. One run each:

| Seconds after its start | Before | After 63fab77c |
|---|---|---|
| On its follower | Never | 1.7 |
| In the store | Over 60 | 12.6 |

**Causes,** by reading. The run shows only their sum.

1. The parts of a host file are stored one after another, as each proves the next. Each waited behind all large uploads anew, or behind everything if a follower's commit had begun it. They now have a rank of their own.
2. A writer could not spool before its first generation. Nothing needed that: a cut whose base is no manifest follows a head that has none.
3. A worker heard of an actor's follower in the leader's next round, which takes a minute on 2,000 workers. A `Start` now names it.

**Tests.** `TestANewActorGoesOnFromItsFollowersCutAlthoughTheStoreNeverHadOne` and `TestAnActorWithoutAGenerationHasAStream`. None covers the third cause apart.
`TestAProvisionalCutReleasesNoDurableReply` had taken a follower's cut for a sign that no commit is paid for, and now hangs the store instead.

**Left.** If the follower cannot store such a cut by its deadline, the actor still starts from scratch. A worker that restarts in an outage takes no cut of an actor without a generation until the store is back.

## After a failover

On a saturated worker an idle actor had no cut for 70 s after its failover, and a second death undid that time. By reading, its memory was still being loaded in the background, which gives way to all else, and cuts wait for the load.
After 10 s such a load is now hurried, once it has its turn. To hurry all at once would have them all end last. That has a unit test, and has not been run on a saturated fleet.

The last of many idle actors still waits for the loads before its own. Only a cut that does without the missing pages would end that. A bursting actor on that worker was 86 s old too. One of its cuts failed on a thread that did not stop, and the rest is unexplained.

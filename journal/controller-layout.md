# Splitting the controller

## What was wrong

`control/controller` had 9,796 lines in 73 files. Its `term` had 65 methods and embedded the `server`, and twelve types embedded `term`. So each of those could
reach the scheduler, its lock, the pending writes, etcd's client and the store's secret key, and 33 files did call the scheduler. Nothing marked a callback as read-only, although
one that changed the scheduler under `look` would have had its writes wait for some other event. Any new protocol would have had to join that package.

## The layout

`request` and `proxy` went first. The rest, without tests:

| Package | Lines | Job | Largest type, by methods |
|---|---|---|---|
| `index` | 1,153 | Etcd, elections, the records, the count that shows up a backup | `DB`, 20 |
| `leader` | 2,524 | The scheduler and its I/O: leases, commands, routes, members, heads | `Term`, 33 |
| `service` | 3,799 | Users' calls | `drain`, 18 |
| `front` | 1,028 | Who calls, tenants' limits and scope, forwarding, votes | `Link`, 14 |
| `caller`, `peer`, `revocation` | 236 | What several of those share | |
| `controller` | 162 | Wiring | |

That is more lines than before, mostly imports, configurations and the transaction below. `TestAControllersPartsKeepApart` and `TestOnlyTheLeaderHoldsTheSchedulerAndNothingEmbedsIt` hold it.

## The seam between the services and the scheduler

A call's mark must reach etcd in the transaction of the wish that it records. So a service has to check, mark and wish under one hold of the lock. Three ways were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Export `Do(func(*Scheduler))` | The old coupling under a new name: a service could grant a lease or answer a command |
| A method of the leader for each call, which takes the mark | A drain's checks, surveys and marks interleave, as do a creation's name, quota and room. Those would all move into the leader, and with them most of the services |
| `Term.Read(func(State))` and `Term.Update(func(Tx))`, as in an embedded database | Chosen. `State` has 19 views and cannot change anything. `Tx` adds 17 methods, nearly all of them users' wishes. Leases, results and discovery are out of reach |

Its cost is a line of forwarding for each new wish. A callback that calls the `Term` still deadlocks, and only a comment says so.

The reports of losses stayed with the services, not the leader, since they ask a worker for its uptime as a description does. The leader takes its index as an interface, so a test can have a term without etcd.
The move was one script, which was run anew when a fix landed under it.

## Names

| Was | Is |
|---|---|
| `quota.go`, for room in etcd | `index/space.go` |
| `quotas.go` | `service/admission.go`, and `usage.go` for the measuring |
| `controller/quota` | `control/quota`: tenants' stored limits |
| A recall in a head | A stop note |
| A recall of a command | A saved answer |

The head's key `recall`, the record's `recalled` and the header `Stet-Recall` keep their spelling.

## Code for older peers

Each was checked against the source of 235eed42. Gone are bare tunnels, and the fallbacks for a leader without batches of renewals, without a clock, without readers of saved files, or whose routes do not pulse.

| Looked dead | Stays because |
|---|---|
| The single renewal after a batch | A batch does not wait for a new lease's record to be read |
| `keeps` in a grant | It is now false while the leader expels a sick worker's actors |
| `steady`, and `Stet-Stream` in a reply | A gateway of 235eed42 reads them |
| The fallback from `GetPast` | A leader of 235eed42 lacks that call |
| Clearing the embedded etcd's alarm | It is stored data |

Stand-in workers have no network namespaces, so their streams cannot be carried. `Set.Portable` says so, and a move then gives them a moment to finish, as it did bare tunnels.
The change of tunnels was expected to show nothing, and showed [a bug in restarts](bugs/a-slow-restart-moves-published-actors.md).

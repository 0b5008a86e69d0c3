# Failovers as a type with named states

`placement.Scheduler` had every job of a leader, and an actor's failover was spread over its flags. Further work on followers would have added to both.

`failovers` now chooses followers, keeps a head for its cut's holder, and tends standbys and rivals. `failover` is one actor's part. Neither does I/O.

| Type | Methods | Fields | Booleans |
|---|---|---|---|
| `Scheduler` | 208 to 184 | 48 to 45 | 1 |
| `actor` | 11 | 66 to 61 | 20 to 17 |
| `standby` | 0 to 3 | 7 to 4 | 5 to 0 |
| `failovers` | 28 | 5 | 0 |
| `failover` | 2 | 6 | 2 |

| State | Values |
|---|---|
| `cutState` | held, stored |
| `copyState` | preparing, ready, refused, in doubt |
| `standbyRole` | covers a silence, racing, has won its race |

The traces of three of the simulator's tests with random faults were compared before and after, for 20 seeds. They are the same, byte for byte.

| Not done | Why |
|---|---|
| A package of its own, or a narrow interface to the scheduler | `failovers` reads actors, workers and leases throughout, and so keeps a pointer to the scheduler |
| One state for a whole failover | A cut's holder and a standby vary independently. The next step follows from the head, so that a new leader needs no record |

| To change | Look at |
|---|---|
| Which actors have a follower | `wantsFollower` |
| The follower's zone | `followed.rank` |
| Slow followers, and spreading one worker's busy actors | `nameFollowers` |
| How long a successor may store its cut | `laggard`, `cutWait`, and `node/life/adopt.go` |

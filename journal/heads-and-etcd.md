# Heads are the truth; etcd holds names and wishes

## The problem

Each actor has a head in the store and an entry in etcd, and no transaction spans both. A controller can die between any two steps, an old leader's
commands can arrive late, and etcd can be lost altogether. The two must still agree in the end, at 150,000 actors.

## Options

| Option | Result |
|---|---|
| Keep each actor's node in etcd | Reasoned only. A failover would write once for each actor, and each write could be missed, so a new leader would have to check them anyway. |
| Log each operation's steps in etcd | Reasoned only. Every operation would need its own recovery, for each step. |
| Keep only names and wishes; workers report the rest | Built. |

An entry holds the name, the spec without its environment, and a phase: creating, running, suspending, suspended, exited or removing. Where an actor runs
is only in the leader's memory, from reports that workers send when something changes. One rule covers the rest: an actor that should run, and that no worker
reports, has its head read and is taken one step on from there. A first start, a failover, the second half of a move, a failed restore and the
work of a new leader are all that rule. An actor without an entry is adopted from its head, which is how a lost etcd is rebuilt.

The worker that will run an actor makes the swap itself, and only it gives away a head while its lease lives. Any failed write to etcd ends the leader's
term, so no code handles a memory that differs from the index.

## Figures

Simulated, with the real scheduler, 2,000 nodes and 150,000 actors, on a shared machine (`go test ./internal/controller/sim -bench Fleet` at ddd961b, two runs):

| | |
|---|---|
| Writes to etcd for a dead node of 80 actors (21 nodes) | 1 |
| Time to simulate one calm second, workers included | 30 and 48 ms |
| Time to simulate a new leader's first 3 s | 0.5 and 1.6 s |

[Another page](control-at-scale.md) has real etcd and real sockets at that size.

## What the simulation found

No seed ran an actor twice. Three kinds left the index and a head apart, each because a write landed late.

| Story | Fix |
|---|---|
| An old leader's start arrives after a new leader has suspended the actor. A start was conditional on epoch and owner, which a suspension does not change. | A start is conditional on the head's token, and a suspension always writes the head. |
| The same, with the actor adopted as suspended from a rebuilt index. We first blamed the takeover's second read of the head. That gap was real and is closed, but the seed still failed. | Adoption suspends anew. |
| The rollback of an exited actor times out, the index goes back to exited, and the swap then lands. | A rollback is stored as a wish and repeated until it resolves. |

## Limits

Rebuilding loses what only etcd knew: cordons, creation times, and which suspended actors a halt meant to wake. If two heads have one name, the second gets its ID appended.
A controller with an empty disk rejoins by itself while the others have a quorum. Without one, empty the directories of all controllers.
Never restore etcd from a backup: it could list a lease that has since been closed. An empty one is safe.

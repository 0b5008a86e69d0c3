# Leases that survive either outage, and end without slack

## The problem

An actor may start elsewhere only once its old instance has certainly stopped. The wait for that is the largest part of
the seconds lost at a host's death. The same lease must hold through an outage of all controllers, or of the store, and
2,000 nodes must renew it without loading etcd.

## The design

A worker renews each second with the leading controller. When its last grant is 1.5 s old, it also renews by a swap on
`leases/NODE` in the store. Each grant lasts 5 s from its send. Attempts overlap, so one that hangs delays none; [at scale](control-at-scale.md) they back off.

**A renewal writes nothing to etcd.** The leader notes the time in memory, and answers after a quorum read has shown that it still leads;
renewals that arrive together share that read. A new leader takes every lease to have been granted as its term began. Etcd has
one key for each open lease. A lease without one is granted only after its record in the store is seen open, so losing etcd reopens none.

**Closing costs no second wait.** The store does not say when a record was written. Sealing it and then waiting 5 s would double the
time. So the worker numbers its writes to the store, and tells the controller the last number with each renewal. If the record shows no
higher one, every grant by the store is older than the last renewal that the leader heard. The leader seals 300 ms before that
grant ends, and the actors are free 5.05 s after it: 1% is allowed for the rates of the clocks. A higher number, seen in reads that begin after
2 s of silence, counts as a renewal at the time it is seen.

**The store is sealed first.** In the other order, a worker that reaches only the store would lose half of a lease that it is still using.
If a seal hits a live worker, it opens a new lease and moves its heads over before the old deadline, so no actor stops. A restart takes the same path.
So does the leader's remedy for a worker that has held a head for 10 s without running the actor: it seals that lease on purpose.

**Many deaths at once.** A twentieth of the fleet, or three nodes, may be sealed at once, and as many again every 5 s. Drained workers do not count.

## Options

| Option | Result |
|---|---|
| One etcd lease for each node | Reasoned only. Etcd would time it, but a worker could not fall back on the store, and etcd extends every lease at each of its elections. |
| Always renew in the store | Reasoned only. An outage of the store would freeze every actor. |
| Seal, then wait a whole lease | Reasoned only: about 10 s in place of 5. |
| Controllers elect through a key with a 3 s lifetime | Built. With the leader and a worker killed together, a held request was answered after 10.2, 10.4 and 11.6 s. |
| The controller whose embedded etcd leads Raft takes that key at once | Kept. The same test gave 6.3, 6.7 and 6.7 s. With a user's own etcd, the first way remains. |

## Figures

On a local cluster, on a machine shared with other work (load average 50 to 200 on 32 cores), one run each. The actor was a small Python
server, and the time is that of a request sent to the gateway just after the fault.

| Fault of the worker | Answered after |
|---|---|
| killed | 4.9 s |
| isolated | 5.9 s, of which the restore took 1.0 |
| paused with its actors | 4.5 s |
| only its process hung | 5.0 s |

When a worker with 80 small shell actors was killed, all ran on the two others 1.2 s after its lease ended.
In simulation, with 2,000 nodes and 150,000 actors, a dead node's last head was swapped 4.4 s after its death, and ten calm seconds made no write to etcd.

The simulation (`internal/controller/sim`) ran 12,000 seeds of 200 random faults and commands without taking a head from an instance that could still run.
It caught each of four planted bugs within seven seeds: ignoring the store's grants, no margin for clock rates, a new leader that assumes no
earlier grant, and granting before leadership is confirmed.

## What went wrong

A grant that arrived just after a worker had asked to report at once put that report off by a second. A scripted trace showed it, as a move
that took 2.7 s to finish after a change of leader. It now takes 1.4 s.

# An instance's life as a state machine

## Problem

Whether an instance might run, commit or be given away followed from nine flags in two packages (`leaving`, `lease`, a nil `writer`, `tenure`,
`claimed`, `handedOver`, `spent`, `turns`, a context's cause). The simulator ran a model of that, written by hand, and so reached 3% of the worker.
A move gave the head away before anyone had tried the restore: a program that had lost its execute bit was stopped for good by a drain.

## The machine

| Option | |
|---|---|
| Keep the goroutines, and simulate under `testing/synctest` | Reasoned only. It would run the very code, but a seed would not fix the order of goroutines, and the week of 150,000 actors would need as many stacks |
| One state for every point between two steps, in a table | Sketched. A move alone has nine such points, and each needs the same three ways out |
| **Ten states, and one step under way for each actor, whose result goes to a closure** | Built. A sequence reads from top to bottom, and one function (`decide`) says what is most pressing between steps |

We expected to need a second lane, so that a new lease could be bound in the middle of a long move. It is simpler to call the move off:
leases change seldom, and the leader has abandoned the command by then anyway.

With one step at a time, an instance needs no lock around the fence, and a broken instance gives up its head by itself. A worker that cannot
do that, for want of the store, reports the epoch as *spent*, and the leader may then take the head from a live lease. Before, its only way was
to end the lease, and with it the neighbours.

The first run of the simulator on the real code found no breach of safety, and three leaks of frozen copies: when a move's source died, when a
drop overtook its own request, and when a successor died with the worker that it stood in for. It covers 97% of the package
(`go test ./test/sim -coverpkg ./internal/node/life`), and catches eight planted bugs.

## The move

| Option | |
|---|---|
| Commit the last cut, have the target rebuild it, then swap the owner | Reasoned only. It costs a second swap in the blackout, and acknowledges a generation that may prove unrestorable |
| Let the target make the swap | Reasoned only. The source could then thaw only after a swap of its own, so an outage of the store would keep a failed move frozen |
| **The target rebuilds from the uploaded manifest, and the source commits it and names the target in one swap** | Built. Until that swap is sent, nothing can hand the actor over, so the source thaws at once and needs no store for it |

A copy is known by its epoch, generation and manifest, and the one test of those against the head serves moves and failovers alike.

We first meant every start to rebuild before it takes the head, so that a failed restore would use up no epoch. But a new leader cannot
see such a restore, and would call its worker drained. So a start with no copy takes the head first, as before.

The source tells the target of the swap itself, so a move ends without a leader. A target that is cut off from the controllers at that moment
then runs the actor and cannot report it. Gateways are therefore also routed to the worker that a head names.

## A worker without the store

The leader used to end the lease of a worker that held a head for 10 s and did not run it. The promise checker found what that costs: a worker that
had lost the store in the middle of one start could open no new lease, and all its healthy actors were rolled back by 12 s. Now such a worker is asked
to call the epoch spent, which needs no store, and only a worker that takes no commands loses its lease.

## An actor that waits for its pages

It is rolled back only if it has had a request in its block device, or memory to load, through 10 s in which its worker could not reach the
store; another worker fits; the leader has just read its head; and the worker, asked to end it, tries the store once more and fails. Without the
last test, the end of an outage of the whole store would roll back actors on whichever workers noticed it last.

## The blackout

Three typical agents of 1 GiB, one move each between 8-core machines, with their memory decoded on the target beforehand. Times are in seconds.

| | Last cut and upload | Rebuild: index, sandbox, processes | Swap | Longest silence |
|---|---|---|---|---|
| C | 0.05 | 0.04, 0.05, 0.23 | 0.02 | 0.50 |
| Node | 0.07 | 0.05, 0.08, 0.60 | 0.01 | 0.92 |
| Python | 0.12 | 0.04, 0.03, 0.17 | 0.02 | 0.43 |

Sending the last change straight to the target was not built. It could save part of the first column and the index, about 0.1 s at most, and would be a second path
for the same bytes. The larger part is filling the processes, and to take that out of the blackout the engine would have to patch a tree that it has
already rebuilt. On one kernel the rehearsal and the source's end come on top: 1.4 s for the C agent on a busy host.

# An eviction that never ended

## Problem

Two instances that crawled on a [slow worker](../slow-workers.md) were evicted together. One had not ended 48 s later, and its actor was `starting` on no worker.
That was one run in 21, and it left no stacks.

## Cause

We read what `Tree.Close` waits for, beside what the test's program did: it opened a file once a second.
While memory loads on demand, the tracer reads the path of each `open` with `process_vm_readv`. That waits for a missing page like any other access, and on a slow link for long.
`Close` stopped the serving of faults, waited for the tracer, and only then closed the userfaultfd, which alone would have woken it. Killing the program does not wake another process's read.

`TestALoadEndsWhileTheEngineWaitsForAPage` hung with those two stacks at its first valid run. Its first form passed, as the program met another missing page before the call.
It also showed a second hang: if the page is damaged, the load never reports that, and the actor waits for ever.
That the old run had this cause is inferred.

## The engine

| Option | Outcome |
|---|---|
| Load the path's page first, and read it through `/proc`, which cannot wait | Not built. The tracer reads or writes memory in seven more places |
| **The load ends when its loader fails, not when its tracer returns** | Kept. The owner kills the tree and closes the descriptors, which frees any such read |

By reading, a killed process that waits for a block of its files could hold up its tracer in the same way. So a volume that is still being fetched is now aborted with the kill.

## The kind

The leader waited without limit for the answer to an Evict or a Kill. Any hang in taking an instance apart thus broke promise 5, also after an instance had failed by itself.

| Option | Outcome |
|---|---|
| The worker answers once the processes have their signal | Not built. It needs the worker, and a step before the end can hang too |
| **After 12 s the actor is expelled, as from a hung disk** | Kept. Its head goes to a later epoch and the lease is revoked. The worker's other actors follow it to a new lease without a stop. A removal waits 30 s |

That was not enough at first. A worker *keeps* an instance that is ending across a change of lease, and each renewal prolonged that, although the fence had long frozen it.
`TestAnInstanceWhoseEndHangsIsReplacedWithoutItsWorker` fails without either change.

A worker that cannot reach the store is still waited for. It could open no other lease, so all its actors would pay for one.

**An attempt at that** expelled the actor after 30 s all the same. In the simulator it ran again 36 s after it broke, and so did the worker's three sound actors, each from before the outage: a wait had become three losses. It was taken out.
Only the lease's end silences an instance without its worker's help, and a lease covers all of a worker's actors.
The case is narrower than it was listed. A worker that reaches any other has the store through that, and the actor is then replaced in 45 s (`TestAnEndThatHangsOnAWorkerWithADetourIsNotWaitedFor`).

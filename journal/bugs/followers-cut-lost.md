# A hot actor lost minutes that a living worker had

## Problem

[A provisional cut](../hot-actors.md) counts only for the swap that replaces its maker, and only the worker that has it can commit it. So every other swap that came first threw it away.
With its block server killed, an actor lost 303 s. Reading for the rest of that kind found six ways:

| Who swapped first | When |
|---|---|
| The owner, to give up a spent head | Its instance ended alone, or was killed by a forced drain |
| The owner, for a Start that the leader had sent before it heard of that end | The same. The simulator showed this once the first was fixed |
| The new follower | The owner died after a change of follower, and before that one had a cut |
| Any other worker | The follower was cordoned, unfit or full |
| The leader, to release the head | The actor was suspended while its worker was dead |
| The leader, to depose the instance | The owner's disk hung |

## Fix

- **The leader knows who has the cut.** The owner reports the last worker that took a whole one, and the record keeps that name for the next leader. A failover prefers it to the follower. So a change is make before break.
- **A worker that has the cut and is not to run the actor commits it first.** This *salvage* is an adoption without a rebuild, after which the head is given up. It is tried once, for 35 s at most.
- **The owner leaves a spent head alone** if a follower has a cut, and refuses one Start for it. The leader could always take a head whose epoch is reported spent.
- **A deposed head still takes the cut,** as nothing has run in its epoch. The packs then bear a number that is one too low, so sweeps spare the provisional packs of the last lost epoch while the new owner has yet to run.
- **A drain waits** until the cuts of its worker are elsewhere, since it promises that the worker may be switched off.

| Rejected, by reasoning | Why |
|---|---|
| The owner commits its own spool | Its disk is a likely cause of the end, and the spool may hold a cut that was taken after the volume failed. The follower is offered only those that passed that check |
| The successor fetches the cut from the old follower | A second transport, and the same gigabytes must still reach the store before the thaw |
| A cordoned follower runs the actor | A drain that has returned would no longer mean that the worker is empty |
| The follower commits in place of the deposal | The head would name another lease while the old instance may still run |

## A checkpoint or a move stopped the follower's cuts

Both stored gigabytes on the goroutine that takes cuts. So the follower's cut aged by that upload, and in an outage of the store by all its retries.
Each is now a provisional cut and a promotion that begins at once. If the spool fails, the request is repeated straight to the store. The price is that the last cut passes through the spool.
The first commit after a worker's restart, and the rounds of a move that has slowed the actor, still take none.

## What a follower's death costs

The actor has only its last generation until the next follower has been sent the backlog. The leader named that one only at the start of a round, which takes a minute with 2,000 workers,
and the owner then waited up to 10 s for its call to the dead one. Now a round looks every 250 ms, and a change of follower ends that call. What is left is the lease, and 2 to 3 GB on the link.
An owner that gets no other follower commits once outside its budget. To keep it under a minute after that would break `bandwidth`, in a cluster that has no worker to fail over to.

## Tests

`test/sim/salvage_test.go` has each way, and 14 faults at each step of a salvage. `test/e2e/hot_test.go` has a killed block server, a cordon, a drain, and an outage of the store during a checkpoint and a move;
its three new tests fail with 97aa57b2. The checker has `hot-instance-ends` and `hot-follower-drains`.

Two tests changed. An expulsion no longer voids a cut, so `TestWhatVoidsAProvisionalCut` has a run after one in its place. `TestAHotActorFallsBackToItsGeneration` reads the store's generation after the owner's death,
as the owner may commit when it hears of its follower's.

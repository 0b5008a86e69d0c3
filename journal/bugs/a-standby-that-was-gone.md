# A standby that was gone kept its place

## Problem

`TestWorkingActorsGetTheLastRoom` failed on 4 of 80 seeds: up to three actors started inside the 2% of memory that workers keep free.

## Cause

The first guess was a renewal that is measured before a start and arrives after it. Holding such memory back for one more renewal made 8 of 90 seeds fail, two of them as before, and was dropped.

A trace of one overfull worker then showed Starts sent there with no room left, for actors whose copies it had dropped seconds before. The leader still believed in those copies, and a start on a copy needs no room.
By the code, a report that crosses a Drop has the leader adopt the copy as an earlier leader's, and no later report took it away.

## Fix

A standby that one report lists and a later one lacks has failed. None of 160 seeds then overfills a worker. `TestAStandbyThatIsGoneHasNoClaimToAFullWorker` fails without it.

## Where the tests were wrong

A worker with under 4% free moves actors on, until it has 7%. Two tests mistook those moves.

| Test | Seeds | Now |
|---|---|---|
| `TestALostZoneFailsOverToItsFollowersAtOnce` looked where each actor ran after 13 s. Every follower that it blamed had 25 to 27 actors to take, and room for 25. | 8 of 240 | It looks where each first ran, and excuses a follower only if that has taken 25. |
| `TestWorkingActorsGetTheLastRoom` counted an actor in the second half of a move as not running. | 1 of 160 | One that goes from `moving` to `starting` still counts as moving. |

# A busy leader ends live leases

## Problem

In the emulated [loss of a zone](../lost-zone.md), two living workers lost their leases. Their logs were gone, so we read the two ways in which a lease is sealed.

The quick way needs most controllers to have missed the worker's beats, which one busy leader cannot bring about.
The slow way needed only that the *leader* had taken no renewal for 4.75 s, and that the store showed none. A lost zone brings both at once:
the new leader's lock has tens of thousands of answers queued before the renewals, and a third of the store's groups are electing.
That run had leases of 5 s, which have only this way. But a short one was sealed too, while every controller was hearing its worker five times a second.

`TestABusyLeaderEndsNoLiveLease` showed that for a leader that is busy, new or stalled. That those two workers went this way is inferred.

## Options

| Option | Outcome |
|---|---|
| Put renewals ahead of other work | Not enough alone: the queue may be in TLS, the scheduler of goroutines or a follower's batch |
| Leave a short lease to the voters alone | Not built. Voters that have restarted may be unable to testify, and a dead worker's actors would wait |
| **Seal only after a poll that finds no beats** | Kept. The poll passes the leader's lock twice, so the renewals that were queued before it have been taken. That helps a lease of 5 s too, which has no beats |
| **Seal nothing for a second after a stall** | Kept. A stalled leader's own voter has heard nothing either, and answers first |

A worker whose beats are heard no longer counts as silent either, so its actors get no standbys, and the standbys on it stay.

## What it costs

Beats alone keep a lease open for 30 s at most. The worker's actors are frozen after 5 s without a grant, as before, but now thaw where they were.
One case is slower: with one controller of three down, a worker that reaches only one of the others and not the store fails over after 30 s and not 5.

## A busy worker

On four cores, two of 40 emulated survivors still lost their leases. They had really been silent: their process was making hundreds of TLS handshakes with the store.
That much is the driver's, but a real survivor is at its busiest then too, has one controller fewer and an electing store, and its false death adds 110 failovers.
So for 30 s after a zone's alarm, workers of other zones get 8 s (`TestAWorkerThatIsLateAfterAZonesLossKeepsItsActors`). One that does die then costs its actors 6 s more.
No living worker lost its lease to a zone's loss in the runs since. An emulator that is starved for 1.5 s at any other time still does, as it should.

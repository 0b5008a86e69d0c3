# Overload that ends

## The problem

[The emulated fleet](whole-load.md) collapsed twice and never recovered. So did three local store nodes under 4,000 writers, and the store's tests failed on a busy machine.
In each case the store did less the more it was asked for. We reproduced it in one test process: three nodes and 4,000 writers on a sixth of a core, after 2.5 s in which no disk synced.

| Build | Commits in the first 50 s |
|---|---|
| Streams, and a fixed 256 commits in progress on each node | 0 |
| And a limit and a silence that follow the node's lag | All 8,000, in 40 s, at 220 to 340 a second from the tenth second on |

## What fed on itself

| Loop | Cure |
|---|---|
| A slow answer kept its connection busy, so the next commit opened another. A timeout closed it. Handshakes then slowed both ends. | One upgraded connection carries a worker's commits to a node, answered in any order. A timeout leaves it open, unless it has been silent for 4 s. |
| A node began all that it was sent. Its run queue grew until pings took over 0.6 s, and it cancelled the copies and proposals under way and refused new ones as cut off. | Commits wait for a turn, which costs a parked goroutine. The turns shrink while goroutines wait over 75 ms for a processor. Eight times that lag is taken off a peer's silence, and Raft's ticks pass through the run queue. |
| With idle processors and a slow disk, turns ended by time alone, so commits piled up until all timed out. The race detector showed it: its run of the test did not end in three minutes. | Only as many late commits as the limit stop counting, and the limit shrinks as they end. This came after the fleet's runs. |
| Work was done for callers that had left, and then done again. | A commit carries half of its caller's time as the longest that it may wait, and is refused unsent after that. A refusal doubles the next attempt's time. Admitted work outlives its connection. |
| A refusal made its node suspect, which sent probes and moved the load to nodes that forward. | `SlowDown` is an answer. |
| The second copy of a slow commit joined the same queues. | It may wait 250 ms at most. |

Nothing new slows the workers. Their scheduler already stretches a cadence to three times the wait for the store, and each actor has one commit in flight, so a queue of any length has an equilibrium.
Waiting is better than refusing here: a refused pack must be sent again.

## Options

| Option | Verdict |
|---|---|
| HTTP/2 for commits | Reasoned only. It would end the handshakes too, but keeps a signature, a request and several goroutine switches for each commit. |
| A fixed 32 turns a core, each ended after 0.5 s | Built (c5fe25c). A tenth of the fleet recovered from a starved store. But commits that waited for a frozen peer filled the turns, and p99 rose to 2 s. |
| A fixed 128 a core | Built (a040fb1). It is the first row above: no fixed number suits a node that may have any share of its processors. |
| Shrink the turns by the pings' round trip | Reasoned only. A distant or dead peer would look like overload. |
| Limit the rate of handshakes | Not needed once commits stopped causing them. Reads and large puts still take a connection each. |

## A tenth of the fleet

15,000 emulated actors on 200 workers made 8,900 commits a second to three VMs of 6 cores, at db23ef1. For 30 s, twelve busy loops at nice -10 ran on each of those.
Commits fell to a third, a typical actor's age rose to 5.5 s at p99, and no commit failed. The store's nodes gained at most 20 connections each. Within 15 s of the end the median age was 0.7 s again.

## Wrong guesses

- We took the tests' failures on a busy machine for timeouts. On our first loaded VM they were paging: idle connections kept every finished test's in-memory disks alive, 3.5 GB in all. It is now 1.5.
- An emulator that was short of processors lost leases, which looked like the product's fault. Its 63 workers shared one run queue, and each scheduler took the processors for its own. Their cuts now pass one gate.
- An earlier cap of 512 commits had shown no gain, and we had concluded that admission was not the cure. The cap was too high for that machine.

# Departing only for the last cut

**The problem.** A handover took an instance's machine for itself from its first round on, so [an actor ran unsaved](bugs/a-handover-stopped-the-cuts-of-a-running-actor.md) for as long as the store or the target took. One exception had been patched in, for a first round of an actor that was ahead of the store.

**The rule now.** No move, suspension or start stops the cuts or calls of an actor that can still be heard, before its last cut.

| Option | Result |
|---|---|
| Give a departed round patience, and let cuts go on beside it | Not built. It keeps two ways through a round, and leaves the wait for the target without cuts. |
| Lend every round at any size, as a new worker's first cut is | Not built. That spares a large round the spool, but at 50 MB/s of patience one of 750 MB passes the 15 s. |
| A round is a requested commit, and the departure waits for both lanes | Chosen. It removes the exception, and the machine decides when it departs. |

**What that needed.**

- The last cut is told which connections to carry, and no other cut may see that. So waiting for the lanes is a call of its own, `Instance.Depart`, between the last round and the cut.
- A routine commit could now come between two rounds. The next would wait for it, and the target would lack its packs in the blackout. For 3 s after a round, a followed actor's routine commit therefore gives way, and its cuts go to the follower. This was reasoned, and not measured by itself.
- In the simulator, a suspension waited for a commit that failed in an outage, and then stopped the actor for a last cut that could not be stored either. Such a failure now ends the handover.
- A target that is also the follower now gets cuts between rounds, and took those for a reason not to preload the actor's memory. It does so only before the first round now.

**Cost.** A round of over 16 MiB passes through the spool, and a smaller one on a slow store wastes 1.5 s there first. An actor of 400 MiB that rewrites 100 MB/s was moved among three local workers, on four cores of a machine with a load of 120 to 230. So these figures are rough. The blackout is the source's last cut, the target's rebuild and the swap.

| Build | Blackouts, in s | Moves, in s |
|---|---|---|
| 13a1cdef | 0.58, 0.72, 0.74, 0.81, 1.28, 1.38, 4.04 | 16 to 49 |
| This design, without that preloading | 0.55, 1.62, 3.00 | 19 to 27 |
| This design | 0.30, 0.45, 0.55, 0.92, 1.90, 4.09 | 14 to 49 |

On a store that takes 10 Mbit/s, the last cut of an actor that rewrites 8 MiB took 10.5 s against 11.5, in one run each. Its rounds took 10 to 12 s against 8 to 10, and the limit on a blackout grows with them.

**A wrong guess.** We expected the simulator's check to hold for every actor with a follower. A large cut that was lent before the follower was named still has its time for the store, with or without a handover, and the check excuses that.

**Still open: a long blackout on a slow store.** An actor that rewrites all of its memory within a slowed round stands still for that upload. Nothing was built for it. Slowing it until its rounds shrink would stop it just as long, in pieces, and a target that took the follower's cut would be unheard until the same bytes were stored. Only hearing an instance before its commit avoids the wait, and the fence rests on never doing so.

# One connection cost a takeover its cut

**Found** by a tester of 13a1cdef. An actor opened connections, and the store needed 20 s for its follower's cut. The upload was called off in full flow, and the actor went back a generation. One that opened none kept its cut.

**Cause.** Time beyond the first 10 to 30 s was earned only while the actor ran unheard. An instance that has waited 2 s for the outside is replaced by a frozen one, and a Salvage runs none. The 45 s also counted from the owner's last offer, and not from its death.

**Fix.** [One clock](../one-clock-for-a-cut.md) in place of seven timers, and a rival with the last generation beside each late upload.

**Cost.** See there. The leader reads the head once a second for each takeover that lasts over a second.

**Tests.** `TestACutHasItsTimeWhateverItsActorDoesMeanwhile`, `TestAFollowerThatStallsForMostOfItsCutsTimeKeepsItsCut` and `TestTheLastGenerationsOfManyLateCutsRunWithinTheMinute`.

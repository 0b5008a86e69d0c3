# A dead owner's garbage left no room for its cut

**Found** by a tester of 13a1cdef, in one run of three. The store had room for twice a hot actor's cut, and refused the follower's upload as full.

**Cause.** It depended on the moment of the death. In three failing runs of three the owner had died at about the time of a routine commit. In the two that were measured, 4 of the 32 MiB were free at the death, and 16 more once the actor ran again.
Only an owner that runs deletes a replaced generation or an unfinished upload. The follower tried four times in 2 s, and each try left packs of its own.

**Fix.** After such a refusal the follower retires the unnamed history, and deletes every pack of the actor that neither the head nor its cut reads. The pauses between its four tries double, since a generation stays for 3 s after it is replaced.

**Cost.** A cut that is damaged, or that fits in no case, is given up after 7 s in place of 2. An earlier follower's cut may lose packs in that sweep.

**Test.** `TestATakeoverMakesRoomOfWhatItsOwnerHasLeft`.

# A dead owner's garbage left no room for its cut

**Found** by a tester of 13a1cdef, in one run of three. The store had room for twice a hot actor's cut, and refused the follower's upload as full.

**Cause.** It depends on the moment of the death. In two failing runs, 4 of the 32 spare MiB were free just after it. In the one that was looked into, the store refused all four uploads as full, and 16 MiB more were free once the actor ran again. Which packs those were was not listed.
Only an owner that runs deletes a replaced generation or an unfinished upload. The follower tried four times in 2 s, and each try left packs of its own.

**Fix.** After such a refusal the follower retires the unnamed history, and deletes every pack of the actor that neither the head nor its cut reads. The pauses between its four tries double, since a generation stays for 3 s after it is replaced.

**Cost.** A cut that is damaged is given up after 7 s in place of 2. One that does not fit [now has its whole time](a-full-store-cost-a-cut-after-11-seconds.md). An earlier follower's cut may lose packs in that sweep.

**Test.** `TestATakeoverMakesRoomOfWhatItsOwnerHasLeft`.

# A rename that failed had emptied its source

**Found by** a model as tester of the clients.

**How it showed.** Renaming `/dev/shm` to another mount failed, with all its files under the new name.

**Cause.** The tree was copied and emptied before its removal was found to be impossible.

**Fix.** The copy checks each entry first: that it is no mount point, and that the kernel would let this user remove it.

**Cost.** Two system calls for each entry. A tree whose rights change during the rename can still be left in part, beside a whole copy.

**Test.** `TestAFailedRenameLeavesItsSource`.

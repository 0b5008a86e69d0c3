# A host file took the room of the follower's cut

**Found by** a tester of [the fix for new host files](a-new-host-file-kept-cuts-from-the-follower.md). It also shows without that fix.

**Shows as** a hot actor that goes back to its last generation at its worker's death, after it had mapped a large program while the store had 32 MiB left.

**Cause.** Host files are not held to the store's margin. The owner stores parts until the store is full, and nothing collects those of an unfinished file. The adoption is then refused even for the cut from before that file.

**Fix.** Before its first part, a file must fit beside what the store lacks of the newest provisional cut, with that actor's margin. If its plain size does not, its parts are compressed until the answer is known, so a file that fits once compressed is stored.
Each part then leaves that room too. While the store may lack the room for a cut's new files, that cut is not offered, and the follower keeps the one before.

**Left open.** If others take the room during an upload, its parts stay, and nothing collects them.

**Test.** `TestAHostFileLeavesTheRoomOfTheFollowersCut`. The known test had demanded that both the file and the cut fit in a store which holds only one. It now demands the file's refusal.

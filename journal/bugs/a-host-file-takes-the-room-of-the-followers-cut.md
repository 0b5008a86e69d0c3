# A host file takes the room of the follower's cut (open)

**Found by** a tester of [the fix for new host files](a-new-host-file-kept-cuts-from-the-follower.md). It also shows without that fix.

**Shows as** a hot actor that goes back to its last generation at its worker's death, after it had mapped a large program while the store had 32 MiB left.

**Cause.** Host files are not held to the store's margin. The owner stores parts until the store is full, and nothing collects those of an unfinished file. The adoption is then refused even for the cut from before that file.

**Not attempted,** for want of time to have a fix tried. To refuse a file by its size would leave actors unsaved whose files fit once compressed. Its parts need the margin that packs have, and a way to be removed.

**Test.** `TestKnownAHostFileTakesTheRoomOfTheFollowersCut`, with a file that just fits. It passes with a small one.

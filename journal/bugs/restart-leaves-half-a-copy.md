# A restart left half a copy

**Found by** a tester of 13a1cdef. `stet restart` came while `cp` renamed its files into a tree. 108 were new, 1,392 old, and the staged rest was deleted.

**Cause.** The restart always ran the copy's script for undoing. A hangup or an exit during the renames did the same.

**Fix.** The copy marks [its record](../records-of-intent.md) before the first rename, and ignores hangups from then on. A restart renames the rest. A copy or an upload that is hung up stays a command until it has ended, so that a restart knows of it.

**Cost.** One more `rm` for each copy.

**Tests.** `TestARestartFinishesACopyThatHasBegunToRename`, `TestARestartFinishesACopyThatOutlastsItsHangup`.

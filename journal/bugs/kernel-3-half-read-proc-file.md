# kernel-3: a half-read file of `/proc` went on in another text

Found by an independent tester of the kernel's state.

**How it showed.** After a move, `/proc/self/maps` gave a garbled line, a line twice, and more bytes after its end. A ThreadSanitizer that was starting died of that.

**Cause.** A restore sought to the saved offset in a text that is made anew. That of `maps` nearly always differs, by the engine's own mappings.

**Fix.** For `maps`, a cut finds the line that is being read in the kernel's buffer, and saves its mapping's address and the place in it. A restore seeks to that place in the new text.
Without BTF, for older generations, and after a `pread` elsewhere in the file, it seeks as before.

**Cost.** A few reads of the kernel in a pause, and one listing in a restore, for each such descriptor that is not at its start.

**Test.** `TestAFileIsItsInode/half_read_maps` leaves 120 descriptors at different places through two restores. It failed without the fix.

**Open.** Other files, such as `status` and `smaps`, still go by offset (`TestKnownAHalfReadFileOfProcGoesOnInAnotherText`), and a line of `maps` can be garbled if the cut is inside a device number that then changes.
No call puts bytes into the kernel's buffer. A copy of the text in a memfd would stay stale for a program that rewinds the file to read it again, as monitors do.
Putting off the cut would not help either: those keep such a file half read for ever. Neither was built.

**Attempt to break it,** by an independent tester: it held. Of 62 descriptors at different places, none gave a broken or repeated line after moves, suspensions and host deaths. Generations of 3e6ac60 and 6cb1b4d went by offset, as before.
The open case of a device number that changes showed in a fork on its parent's host, as one more space in a line.

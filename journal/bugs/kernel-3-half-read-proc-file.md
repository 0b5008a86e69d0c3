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

## Other files

**What ordinary programs met.** The commonest case was not a half-read file at all: a reader that has the whole text and is about to read again for the end got the tail of a longer new text. A shell's `while read` over a table keeps its place for as long as the loop runs.
The old seek also made the text in the middle of the restore, so the rest of `status` had init's name and capabilities.

**Fix.** A cut saves the line that is being read, from the kernel's buffer. The last step of a restore makes the text, picks the line that has most words in common with it (the first counts threefold, and ties go to the nearest offset), and reads up to the same place in it. In `smaps` it looks only among the lines of the same mapping.
If either the part that was read or the rest is unchanged, the reader gets exactly the new line or the old one. Otherwise it gets as many words.

| Tried | Outcome |
|---|---|
| Tell the end of a text from a seek to a record's end by which is nearer to the old offset. The kernel's buffer looks the same after both | Wrong as soon as one earlier line had gone (`lines_by_seeks`) |
| A read into no memory, in the cut | Kept. It gives 0 at the end, and otherwise `EFAULT` with the next record in the buffer. Lists of mappings do without it, since their text depends on the reader |
| Go on behind an unchanged prefix, whatever follows | `1312 kB` became `1  4 kB` over two restores in 3 of 15 runs: the second saw only the first's text, in which the reader seemed to be before a word. A word that is next now stays next |
| Leave the text to the actor's own next read, with only the offset set | Not built: `State` has another length once the thread runs, so the offset would be wrong |

**Still open** (`TestKnownAHalfReadFileOfProcGoesOnInAnotherText`). A word that is split at the cut and differs in the new text mixes the two, and the rest of `status` shows the restore's stop and its blocked signals.
The one exact way is to serve the description through FUSE, as `/proc/PID/stat` is. That was designed and not built. A description cannot be handed back to the kernel, so a monitor that once stopped halfway through a file would for ever lose its `poll`, its ioctls and its own view of ids, and would wait at each restart of the worker. That harms a common program for the sake of a rare one.

**Tests.** `TestAFileIsItsInode/half_read_texts` and `lines_by_seeks`.

## The rest of `status`

The text is made by the first read, so the thread that it describes now makes that read, and shows as running. It has its own signal mask from the call's entry to its exit, where no signal is delivered. With a full descriptor table the worker reads as before.
A read into no memory, as the cut uses, did not work: it leaves the position at 0, where the next read makes the text anew. `TestAFileIsItsInode/own_status` is the former known test, and also checks the mask.

**The split word stays open.** Two more ways were reasoned about. A memfd with the old rest, which the next cut exchanges for the real file, is stale for a rewind until then, and that exchange would have to reach epoll sets and descriptors in flight.
A cut could wait a moment for a reader that has moved since the last one. That would spare active readers, who are the only ones that use the rest, but costs another pause each time and closes nothing.

Another model reasoned about one more, and built nothing. The old text could be served through FUSE only until its reader first rewinds, when the worker would stop the holders, put the real file in its place and restart that read.
Nothing would be stale then, and only a description with a split word would pay. It still needs that exchange, in the middle of a read, and a cut that can save such a description.

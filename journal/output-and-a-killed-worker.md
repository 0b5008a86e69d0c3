# Output passes through a file

**Problem.** A worker read a piece of output from a pipe and then appended it to a tape. Killed in between, it lost the piece, and nobody was told.
This was found by reading. A test with eight kills under a chatty shell then lost lines in both of its runs.

| Option | Verdict |
|---|---|
| Note that a piece is in hand, and restore the actor from its head if a worker dies so | Only reasoned about. Simple and covers everything, but trades a line of log for seconds of repeated work. |
| Copy with `tee`, append, then consume | Only reasoned about. The next worker cannot tell whether the piece was consumed. |
| Read into a shared mapping | Only reasoned about. The bytes survive, their count does not. |
| `splice` into a spool file | Built. The kernel takes from the pipe exactly what reached the file, and the file's size is the count. |

The spool names where the tape ended, so the next worker counts how much of it was appended, and adds the rest.

**Cost.** 1 GiB through `stet exec` took 6.32 and 6.33 s against 5.48 and 5.55 s, alternately, on a shared machine at a load near 100.

**Left.** Only a pipe can be spliced, so a terminal is read into a mapping of the spool that is filled with 0xff first. That stands in for the count, and is wrong only for a piece that ends in that byte. Input has the mirror problem, and gets an error instead of a cure: a note of
doubt is written before each write and taken back after it.

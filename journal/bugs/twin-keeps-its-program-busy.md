# A twin keeps its program's file from being written

Suspected by an independent tester of the core, from the code. **Open.**

**Cause.** A twin is a fork, and the kernel refuses writes to the executable of any process. If the program exits while its twin is read, a `cp` over its file fails with `ETXTBSY` until the twin ends.
A linker, which first removes the file, is not affected.

**Tried.** The twin unmapped its private files and asked for an empty memfd as its executable. The kernel answered `EPERM`: that takes a capability which no program of an actor has, and an `exec` would drop the twin's pages.
Making no twin for a file that can be written would mean none at all, since an actor can write to each.

**Test.** `TestKnownATwinKeepsItsProgramBusy` shows that the twin has the file as its executable. It does not provoke the error.

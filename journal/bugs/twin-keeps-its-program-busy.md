# A twin keeps its program's file from being written

Suspected by an independent tester of the core, from the code.

**Cause.** A twin is a fork, and the kernel refuses writes to the executable of any process. If the program exits while its twin is read, a `cp` over its file fails with `ETXTBSY` until the twin ends.
A linker, which first removes the file, is not affected.

**Tried.** The twin unmapped its private files and asked for an empty memfd as its executable. The kernel answered `EPERM`: that takes a capability which no program of an actor has, and an `exec` would drop the twin's pages.
Making no twin for a file that can be written would mean none at all, since an actor can write to each.

**Fix,** by another model. The capability counts in the caller's own user namespace, so the twin makes one first; its calls pass by the filter. Its memory still belongs to the actor's namespace, and it is undumpable, so no program gains a right over it.
That adds the unmapping of its private files and about ten calls to a pause that makes a twin, which was not timed.

The kernel refuses a user namespace under `chroot`, and at a sandbox's limit on them. Such a twin still keeps its program busy, as the manual says. To make no twin there would lengthen every pause for a rare failure.

**Test.** `TestATwinDoesNotKeepItsProgramBusy` is the former known test, and now waits for the change, as it runs beside the twin's making. It does not provoke the error.

**Judged by a model that had not written the fix.** What stays under `chroot` is a call that fails, so it has a row among those, with `TestKnownATwinUnderChrootKeepsItsProgramBusy`. The changed test is as strict, since the program cannot run while it waits.

# A self-connected socket or a long path kept its actor unsaved

Both were refused by name, for as long as they were open.

**A TCP socket that is connected to itself** is what a client gets that keeps knocking at a local port until the kernel gives it that very port. It is now saved as a pair whose ends are one socket, and a restore connects it to its own address.

**A path of over 4,095 bytes** is reached by relative paths, and `/proc` does not show it. The cut reads it from the kernel's directory entries, and checks that it leads to the same inode. The sandbox opens such a path in pieces, and a restore gives the process that handle.
That covers regular files and directories on the volume, also as working directories. Mapped and deleted files, FIFOs and system directories stay refused. A cut holds 4 MiB of such paths at most, since an actor could otherwise fill its worker's memory with them.

A worker of version 6 could restore neither, so both wait for the cluster's version 7.

**Tests.** `TestRareStatesAreSaved` and `TestNoRareStateIsSavedWhileANodeCouldNotRestoreIt`. Seven tests used one of the two as their refusal. Six now hold an `O_PATH` descriptor of an eventfd, and `TestRefusalsNameTheirCause` deletes its deep file. Each checks what it did before.

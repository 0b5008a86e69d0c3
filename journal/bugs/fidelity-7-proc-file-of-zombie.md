# fidelity-7: an open /proc file of a zombie was unrestorable

**Cause.** Zombies were made before files were opened, and many of their entries can then not be opened.

**Fix.** Those entries are opened while the process still lives. So they answer as before, which a stand-in for a reaped process would not. That also mends stored generations.

**Test.** `TestAFileIsItsInode/entries_of_a_zombie` and `proc-file-of-zombie.sh` failed on 3e6ac60 and pass.

**Attempt to break it.** A second look opened every entry of a process's directory and its thread's, but for single descriptors, for reading, for writing and with `O_PATH`, and polled them. It did so for a zombie, a reaped process, an ended thread and a live process, and also worked in their directories. One failed every restore: `stat` open for writing, whose cover is read-only. It now comes back open for reading (`every_entry_of_a_zombie` failed before). A generation that 3e6ac60 stored was resumed by the new binary.

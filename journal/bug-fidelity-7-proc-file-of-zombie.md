# fidelity-7: an open /proc file of a zombie was unrestorable

**Cause.** Zombies were made before files were opened, and many of their entries can then not be opened.

**Fix.** Those entries are opened while the process still lives. So they answer as before, which a stand-in for a reaped process would not. That also mends stored generations.

**Test.** `TestAFileIsItsInode/entries_of_a_zombie` and `proc-file-of-zombie.sh` failed on 3e6ac60 and pass.

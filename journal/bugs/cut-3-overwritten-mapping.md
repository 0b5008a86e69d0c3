# cut-3: overwriting a mapped host file spoilt every later generation

This is also fidelity-5.

**Cause.** A mapping stays on the host's file through a copy-up, but `map_files` leads to the copy.

**Fix.** The cut reads the device of the mapping's real inode. If that is not the volume's and the file has a copy, it opens the host's file by the kernel's own path to it, or by handle if the host has replaced it too, checks that it is the very inode, and saves it as a host file. A restore never takes an actor's copy for a host file, even with the same content, and takes the build from its own host if that has it.

**Cost.** A few more system calls in the pause for each mapped host file.

**Left.** A kernel without BTF does not show the real inode, so the fault remains there, and a worker [refuses such a kernel](inventory-A10-without-btf.md). Comparing page frames would tell, and was only reasoned about. Generations that 3e6ac60 stored with this fault cannot be mended: they do not say which build was mapped.

**Test.** `TestChangedHostFiles/overwritten`, `truncated`, `moved` and `upgraded`, `overwritten-library.sh` and `overwritten-mapped-file.sh` failed on 3e6ac60 and pass.

**Attempt to break it.** A second look mapped a host file, locked it and then overwrote it (`TestChangedHostFiles/locked_original`), and changed the mode of a running program that was also open (`running_copy`). It added a random program that maps, overwrites, truncates, renames, links and deletes host files (`TestRandomChangesToHeldAndWatchedFiles`). No mapping came back wrong, and both cases pass. A kernel without BTF was not tried.

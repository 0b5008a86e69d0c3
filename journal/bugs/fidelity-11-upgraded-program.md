# fidelity-11: upgrading a running program left it unsaved

**Cause.** dpkg's backup link copies the file up, and then both names go. The overlay hid the copy's number on the volume, so the cut copied its content, up to 16 MiB. The fix of cut-3 was not enough: the process's executable is the copy.

**Fix.** The number is read from the overlay's inode, and the file is revived or linked like any other deleted one.

**Left.** Without BTF the old way and its refusals remain.

**Test.** `TestChangedHostFiles/packaged` and `deleted`, and `upgraded-running-program.sh`, failed on 3e6ac60 and pass.

**Attempt to break it.** A second look had a random program change, link and delete host files that it holds, also on a full disk. Their content always came back, and the case passes.

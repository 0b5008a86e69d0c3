# fidelity-4: a Unix connection needed /tmp

**Cause.** The restore bound its passing listeners, and sockets with deleted names, below the actor's `/tmp`.

**Fix.** It uses `/run`, which is a mount point in every sandbox. No other step of a restore names a directory that the actor can remove.

**Test.** `TestAFileIsItsInode/connected_without_tmp` and `image-without-tmp.sh` failed on 3e6ac60 and pass.

**Attempt to break it.** A second look resumed, with the new binary, a generation that 3e6ac60 had stored after `rmdir /tmp`. Its connection had its byte, and the case passes.

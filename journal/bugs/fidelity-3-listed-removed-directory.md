# fidelity-3: a place in a removed directory was unrestorable

**Cause.** The restore sought to an ext4 hash in a stand-in that it had already removed.

**Fix.** A position that is refused fails a restore only in a regular file outside `/proc`. That also mends stored generations.

**Test.** `TestAFileIsItsInode/listed_and_removed` and `listed-removed-directory.sh` failed on 3e6ac60 and pass.

**Attempt to break it.** A second look resumed, with the new binary, a generation that 3e6ac60 had stored with such places on the volume and under `/opt`. The random program `inodes.c` holds half-read directories while it removes and replaces them. Nothing broke. Going through the other error returns of opening a file found three that failed on every worker, all on a host file that comes back from the cache as a stranger's: `O_NOATIME`, a lease, and [locks on two files of one content](guards-8-renamed-host-files.md). The flag is now kept. The lease was at first left out, and is now [kept](guards-8-renamed-host-files.md) (`owners_flags` and `owners_lease` failed before).

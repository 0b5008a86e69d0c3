# fidelity-3: a place in a removed directory was unrestorable

**Cause.** The restore sought to an ext4 hash in a stand-in that it had already removed.

**Fix.** A position that is refused fails a restore only in a regular file outside `/proc`. That also mends stored generations.

**Test.** `TestAFileIsItsInode/listed_and_removed` and `listed-removed-directory.sh` failed on 3e6ac60 and pass.

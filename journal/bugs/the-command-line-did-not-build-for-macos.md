# The command line did not build for macOS

**Found by** `make lint`, after the change to [records of intent](../records-of-intent.md).

**Cause.** `stet cp` took the names of its record from a package that makes Linux's system calls.

**Fix.** Package `fileop/names` has what both sides share.

**Test.** `scripts/lint.sh` builds for macOS.

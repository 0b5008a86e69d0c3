# `PAGEMAP_SCAN` saw and disturbed the tracking of writes

Found by a model as tester.

**How it showed.** A program that asked for its written pages, to clear them, was told of none after a checkpoint. One that passed `PM_SCAN_WP_MATCHING` hid its writes from the next cut.

**Cause.** The request reads and sets the very bit by which cuts find changed pages.

**Fix.** It answers `ENOTTY`, as before Linux 6.7.

**Cost.** Such a program takes its slower way. An actor that an earlier release has started keeps the request until its next restore, and must then bear its failure.

**Test.** `testdata/unavailable.c` in package `engine`.

# `logs -f` compared two workers' clocks

**How it showed.** Found by reading, and shown by the test: with a successor's clock behind, new output was skipped in silence, or old output came again after a move.

**Cause.** Records below the cursor's offset were told from undone ones by their times.

**Fix.** A first pass looks for the cursor's own record. If that is gone, the reader goes on at the first mark of an epoch later than the cursor's. Times decide only for a cursor of an earlier release, or if the log has dropped all marks.

**Cost.** A field in the cursor. A reader that comes back scans the log twice. The mark of a start from scratch now names its epoch.

**Tests.** `TestAReaderGoesOnWhateverTheWorkersClocksShow`, which fails with times alone. No cluster with skewed clocks was run.

**Attempt to break it.** A second look only read the fix, and found nothing.

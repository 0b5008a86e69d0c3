# A log's offset outgrew ext4

**How it showed.** Found by reading: after 16 TiB of output every append would fail, on each worker.

**Cause.** A log's offsets were those of its file.

**Fix.** Past 1 TiB the kept part is copied to a new file, whose first page names its base.

**Cost.** A copy of up to the log's limit for each TiB. Snapshots are unchanged. A worker of 3e6ac60 would misread such a local file, which matters only to a downgrade in place after 1 TiB of output.

**Tests.** `TestALogsFileStaysSmallerThanItsOffsets`, which fails without the fix.

**Attempt to break it.** A second look only read the fix, and found nothing.

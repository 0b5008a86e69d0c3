# A download across an exit repeated bytes

**How it showed.** A file of 60 MB arrived as 72 MB, with status 200.

**Cause.** After the exit the script ran again on the saved files, into the same output.

**Fix.** The controller keeps the length and hash of what it has passed on. The second run leaves that out, and fails the call unless it begins with the same bytes.

**Cost.** The start of the file is read twice, and all output is hashed.

**Tests.** `TestADownloadAcrossAnExitIsWholeOrFails`, which fails on 3e6ac60. The case passes.

**Attempt to break it.** A second look read the second run for ways to succeed with a shorter, longer or changed file, and found none. The case passes again. `TestTransfersAreExactAroundIdleSleep` adds idle sleep to the seeded transfers, and found nothing.

# store-16: a failed upload could overwrite a stored host file

**Showed:** in the library. A file of over 4 MiB was replaced on one worker while another stored it, and the stored copy began with the new build.

**Cause:** parts were stored before the reader had compared the hash.

**Fix:** the file is read twice. The first reading must end well, and notes each part's checksum. The second stores a part only if that matches. So a key only ever gets the right content, and the format stays.

**Cost:** a second local read of each host file, once for the cluster. `fsck` reports a file that an earlier release has spoilt; deleting its `count` has it stored again by the next instance that uses it.

**Test:** `TestAFailedUploadWritesNoWrongPartOfAHostFile`.

**Attempt to break it.** A second look read the two passes for files that grow, shrink or are empty, and reran the case. It found nothing.

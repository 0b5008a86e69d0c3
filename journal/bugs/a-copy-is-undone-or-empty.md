# `cp` succeeded with a copy that was unsaved, or empty

**Found by** a model as tester of the clients.

**How it showed.** A file was gone after its host had died just after `cp`. `cp a:/proc/version .` gave an empty file.

**Cause.** `cp` runs tar through `Exec`, which never waited for a commit. Tar goes by a file's size.

**Fix.** `Exec` can be durable, and the delivery is. A file of size 0 is read to its end, in either direction.

**Cost.** Copying in waits for a checkpoint, and fails, after the copy, for an actor that cannot be saved.

**Test.** `TestACopyIsWholeAndSaved`.

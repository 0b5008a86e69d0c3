# A backup that was copied over later files restored nothing

Found by a model as tester, with `cp -a` onto directories that it had not emptied. The store came up with its newest data, and had "nothing to recover".

**Cause.** Pebble takes the newest of the manifests that it finds. The mark was overwritten in place, which keeps its time of birth.

**Fix.** The mark holds the number of its run. A node whose mark is older than its metadata's does not start, and says how to get either state. It cannot choose by itself, as the copy may have overwritten segments too.

**Test.** `TestABackupThatIsCopiedOverLaterFilesIsRefused`.

A model as tester found that one bad bit in the mark then kept a node from starting. The mark now has the number twice (`TestADamagedMarkIsNoEarlierOne`).

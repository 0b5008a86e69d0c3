# The index changed its format without a version

**Found by** a model as tester, who upgraded a cluster of version 5 one controller at a time.

**How it showed.** An old controller led after a new one. URLs gave 404, a restart erased the command, and the feed lost records or got them after the actor's removal.
A controller of version 4 in an upgraded cluster gave 404 until it was deposed.

**Cause.** A new leader at once encrypted commands and URL secrets, and kept the feeds' notes under `bundles/`. It did not read `notes/`.
Old leaders took the stand-in for a secret as the secret. Only version 4 was deposed, and only after it had begun to serve.

**Fix.** The leader stores the cluster's version in the index once that is 6, and only the writes after that have the new format. Both forms of notes are read.
The version lies where older releases fail to decode it, so they never serve. A newer controller sees from the leader's keys in etcd that the winner is too old, and takes etcd's lead.
The stand-in, and the repair of records that an old leader had rewritten, are gone. The stored choice of key says whether it covers the index, so version 5's records are encrypted after the upgrade.
An index key that version 5 has left under a retired key is replaced, and no longer empties the index.

**Tests.** `TestVersion5ReadsEveryRecordUntilTheIndexShutsItOut`, `TestAControllerThatIsOlderThanTheIndexLosesTheLead`, `TestNotesKeepTheFormatOfVersion5UntilTheClusterHasLeftIt`.

**Cost.** Until all nodes have been heard with version 6, the index is plain and each note is a write of its own. A cluster of version 6 with only older controllers has no leader.

**Left.** An older controller can still lead if the index has been lost and it wins the first election.

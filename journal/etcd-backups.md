# An etcd that comes back from a backup

The manual said "never restore etcd". An old index lists leases that have been closed, which a leader grants before it has read their records, and for as long as the store is away.
Reading the code showed more: it hides the actors that were made and suspended since, repeats a rollback that was under way, and removes an actor that was being created.

| Option | Verdict |
|---|---|
| Read each lease's record before its first grant | Reasoned only. An election during an outage of the store would freeze every actor, and the actors' records stay wrong. |
| Drop the index whenever all controllers have restarted | Reasoned only. `down` and `up` need it. |
| Compare etcd's revision, or the inode of its directory | Reasoned only. A restore can raise the first, and a snapshot of the disk keeps the second. |
| **Count the writes, and keep the count outside etcd** | Kept. |

The store gets the count just after each write, at most five times a second, and never holds one up. Every running controller remembers it too, so an election needs no store.
A leader grants, commands and answers about actors only once one of them has vouched for its index. One that is behind is emptied, which is a path that already existed.

The price: after all controllers have restarted, they are away until the store answers. A backup passes for new only if all that it lacks was written during an outage of the store, when no lease can be closed and no head changed,
or in the last 200 ms before all controllers stopped.

Such a backup hid an actor that was made and suspended in those 200 ms, or while only the count could not be written. So a new actor's head is now written only once the store has the count of its record, which adds a read and a swap to `run` and `fork`.
Looking at all heads after each restart was the other way, but `ls` would have had to wait for every tombstone.
`TestABackupOfEtcdThatIsJustBehindHidesNoActor` fails without the wait.

Someone who did not write that found the same gap in the other wishes. Such a backup undid a suspension or resumption that had succeeded, listed a removed actor, or repeated a rollback and so lost the work since.
Those four calls now succeed only once the store has the count, which costs each a read and a swap. `TestNoCallSucceedsThatABackupOfEtcdCouldUndo` failed before. A cordon or a halt is not covered, as a rebuild of the index forgets those too.

**Attempt to break that wait.** Someone who did not write it found that the count's read and swap shared a limit of 2 s. On a store that takes over 1 s for each, the swap was given up every time, and those calls failed after 10 s where they had worked.
The read now has 2 s and the swap 4 s. `TestASlowAndFullStoreTakesTheCount` failed before. A store whose reads take over 2 s still fails them.
A full store takes the count, as it is a small write with a condition, and `rm` frees the storage before it waits. While the store is away, each of those calls needed a head already, except for two cases that now fail after 10 s although they have taken effect:
an `rm` whose store goes during its sweep, and a `resume` that only calls off a suspension. A backup could undo both, so that is left.

A further reader found that the longer limit lets no call succeed early: the count is noted only after its swap, and the call still ends after 10 s.
A call that just misses a swap waits for two, so it can still fail where a read and a swap together take over 5 s.

# Dead bytes kept a store full, and an actor that did not grow stayed unsaved

**Found** by a tester of 13a1cdef. An actor of 150 MiB, on a store with room for 2.6 times that, rewrote just under half of its pages a few times, and then all. Every checkpoint was refused from then on, and its host's death undid 74 s.

**Cause.** Compaction leaves packs that are half live, so 1.9 times the actor stayed stored. And a compaction frees nothing until a commit takes it up, for which there was no room.

**Fix.** The upload after a refusal empties the packs of which an eighth is dead, as many as fit, and commits the *last generation* again from the copies. That generation has the old cut's time and sequence, takes no label and acknowledges nothing. Later cuts are rebased on it as on any commit of an earlier cut.
Such repetitions alternate with attempts at the real cut, so they cannot starve that. Packs that a label, a fork or a loading volume would keep are left alone.

| Option | Why not |
|---|---|
| Compact harder while the room is less than the actor's size | It costs up to seven copied bytes for each freed one without need, and a quick rewrite still wins the race, for good |
| Replace the newest generation's manifest under the same number | Followers, forks and caches take a generation for immutable |
| Commit within the upload | A commit's booking must take turns with the spool |

**Cost.** Nothing until the store refuses a cut. The tester's actor was then saved after 15 s on Stet's own store, and 35 s on S3. An attempt can wait 5 s for the room of the refused one. The actor's generations skip a number for each repetition.

**Tests.** `make_room_test.go`.

## An earlier instance's generation

The first fix repeated only a generation of the writer's own epoch, so an actor stayed unsaved if its very first commit after a restore was refused. A commit clears the head's marks of a failover and a rollback, on which the next restore depends.
A repetition now keeps those, and the generation's own marks. It gets sequence 0 of the new epoch, so that each of the instance's cuts is newer, and its follower can still commit one.
Three generations are still not repeated, as the head knows them by their number or manifest: that of a restart until its program runs, a fork's or an import's first, and the files of an actor that was never saved. See `TestAnEarlierInstancesDeadBytesGiveWay`.
With a suspension and a resumption before its last rewrite, the tester's actor was saved after three repetitions and 64 s, on an overloaded machine.

**A gap in the first fix.** A tester restarted the worker after the first refusal, and nothing was freed: a new writer had not weighed its packs. See `TestDeadBytesGiveWayAfterAWorkersRestart`.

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

## An earlier instance's generation (open)

Only a generation of the writer's own epoch is repeated. A commit also clears the head's marks of a failover, a rollback and a trial, and an earlier generation may be a restart's or a template's. Whether a repetition may do that was not worked out.
So an actor stays unsaved if the very first commit after its restore is refused: `TestKnownAnEarlierInstancesDeadBytesKeepTheStoreFull`.

**A gap in the first fix.** A tester restarted the worker after the first refusal, and nothing was freed: a new writer had not weighed its packs. See `TestDeadBytesGiveWayAfterAWorkersRestart`.

# record-4: after a roll forward, `logs -f` left out lines that stand

Found by an independent tester, with a record of what clients saw.

**How it showed.** A follower had read a branch that a rollback began. After a rollback to a later generation of the first branch it never got that one's lines, and sometimes no `rolled back:` either.

**Cause.** All records before the first mark of a later epoch were taken as read. That holds only if the log is the reader's own past.

**Fix.** A cursor names the last four marks of restores that its reader has passed. If the log lacks the newest, the reader goes on at the first mark that only one of them has. If it lacks all four, that is the beginning.

**Cost.** Up to 80 bytes in each record's cursor. A rollback past four restores repeats the whole log, after `rolled back:`. A worker of 3e6ac60 ignores the field.

**Test.** Five new cases of `TestAReaderGoesOnWhateverTheWorkersClocksShow` fail without it.

**Attempt to break it,** by an independent tester. A follower was compared with `logs` after each of 71 random rollbacks, moves and suspensions, and lacked lines after two.
If the branches parted at the log's beginning, or over four restores ago, and the reader's place lay in the unused end of a page, the log was taken for the store's copy, which is behind.
A record beyond that place now shows that it is not. `TestAReaderWhosePlaceIsInAPagesUnusedEndGetsTheOtherBranch` fails without that.
The same random run then lacked no line.

**Attempt to break it,** by a second independent tester. The same run, with another seed, lacked no line in 75 steps. Readers of logs and of events then went on from old cursors, after any number of rollbacks, moves, suspensions and restarts: none of 5,200 reads lacked or repeated a record.

**Found: a parting that is no longer kept.** If the branch that came back had printed over 18 MiB since the parting, the follower lacked what lay before its own place: 2,915 lines, in 2 runs of 2. A mark from before the oldest record was taken to be in the log's past.
In the reader's past, the instance of that mark wrote the oldest record. So if that record is older than the mark, or newer than the reader's place in the same instance, the reader now gets the whole log.
`TestAReaderGetsTheOtherBranchIfThePartingIsNoLongerKept` fails without that. Followers of both releases' commands got 25 MB once each, through moves, a rollback, a suspension and a failover.

**Left then.** A reader that took up its stream when its own branch no longer kept the mark either had nothing to compare: see [its own entry](a-roll-forward-between-long-logs.md).

**Attempt to break it,** by a third independent tester, for the parting that is no longer kept. It held. Three followers, one of 3e6ac60 and one paused at times, read 84 MB through a move, a suspension, two rollbacks, a failover and a roll forward.
None lacked a line that stood, and none got one twice until the roll forward gave the kept log again, after a notice. The first case passed, and the test 200 times.

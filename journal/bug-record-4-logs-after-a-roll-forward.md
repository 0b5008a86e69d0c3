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

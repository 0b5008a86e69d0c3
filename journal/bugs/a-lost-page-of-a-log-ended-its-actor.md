# A lost page of a log ended its actor, although the store had it

**Found** by a tester of [the fix for lost write-backs](a-lost-write-back-erased-saved-log-lines.md), which caused it. A disk failed one write of saved log lines. A later `stet logs`, or the worker's restart, then sent an actor with `--interval 0` back to its last cut.

**Cause.** Any page that failed its check ended the instance. And only a read collected the file's error, so that of an actor without cuts waited for the next worker, which has no sums.

**Fix.** Such a page is loaded again from the newest cut, outside the log's lock, and must match its sum. A new worker, which lacks that sum, takes it if the cut has a later page too. While the store is away a read of that page fails, and cuts go on.
A log also asks for its file's error each second, until two minutes after its last write, and when it is closed. So it is written again while the host still has its pages, the unsaved ones too.

| Option | Why not |
|---|---|
| Have a new worker load the whole log after an error | Its start would wait for the store, and the events always have lines beyond the last cut |
| Judge a page by its records' structure | Padding is legal after a restore and before a long record, so it would be a guess |

**Limit.** The instance still ends if the page has lines that no cut has, and the host drops it within that second. So it does if the worker is killed within that second, or before a page is back.

**Cost.** One system call a second for each log that has been written in the last two minutes.

**Tests.** `reload_test.go` in `outlog`. The tester's case keeps its answers and lines in both modes.

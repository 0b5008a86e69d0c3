# A stop kept a survey that an unknown thread had outlived

**Found by** the generator's cross-check, in one of 40 runs of seed 2: a stopped thread's status counted three threads, and `/proc` then counted two.

**Cause,** by reading. A stop reads each held thread's status and children, and is complete if a process has as many threads as it holds. It took that count from the leader alone, which may be read after its siblings, and always is if it has exited.
A thread that was born just before the stop and ended between those readings was never noticed. It had run after its sibling was read, so that one's pending signals and children could be out of date.
The census finds a living child, but no zombie. Only the stale count was seen; a lost zombie or signal was not shown.

**Fix.** Every held thread must have counted the same number, or the survey is repeated.

**Cost.** One comparison for each thread, and one more round in that rare case.

**Test.** `TestASurveyIsRepeatedIfAnUnknownThreadEndsDuringIt`.

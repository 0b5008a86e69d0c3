# A small Dockerfile filled the leader's memory

**Found by.** A tester of 13a1cdef. The fixer found the further shapes, by reading BuildKit's lexer and timing its parser.

**How it showed.** 24 KB of here-documents that named a long variable took the leader to 1.8 GiB, and the next leader too. A megabyte of `ONBUILD ONBUILD ...` held a core for over a minute.

**Cause.** Each word had a bound of 256 MiB, and the plan had none. That estimate also missed names outside ASCII, patterns, nesting, and the copies of an environment or a directory that each instruction makes.

**Fix.** A recipe has [one budget](../bounding-a-build.md) of text and work, which each variable, directory and environment is charged to, also for E2B's steps. Recipes are read one at a time for each tenant, and four in all. The configurations of a build's bases are bounded too.

**Cost.** A recipe whose variables expand to over 16 MiB is refused.

**Test.** `TestASmallDockerfileCannotCostMuch`, `TestStepsCannotCostMuch`, and `TestALongDockerfileOfTheUsualKindIsPlanned` for the other side.

# A job that ended before its template was ready was removed

**Found by.** A tester of 13a1cdef.

**How it showed.** `run --template app -- job` failed with "has exited: see its logs", and had removed the actor, with its output and files.

**Cause.** `startTemplate` removed the actor after any failure of the start, and the program's own end is one.

**Fix.** After a failure the leader asks for a cut, since the start's commands can fail before it has heard of the exit. An actor that has exited is `run`'s answer, as on any image. One that is suspended, or cannot be saved, is kept beside the error. Only one that is shown to have outlived the failure, or has no program, is removed.

**Cost.** A `run` with a program whose start command fails takes one checkpoint longer.

**Test.** `TestATemplatesCommandsRunWhereTheyAreMeantTo`.

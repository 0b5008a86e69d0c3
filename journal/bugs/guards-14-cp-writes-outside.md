# guards-14: `cp` wrote outside its destination when it was run twice

**How it showed.** For `cp a:out/. results` the actor's tar said that `.` is a link to the user's home. The same command then replaced `.profile` there.

**Cause.** The top entry could be a link, and the next copy follows a destination that leads to a directory. An honest `cp a:link results` set the same trap.

**Fix.** The top of `SOURCE/.` must be a directory, and the path that the user has named never becomes a link. A link inside the destination is never followed, as before.

**Cost.** A source that is a link can be copied out only into a directory.

**Test.** `TestACopyThatFailsOrIsRefusedChangesNothing` in `internal/base/archive`. The case `cp-twice-writes-outside` passes.

**Attempt to break it.** A second look reran the case, and saw the test fail on the old `Unpack`. See also [streams-12](streams-12-cp-destroys-destination.md). It found no way out of the destination.

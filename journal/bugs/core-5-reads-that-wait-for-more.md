# core-5: reads with `VMIN`, `VTIME` or `SO_RCVLOWAT`

Found by an independent tester of the core: such reads ended short, or never timed out.

**Cause.** The stop knew only `MSG_WAITALL` and `SO_RCVTIMEO`.

**Fix.** The rest of such a read asks for just the bytes that it lacks, so it returns when it is full. It waits in the read, since a poll would wait for the whole mark again; that also held for `MSG_WAITALL` on TCP. With a timer between bytes it waits in `ppoll` for that long.
A terminal's read without bytes gets a tag and an alarm, as a socket's does.

**Cost.** A stopped `read` costs a look at its descriptor. The timer between bytes starts again once.

**Tests.** `TestACutShortensNoReadThatWaitsForMoreBytes` and `TestACutRestartsNoTimeoutOfATerminal` fail without it.

**Attempt to break it,** by an independent tester: it held. Reads with `VMIN`, `VTIME`, both, and `SO_RCVLOWAT` on TCP and Unix sockets got their bytes in order, and none ended early or hung, through 367 generations, six moves and four fences.

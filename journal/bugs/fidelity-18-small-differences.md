# fidelity-18: seven small differences after a restore

| Difference | Now |
|---|---|
| A watch's number was used again while its `IN_IGNORED` was queued | Fixed |
| Half a datagram under `MSG_MORE` was dropped | Refused until it is sent, as under `UDP_CORK`. That needs BTF |
| A queued `UDP_GRO` datagram lost its segment size | Its parts come back one by one. That needs BTF |
| A socket's file got a new number and time | It keeps its times. No call binds a socket to an inode that exists |
| A live file at a deleted file's name gets a new change time | Open: it has to be renamed for a moment, and no call sets that time |
| A deleted host file had mode 0555 and a new time | Fixed, at the cost of one more copy in the cache, unless it is a process's executable |
| `ulimit -t` counts from zero | [Fixed](processor-limit.md) |

**Test.** `TestAFileIsItsInode/ended_watch`, `TestHalfADatagramIsAnObstacle` and `TestScenes/inet/joined_datagrams` failed on 3e6ac60. `TestChangedHostFiles/deleted` checks the mode and time.

**Attempt to break it.** A second look added tests for the three that stay: `TestKnownChangeTimeAtADeletedName`, `TestKnownNumberOfASocketFile` and `TestKnownProcessorLimitStartsAfresh`. It did not try to mend them.

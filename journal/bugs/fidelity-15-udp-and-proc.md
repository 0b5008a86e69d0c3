# fidelity-15: three states of UDP and /proc were never saved

| State | Fix |
|---|---|
| Unread errors under `IP_RECVERR` | They are read from the kernel's memory, and a restore sends the same ICMP messages |
| Datagrams at a socket that is bound to an IPv4 group | They are sent to the group with a TTL of 0, while the sockets that are already filled have a filter that drops all |
| A directory in `/proc/PID/fd` of a reaped process | It refuses `fstat`, and is taken for dead |

**Cost.** A generation with either of the first two needs a worker of format 4.

**Left.** Timestamps and local errors in that queue, and datagrams for an IPv6 group, a group that the socket has not joined or a broadcast address, are still refused until they are read.

**Test.** `TestScenes/inet/unread_errors` and `group_datagrams`, and `TestAFileIsItsInode/in_a_reaped_process`, failed on 3e6ac60.

**Attempt to break it.** A second look worked in `net` of a reaped process and in five directories of zombies, and held every entry of a reaped process. All were saved and restored. It read the code for UDP and ran its tests on two cores, but wrote no new program for it.

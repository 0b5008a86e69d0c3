# Acknowledged generations that descriptors, sockets or the sandbox could not restore

The error returns of the restore in `fds`, `fds/tty`, `fds/notify`, `fileref`, `sockets` and `sandbox` were read, and 21 odd programs were run against them.
Each state below failed with that error before its fix. Tests without a full name are scenarios of `TestWhatACutAcceptsOfDescriptorsIsRestored`.

The first is ordinary: `find /` or `du /` holds such a directory, and every host has other volumes.

| State | Restore's error | Now | Test |
|---|---|---|---|
| An open entry of `/sys`, or of `/proc` outside a process, or a working directory there, that has gone or that the new host lacks | `ENOENT`, `EROFS` | A removed directory stands in for it. Also for a generation of 3e6ac60 | `TestKernelFilesThatAreGone` |
| An epoll entry for `/proc/PID/stat` of a dead process, as Go's runtime makes in a restored actor | `EPERM` | An entry that a stand-in cannot take is left out | `polled_status_of_a_dead_process` |
| Two entries under one number for a dead process's file | `EEXIST` | The same | `polled_entries_of_a_dead_process` |
| A write lock on such a file | `EBADF` | A stand-in gets no locks | `write_locked_entry_of_a_dead_process` |
| A full volume whose last restore made a directory grow | The overlays could not write | They are mounted with the volume's reserve | `TestChangedHostFiles/linked_without_inodes` |
| More deleted files or changed host files than half the worker's `RLIMIT_NOFILE` | None was seen; each takes two descriptors | Refused by name | `TestMoreDeletedFilesThanHalfTheLimit` |
| Locks that exclude each other, on a changed host file and a later link to it, which an overlay grants | `EAGAIN` | Refused by name | `locked_links` |
| A deleted file whose name is taken, at a path of almost 4,095 bytes | `ENAMETOOLONG` | The other waits under a shorter name | `long_deleted_name` |
| A terminal's foreground group that emptied, and whose number leads another session | `EPERM` | It counts as empty | `foreground_that_left_the_session` |
| A hung-up `/dev/tty` beside a terminal with the highest number | `ENOSPC` | It takes the lowest free number | `terminal_without_a_number` asks for that number, since the first form took a third of the machine's terminals |
| An ended TCP connection of a socket to itself | `EADDRINUSE` | Its stand-in has the next port | `ended_connection_to_itself` |
| An ended connection to the outside, with `SO_BINDTODEVICE` | It never arrived | The device is set last | `TestAConnectionThatIsOverKeepsItsDevice` |
| Descriptors in a connection whose listener has since turned off `SO_PASSRIGHTS` | `EPERM` | That listener's connections do not inherit it | `rights_refused_later` |
| One of a pair of datagram sockets has turned to a third, which is closed | Two sockets wanted one peer | The third is reached by a name | `pair_turned_to_a_reused_name` |

A pipe that `splice` had filled beyond its size failed every cut. It now comes back larger (`pipe_over_its_size`).

**Cost.** One call in a restore for each held entry of the machine's. The stand-ins take inodes from those that the volume holds back.

**Under walks.** An actor that ran `find`, `du` and `ls -R` over `/proc` and `/sys` came through over 100 failovers, while other volumes came and went on the machine.
Two restores failed because an entry went between the look and the open, and the next try succeeded.

**Held.** Entries of `/proc/PID/ns` and `map_files`, `O_PATH` on links and devices, and a refused connection with `SO_BINDTODEVICE`.

**Read, and left.**

- An actor has no `CAP_NET_ADMIN`, so its addresses, routes and limits on sockets are a new sandbox's.
- These depend on the host, so another worker can succeed: too few free terminals, a lower `pipe-max-size` or `RLIMIT_NOFILE`, no IPv6, no room for a carried build, and a file of the kernel's with other rights.
- These pass: a file of the kernel's that goes between the look and the open, an ephemeral port that meets the port which it is to be refused at, and a `flock` on an eventfd, whose inode is the whole machine's.

## A second look

Someone who did not write it found two faults. Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A cut opened each memfd again. That broke a write lease on it, taken through `/proc`, and the `SIGIO` ended an actor that did not catch it. Otherwise the cut failed with `EAGAIN` | The cut first reads the inode's leases in the kernel, at three or four reads for each object, and refuses by name | `write_lease_on_a_memfd` |
| An entry that the new host lacks, and that was open for writing, failed the restore with `EISDIR` | Its stand-in is opened for reading | `TestAKernelFileThatIsOpenForWritingIsGone` |

A write lease is still broken on a kernel without BTF, and if a running actor takes it between that read and the open.

**Held.** Each entry that could be opened under the process's own directory (but for `fd`, `fdinfo` and `task`), `/proc/sys`, `/proc/sysvipc`, `/proc/tty` and four trees of `/sys` was held at once, and none became a stand-in.
Live entries kept their epoll entries and locks; `/proc/net/dev`, which each look-up makes anew, was not found locked. Full pipes of packets, of a stream and of both kept their size.
A session's leader got no stray descriptor from the refused foreground group, and a read lease on a memfd stays. By reading: `eth0` and the covers exist before the look for entries.
The state has no new field. 3e6ac60 makes the same stand-in, and fails the restore if that has an epoll entry, a write lock or was open for writing, as it did with its own cuts of such files.

The tests above passed 20 times. `TestMoreDeletedFilesThanHalfTheLimit` fails without its fix. Since it was shortened it had not asked that a count a little under the limit is accepted;
it cuts there again, and restores only 64 files.

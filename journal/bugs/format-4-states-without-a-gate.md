# States that the release before could be given, and could not restore

Found by someone who had written none of the gates.

**How it showed.** The engine's tests were run with a hook that gave the first cut of each, unless it needed `stet_format_4`, to the engine of 3e6ac60, which restored it and let the program make its checks.
Nothing is lost by such a failure, since placement then prefers other workers, but the actor waits for each try.

| State | The release before | Now |
|---|---|---|
| A watch on a socket's file; an entry of a zombie in `/proc`, or `stat` open for writing; a half-read removed directory; a deleted name of almost 4,095 bytes | fails | Gated |
| An epoll entry or a lock on a dead process's entry; a foreground group whose number leads another session | fails | Gated |
| An ended TCP connection to itself or on a device; `TCP_FASTOPEN` on a connection; descriptors that wait at a listener which now refuses them; a pair of datagram sockets that has turned to a closed third | fails | Gated |
| A vDSO with another protection | gives it the usual one | Gated |
| An ACL on an inode that is made anew | loses it, or sets the wrong ids | Gated |
| An entry of `/sys` that the new host lacks, a limit or a setting that it does not grant, a missing `/tmp` beside a deleted socket, a file of the kernel's that has gone | fails | Not gated: the saved state does not tell, and nearly every actor holds some such file or socket |
| Forks that it shares less well, the numbers of ended watches, namesakes among watched files, a child's signalfd in an epoll instance, limits of queues that were lowered | restores them as it did its own cuts | Not gated |

The gates for raised limits, attachments, many mappings and IPC objects were read against that release's code, and held.

**Cost.** More generations stay on upgraded workers. A zombie's `stat` and `status`, which monitors hold, need no gate.

**Test.** The scenarios in `beyondFormat3` check the gate, which each lacked. The gates for the vDSO, `TCP_FASTOPEN` and the device have no test.

**Attempt to break it,** by an independent tester. On a cluster with a worker of 3e6ac60 the gates hardly count: even `sleep` could not be moved to that worker, and suspended actors waited while only it was free. A head lists all features of the worker that cut it, unless a thread was in the vDSO, and a move asks for those of its source. That is the safe side, and each look has found states without a gate, so it stays, and the manual now says so. The other direction held.

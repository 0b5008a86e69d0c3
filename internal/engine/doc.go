package engine

// These notes list the rare cases of what a checkpoint saves, resets and refuses. docs/fidelity.md has the common ones, and
// package nest those of sandboxes.
//
// # Words
//
//   - obstacle: What stands in the way of a cut for a while, such as a slow stop or a late flush.
//   - attempt, burst: One try at a cut; the attempts of a checkpoint up to a flush, for 2 s at most.
//   - host pid, actor pid: A process's id in the worker's pid namespace; its id in the actor's.
//   - ptrace server: The helper process stet-tracer, which traces actors for the worker and releases them if that dies.
//   - sleeper: A thread that a stop leaves asleep, and reads from the kernel's memory.
//   - continuation: A few instructions in a process that finish a read or write which a stop has cut short.
//   - carrier: A mapping through which a restore passes shared pages from fork to fork.
//
// # How a cut is taken
//
//   - Ahead. While the actor runs, the volume is flushed, and the engine write-protects the written anonymous pages through
//     userfaultfd. New mappings are registered for that in a brief stop. If the pages are too many for the pause, it copies
//     them to a stage in rounds. Each round stops the actor for a moment first, so that no system call still holds one of them.
//   - Pause. The engine stops with ptrace the threads that run or may soon wake, and reads registers, descriptors and the
//     remaining pages. If those pages are too many, it forks a frozen twin and reads them from that afterwards. The volume is
//     flushed and marks the instant, again and again until a flush after the mark finds nothing.
//   - Sleeping threads are read from the kernel's memory, and the attempt is repeated if one has run by the end. Relayed
//     connections wait meanwhile. An actor that is all asleep is not stopped at all. Some queues, such as a terminal's unread
//     bytes, must be changed for a moment to be read. Every thread that a packet or a timeout could wake is then stopped, also
//     in the next 16 cuts.
//   - The engine injects system calls into a thread, and lists a process's mappings, only if the kernel's structures have
//     changed since the last cut. If there are many new threads, it does that for them beforehand, in brief stops.
//   - A page that a process shares with a relative, as a new fork does, is staged and stored once. The pause finds those by
//     their page frames.
//   - A twin can take at most two fifteenths of the actor's memory or 32 MiB, except in the last cut of a move or a suspension.
//     It cannot hold memory under MADV_DONTFORK (such as Node's heap) or a private mapping of a file. A process below a
//     subreaper (such as tini), in a sandbox's pid namespace or of over 1.3 GiB gets no twin. Nor does one that may open no
//     descriptor, or to which the kernel would refuse a user namespace, as under chroot.
//
// Each pause hashes the pages that the actor has written in private mappings of files, and copies those that have changed. A
// page that forks share is hashed once. Near a gigabyte of them, the pause passes 100 ms.
//
// Shared memory is compared by hashes, once ahead and once in the pause. It is read only while the actor is stopped, so from 2
// MiB the first pass takes stops of 20 ms, 10 ms apart. From 128 MiB, the mappings of large anonymous objects and System V
// segments are write-protected in between, and the pause hashes only the pages that were written. It always hashes all of a
// memfd. It hashes all the rest too if:
//
//   - the actor has over 96 processes, or no room for the page tables;
//   - or, between the two hashes, a process that maps such an object forks, ends, or changes or discards that mapping.
//
// A failure at any step leaves the actor running and its changes in the stage, for the next checkpoint. The larger a spill is
// compared with the worker's volumes, the more of the disk it must leave free. A cut that finds no room frees its spill.
//
// # Details of what is saved
//
//   - Processes: pids, start times, parents, sessions, groups, zombies, stopped jobs, subreapers, credentials, limits,
//     scheduling with its slice, memory merging, CPUID faulting, seccomp filters; a vfork that waits; a debugger such as gdb or
//     strace with what it traces.
//   - Time: interval and POSIX timers, also for a time on the wall clock; timerfds; processor time as the C library and
//     /proc/PID/stat report it, also of children in wait4. No clock goes back. CLOCK_BOOTTIME counts the time away, and after a
//     failover CLOCK_MONOTONIC does too. One node's wrong clock does not change the time away.
//   - Memory: private, shared and file mappings, guard regions, memfds with what fallocate has set aside, System V segments;
//     pages that forks share stay shared.
//   - Files: all that the actor wrote, with device and inode numbers; modes, owners, times, ACLs and extended attributes, also
//     of pipes, terminals and memfds; open files with shared offsets, places in directories, deleted files, leases and locks,
//     also those that only a mapping holds; the host files that it has open or mapped. A mapping keeps the host's bytes when
//     the actor overwrites that file.
//   - Descriptors: pipes, FIFOs and terminals with their bytes, a terminal's column and unread status in packet mode, O_PATH
//     descriptors of pipes and sockets, epoll, eventfd, signalfd, pidfd, inotify.
//   - Unix sockets: names (also relative, renamed, linked or deleted), waiting clients with their messages, shutdown, peer
//     credentials and groups; queued messages with senders, credentials and descriptors.
//   - TCP: listeners, waiting clients with their bytes, also beyond the backlog, and connections inside the actor in any state,
//     with their ports and unread bytes, also urgent ones.
//   - UDP: addresses, multicast groups, the queue and unread ICMP errors.
//   - Netlink: addresses and groups. Stet repeats the request behind an unread answer. Unread notifications, and an error that
//     stays unread for 200 ms, become ENOBUFS.
//   - IPC: System V queues, semaphores with undo values, POSIX queues, also unlinked ones; their settings under /proc/sys. The
//     id of a removed System V object or POSIX timer is not given out again early.
//
// # What a restore resets
//
//   - A connection to the outside fails at once with ECONNRESET, or ECONNREFUSED if it was connecting, except in a move and in
//     many failovers. One that was not yet accepted is gone. A pending TCP error becomes one of those two.
//   - TCP's sequence numbers, statistics and TIME_WAIT, and options that are not listed, are those of a new socket.
//   - Waiting clients may be accepted in another order if they connected within one clock tick, or by another listener that
//     shares the port.
//   - A queued datagram gets a new timestamp and destination address. Datagrams that UDP_GRO had joined come one by one.
//   - A Unix peer that has exited has pid 1 in SO_PEERCRED.
//   - Resource usage other than processor time, timers' overrun counts and the times of System V objects start afresh. Start
//     times of init and in /proc/PID/task are the new host's.
//   - RLIMIT_CPU is never early. The hard limit counts the earlier time, and kills up to 50 ms late. The soft limit, and a new
//     hard one, count from the last restore.
//   - A new timer or sleep for an absolute processor time ends late by the time used before the restore.
//   - If a repeating timer's signal was pending, one on processor time next expires a whole interval later, and one for a span
//     on the wall clock follows that clock's steps.
//   - A host may be unable to grant a limit, chosen processors, a scheduling policy, an oom_score_adj, locks on memory or a
//     socket option. The actor then gets the nearest value, no locks or the default option, and the worker's log warns.
//   - Speculation controls start afresh.
//   - A reaped process's pidfd loses the exit status. A zombie that was not reaped within 100 ms loses its core flag.
//   - A parent may be able to move a child to another group though it has executed a program. That happens if the restore would
//     otherwise copy shared pages beyond twice --memory.
//   - Host files that are neither open nor mapped, and /run/stet, are the new host's. A watched one that it lacks counts as
//     removed.
//   - A held host file has another device and owner if the actor has deleted it, or if the new host has another build. Another
//     build, or a deleted executable, also has mode 0555 and another time. One with a lock or lease shows as deleted.
//   - Pipes, sockets, memfds, removed directories, files from O_TMPFILE without O_EXCL, and what is in /dev (not /dev/shm),
//     /proc and /sys have new inode numbers. So do some host files. Device numbers rarely change.
//   - The change time is that of the restore for deleted files, pipes, terminals, a deleted file's directory, the file that now
//     has its name, and a changed host file that is open.
//   - A half-read file of /proc or /sys goes on in the same line of its new text, so a half-read word can mix old and new. One
//     under /proc/sys, or that shows the actor's limits, goes on at the same offset.
//   - An entry of /sys, or of /proc outside a process, becomes a removed directory if it has gone. Its locks and epoll entries
//     end, as do locks on a dead process's entries.
//   - If the new host orders a half-read system directory differently, the remaining names come in another order, perhaps
//     without . and ... It and the directories above it then have a link count of 1. If the old host had reordered it between
//     two readers' first reads, one may get names twice.
//   - A lease that is being broken starts its timeout again. A pipe that splice has overfilled is larger.
//   - F_GETFL may add O_LARGEFILE and O_NOFOLLOW, for a terminal and for a file of /proc under Landlock.
//   - inotify's cookies get new values, in the same pairs. Unread events become IN_Q_OVERFLOW beyond 65,536 in all, or on a
//     host that cannot show them. A watch on a deleted host file, or on a removed directory that only a socket holds, ends with
//     IN_DELETE_SELF.
//   - A closed file that forks have mapped read-only or privately shows a later watcher one close for each fork, unless the
//     actor already watched for closes.
//   - A terminal's unread status in packet mode may repeat a notice of its modes or of its stopped output.
//
// A watcher of IN_OPEN can also see Stet read directories: in the first cut after a watch is added in a system directory or a
// socket's file is linked, and when the worker reads ahead for a restored actor.
//
// # Processor time
//
// A reading that had begun at the first restore may lack the earlier time, once. The time starts afresh:
//
//   - in the other files of /proc;
//   - for a child that is reaped other than by the wait family of glibc 2.31 to 2.40;
//   - in the system calls of a process that was built with Go before 1.19, or is static and stripped C, apart from its waits;
//   - in those of one that is traced, runs in Valgrind, has a seccomp filter that goes by a call's address, has mappings at
//     both 0x4e57e1f70000 and 0x552000000000, or has executed a program since the restore.
//
// The replacements add only calls of clock_gettime and gettid, and none that a seccomp filter forbids at the restore. Except in
// glibc 2.31 to 2.40, cancelling a thread runs no C++ destructors while it waits for a child's usage: in a wait from before the
// cut, and with a later glibc in any wait4.
//
// # Memory after a restore
//
//   - Shared pages. A restore forks siblings in the order that keeps their pages shared, so wait may find them in another
//     order. It still copies some, as when a process joined one mapping from moved pages, or has an orphaned fork in another
//     pid namespace or sandbox.
//   - Split mappings. If those copies would pass --memory, such a mapping comes back in parts, and one mremap over the parts
//     fails. A process can have up to 30,000 such mappings, and 60,000 in all.
//   - Pages under MADV_FREE. A checkpoint drops them, unless forks share them. It leaves up to 16 MiB, or a sixteenth of the
//     memory if the limit has ample room. Those come back as ordinary pages.
//
// # Inode and device numbers
//
// A host file that the actor has changed keeps its number while it is open, and gets a new birth time at each restore. Once
// closed or deleted, it has the number of its copy. An unchanged file keeps its number, unless the new host has other numbers
// or no longer lets the actor read the original of a changed file in the same system directory. A program that is walking a
// tree there may then stop with an error.
//
// Stet cannot keep a number above 4,294,901,760, nor those of /etc/hosts, /etc/hostname, /etc/shadow and /etc/resolv.conf. It
// refuses a checkpoint while the actor holds a POSIX lock on such a file.
//
// Rarely another mount has taken a number; the actor then runs on that worker only if no other takes it, or in a move within
// one machine.
//
//   - Has an SQLite database open: The restore gives SQLite the new number, so any number of forks can run on one worker. Each
//     loads all its memory first. Any file that is open for reading and writing, with a size that is a multiple of 512, may be
//     a database and counts.
//
// Each real tmpfs draws one of 4,096 further numbers, and is treated likewise where that is in use. But a POSIX lock in it only
// makes Stet try the other workers first.
//
// # What a program can notice of a checkpoint
//
// A checkpoint makes no system call fail with EINTR, and restarts no timeout. It shortens no read, write, send, recv, vector
// form of those, sendmmsg, recvmmsg, sendfile, splice, copy_file_range or getrandom. If a pause interrupts such a transfer,
// Stet carries it on with further calls. The exceptions follow.
//
//   - A call may end as after SIGSTOP if its thread takes over 10 s to stop, or 1 s in a cancelled checkpoint. The worker's log
//     warns.
//   - A nanosleep may have its remainder written and still return 0. A recvmmsg that has no message yet has its wait, without
//     pauses and time away, taken off its timespec.
//   - A transfer that is carried on restarts its socket's or terminal's timeout, and a read that waits for VMIN or SO_RCVLOWAT
//     returns just that many bytes.
//   - Such a transfer misses a signal that comes in the microseconds between two of its calls. One with SA_RESTART may also
//     fail to end such a read, a splice, or a write to a Unix socket or a terminal's master.
//   - A shutdown of one direction of a Unix socket does not end such a write if a seccomp filter refuses sendmsg. In a static
//     program that has Go in it, pthread_cancel runs no destructors there.
//   - A close under SO_LINGER returns early if such calls have put off checkpoints for 30 s, at a checkpoint that is not
//     routine, or if it begins just as a pause does. Its bytes are still sent.
//   - A waiting call whose descriptor another thread has closed returns its count, or fails with EBADF.
//   - epoll_wait and sigtimedwait may get EINTR if a child exits while its parent is slow to stop, or is killed from outside in
//     a pause. So may an ignored signal from the host as a pause begins, which can also shorten a transfer.
//   - A pending signal that a call such as ppoll blocks only while it waits is handled early. The call waits on.
//   - If more bytes than fit wait for over 200 ms in a TCP connection that is not yet accepted, Stet connects its clients
//     again, which can repeat an EPOLLOUT or SIGIO. If bytes wait in a closed socket, the reader's SO_RCVBUF grows.
//   - The kernel does not join a new mapping to a neighbour whose writes Stet tracks, so one mremap over both fails with
//     EFAULT. An mremap of several mappings fails likewise at the first tracked one, having moved those before it.
//   - Bytes that are written through a mapping behind the end of a file turn to zeros at a flush, as on any ext4. That includes
//     /dev/shm, but no memfd.
//   - A process whose transfer or sleep was carried on keeps one more page of code. Each such call can take up to 40 KiB, and
//     200 bytes of its stack.
//   - While its memory loads after a restore, a process has fewer resident pages, slower calls and late timeouts. A read of
//     /proc/PID/mem under another name can fail with EIO. The load ends with a pause.
//   - On some kernels, such as Linux 6.18, /proc/PID/maps shows /bin/cat for the host's /usr/bin/cat.
//   - A ptrace attach waits for the end of a pause or of the worker's restart. A signal without SA_RESTART ends that wait with
//     EINTR.
//   - A debugger gets a SIGCHLD with nothing to wait for. Rarely it sees a stray SIGURG, or a second SIGSTOP.
//   - A thread that is held at a fork, a clone or an exec for 100 ms has the call's result in RAX early. PTRACE_GETEVENTMSG
//     then gives 1, and a finished vfork reports no PTRACE_EVENT_VFORK_DONE. After a restore, the traced parent of a waiting
//     vfork is in a page of Stet's code.
//   - A traced process that is undumpable, or has differing real, effective and saved ids, becomes dumpable with one user and
//     group for a moment after each pause. Its PR_GET_DUMPABLE then gives 0 where it gave 2.
//
// # What it can notice when Stet fails
//
//   - The worker dies in a pause: It can stall for a second, and keep 1 MiB more mapped. With a traced process, it goes back to
//     its last generation.
//   - No worker runs: A timeout that Stet has restarted ends only when the next worker starts.
//   - stet-tracer is killed in a pause: A call may fail with EINTR or return early, and one SIGURG may arrive. With seccomp
//     filters of its own, it may go back to its last generation.
//   - While it holds a terminal's or listener's queue, stet-keeper is killed or hangs for 30 s; or the worker and stet-tracer
//     both die while they read one: It goes back to its last generation.
//   - The node is fenced, and then goes on: A wait that began in the lease's last 250 ms can end that much late.
//
// After a fence, calls can also end as after SIGSTOP:
//
//   - in a traced process, if the fence falls in a pause, or if the watchdog needs over 100 ms for the thaw;
//   - for a transfer, under a seccomp filter of the program;
//   - for epoll_wait, sigtimedwait, semtimedop and calls on a socket with a timeout, if the whole machine stood still for those
//     250 ms, or if an earlier watchdog froze the actor.
//
// # States that are refused until they pass
//
//   - A core dump that is being written, and a close that waits under SO_LINGER. The actor is not stopped meanwhile.
//   - A descriptor that no process holds, in a Unix connection that is not yet accepted or behind an empty datagram, unless it
//     is a pipe that the actor has an end of.
//   - More bytes than fit in a TCP connection that is not yet accepted, if its listener shares its port, has a filter, or has a
//     client from outside or over 252 waiting.
//   - Half a datagram, datagrams for a broadcast address or an IPv6 group, and timestamps in a UDP socket's queue of errors.
//   - An error that is pending in front of datagrams, and an urgent byte behind over 64 KiB that have yet to be sent.
//   - A terminal whose input is full while its output is suspended, or while a line has an unusual end.
//   - A traced thread that is held at its exit, or at a fork or an exec that its debugger has yet to deal with. A vfork whose
//     child has changed its credentials, or whose parent has timers and no other thread.
//   - A newly opened mountinfo or fdinfo, since a restore changes the ids of mounts. It is saved all the same after eight
//     attempts or a second.
//   - An epoll entry for a socket that is only in flight. More bytes in a pipe than the host's pipe-max-size.
//
// # Further states that are refused while they exist
//
//   - A traced process whose debugger could not attach to it again: its real, effective and saved ids differ, and it lacks
//     CAP_SETUID or CAP_SETGID, as when setpriv itself executes a set-group-id program; it has a capability that the debugger
//     lacks; the debugger has since entered a Landlock domain or a user namespace without it; it is another user's, and the
//     debugger is not root; or it is undumpable or has several ids, under a seccomp filter that forbids prctl or setting those.
//   - A traced thread at a real-time signal, with more of that number in a full queue, until its debugger has waited for that
//     stop.
//   - A traced thread that its debugger holds while its job is being stopped, or at the entry of restart_syscall. A SIGSTOP of
//     gdb's own is saved.
//   - While an upgrade to this release is unfinished: a traced thread at a fork, an exec or its job's stop, a TCP socket that
//     is connected to itself, and any path of over 4,095 bytes.
//   - A process that single-steps itself, is in 32-bit code, is using AMX registers that an earlier release granted it, or has
//     set segment registers that ptrace cannot.
//   - A process at its limit on mappings; one at its RLIMIT_AS or RLIMIT_DATA whose stack cannot grow by 1 MiB within the
//     worker's own RLIMIT_STACK; or one that has neither an executable vDSO nor 448 unused bytes behind the code of any file.
//   - A process under MCL_FUTURE that is within 1 MiB of its RLIMIT_MEMLOCK. A split attachment of a System V segment that is
//     over a sixteenth of its largest free range of addresses.
//   - A family of sessions that no order of forks can rebuild; a thread that shares a second descriptor table with a process
//     which is not its process's child.
//   - Forks whose pages a restore could not share again within twice --memory. That takes large mappings that were joined from
//     moved pages, beside tens of thousands of others.
//   - A netlink socket that is connected to a process or group.
//   - A lease that only a mapping holds; a write lease on a memfd; a lock on a sealed memfd that is mapped.
//   - An O_PATH descriptor of an eventfd or its like.
//   - A path of over 4,095 bytes to what is mapped, deleted, a FIFO, a socket or in a system directory, or over 4 MiB of such
//     paths; more open files or processes than the worker may hold. A socket, a memfd, a deleted file or a changed host file
//     counts twice.
//   - A lease, or locks that exclude each other, on a changed host file that is open under its first name and under a later
//     link.
//   - A mapping of /etc/hosts, /etc/hostname, /etc/shadow or /etc/resolv.conf from before the actor changed it; the same for a
//     file that the host has replaced too, unless that is on ext4 or XFS.
//
// # Further states that are refused without BTF
//
//   - A traced process, a vfork that waits, a queued message that is over msgmax, and a timer on the processor time of an
//     unknown thread.
//   - Bytes, or a closed client, in a Unix connection that is not yet accepted. An empty datagram behind others, from the
//     second checkpoint that finds it; datagrams that were peeked at with SO_PEEK_OFF; descriptors in an empty packet at the
//     end of a closed connection.
//   - A flock, OFD lock or lease on a mapped file, unless it is a flock on a closed file with one mapping, as a JVM has. A lock
//     that is taken after a restore ends with its last descriptor, even if a mapping from before stays.
//   - Open host files that were changed and then deleted, if they are over 16 MiB in all or one has a name in another
//     directory. Unread ICMP errors.
//   - A terminal whose status in packet mode is unread, or whose input is full. If it does not look full, as behind a long
//     unfinished line, it is saved, and its last part may be echoed twice.
//   - In an actor that an early release started and that has not been restored since, an inotify watch whose inode number fits
//     both a file and a directory.
//
// # Another vDSO or processor
//
//   - Signal frames that fit its signal stacks, if one is under about 4 KiB.
//
// A call that was under way inside the vDSO is finished by a copy of the old one. On a kernel whose vDSO Stet cannot copy so, a
// checkpoint waits up to 1.5 s for threads to leave it, and a move 8 s; a cut that still finds one there is restored only where
// the vDSO has the same code.
//
// An actor may move to another kind of processor as follows.
//
//   - A kind that has all that the actor needs, and more: Programs go on, and can load libraries and start others. The restore
//     widens the room that glibc's loader takes for registers. A signal's frame may grow by up to 1.8 KiB.
//   - Back from that richer kind: Possible only until a thread's system call returns, a command or stream reaches the actor, or
//     its worker restarts. An actor with a timer, a pending signal or a descriptor that sends signals cannot go back.
//
// A system directory may differ on the new host. Each item says how, and then what the actor finds there.
//
//   - Is missing, or others may not enter it: only its own files there.
//   - Is a file or a link: that, unless it has written below: then its own directory, with a link to each name behind the
//     host's link. A system directory such as /bin also shows what the link leads to in another, such as /usr/bin.
//   - May be entered and not listed: its own files by their names, and no listing.
//   - Is a system directory that earlier hosts lacked: it, unless the actor has its own use for the name.
//   - Cannot be opened as the actor holds it: a removed directory in its hands.
//   - Was the source of a sandbox's mount: the link's target there, or an empty stand-in that is read-only.
//   - Had a sandbox's mount on it: the mount on a new, empty directory, or where a relative link leads. On any other file the
//     mount is gone, as when a directory is removed under it.
//
// # What comes back changed without BTF
//
//   - A timer for a time on the wall clock keeps the time that it had left, and half a datagram under MSG_MORE is lost.
//   - The ids of removed objects and timers may be given out again. A timer's pending signal becomes a plain one, and a pipe
//     without a reader loses its bytes.
//   - A mapping of a host file that the actor has since overwritten comes back on the new bytes, or cannot be restored. A
//     half-read system directory may skip names, and a half-read file of /proc goes on at the same offset.
//   - A client that was closed before an overflowing backlog took its connection is gone, with what it had written.

package nest

// These notes list the details of sandboxes inside an actor. docs/fidelity.md has what most users need.
//
// # What is saved
//
//   - User namespaces: their nesting, makers, id maps, setgroups and limits on namespaces; each thread's ids, capabilities,
//     no_new_privs and seccomp filters.
//   - Pid namespaces: each id at every level, and the next one.
//   - Mount namespaces: bind, tmpfs, proc and devpts mounts with their flags; which mounts and flags are locked; the mount
//     through which each file or directory is held.
//   - A real tmpfs: its files with their inode numbers, places in directories, links, owners, modes, times of access and
//     modification, ACLs, capabilities, user. attributes and what fallocate has set aside, also deleted ones.
//   - Network namespaces: loopback, and their sockets.
//   - IPC, UTS and cgroup namespaces: System V objects; host and domain names.
//   - Landlock: domains, rulesets, and the rights that open files lack.
//
// # A tmpfs on the volume
//
// A program that mounts a tmpfs gets a new directory of the actor's disk, which no other mount leads to. Its files are saved
// like any others, count against --disk, and are removed within about a second of its last mount's end. stat, statfs and
// mountinfo show that disk's ext4, so find -xdev does not stop there, and fsync takes as long as elsewhere on it.
//
// # Settings that cannot be changed
//
//   - Changes to a network: devices, addresses, routes, traffic control: EPERM.
//   - Writes under /proc/sys to pid_max, shm_rmid_forced, netfilter, and the settings of a new IPC namespace: EPERM.
//
// # What a sandbox can notice
//
//   - The worker makes each new file system and netlink socket of a sandbox. Those calls, and an unmount that is not lazy, wait
//     for the end of a pause.
//   - In any actor that may have sandboxes, socket(AF_NETLINK) waits for the worker, and so for the end of its restart. A
//     signal whose handler lacks SA_RESTART ends that wait, or a mount's, with EINTR.
//   - A proc that a program mounts shows the host's meminfo and cpuinfo. Its boot_id is the actor's, by a mount that mountinfo
//     lists. After a failed umount of that proc, its boot id and start times may be the host's.
//   - A watcher of IN_OPEN in a real tmpfs sees checkpoints read its directories and changed files.
//
// # What it finds after a restore
//
//   - Ids and order of mounts, device numbers of a proc or devpts, inode numbers of namespaces: the new host's.
//   - Inode numbers and places in a real tmpfs, beyond 262,144 of either that have been used up; the numbers of files from
//     O_TMPFILE without O_EXCL: others.
//   - Settings under /proc/sys of a network or pid namespace, but for those that bound its sockets: the defaults; if
//     ip_unprivileged_port_start is above 32768, local ports range from it to 65535.
//   - /dev/tty, if Landlock keeps the session's leader from opening it, or from ioctl on it: the same terminal under /dev/pts.
//   - A directory that the new host lacks: that of a dead process, from which no path leads on.
//   - A file that had been deleted from a system directory, if it is mounted, or from the second restore on if it is held: a
//     copy.
//   - A mounted namespace, as from unshare --net=FILE, or pidfd: an empty file.
//   - The maker of a Unix socket pair who has left its network namespace, or a client under Landlock: pid 1 of the actor in
//     SO_PEERCRED.
//   - Processes in one Landlock domain whose common parent has ended, and that are in different namespaces or in sessions that
//     they do not lead: in equal domains, which cannot trace each other, nor signal each other if that is scoped.
//   - On a kernel before Linux 6.17, a child that has executed a program, if its real and effective ids differ and its user
//     namespace maps neither: free to be moved to another group by its parent.
//
// # What is refused
//
// Until it passes: an id map that is being written; a pivot_root that is under way; an open directory of a detached mount that
// had others on it; a half-read list of mounts; an open file under a sandbox's /proc/sys or /proc/PID/fd; the zombie of a
// namespace's init that has crashed.
//
// While it exists:
//
//   - Threads of one process in different IPC namespaces, or with both different namespaces and different descriptor tables.
//     Pid namespaces over eight deep.
//   - A process that no order of forks puts in its namespaces.
//   - A file or working directory that a locked mount covers, or that has been moved out of its mount.
//   - Covered content of a real tmpfs, while the actor is at its limit on processes or on mount namespaces.
//   - Over a million files in real tmpfs mounts, or terabytes in over 1,024 sparse ones. Over 8,192 mounts.
//   - Running code or an open device whose mount has since become noexec or nodev.
//   - A mount of or on /proc/PID, or anything below /proc/sys but boot_id. A descriptor for a namespace that has no process.
//   - A POSIX queue in an IPC namespace; a segment that was attached in another.
//   - A named Unix socket in a Landlock domain that restricts such sockets; a terminal's master or /dev/tty on which Landlock
//     denies ioctl.
//
// # The trial restore
//
//   - A new thing is a kind of descriptor, mapping, mount or setting that no process so confined has had in this instance,
//     twice as many or as large, or a longer queue in one socket. A build is tried 10 to 20 times, mostly at first.
//   - The commit waits for the trial, and the actor runs meanwhile. The copy takes as much memory as the actor's shared memory
//     and real tmpfs mounts. The worker logs each as tried a restore.
//   - If the worker lacks the room, the store fails or the copy takes over 20 s, the checkpoint fails with could not be tried.
//     Each timeout doubles the next, up to 160 s.
//   - A move needs no trial, since its target rebuilds the last cut.
//   - A cut is saved untried after 1 s if a forced stop waits for it, or if its worker is leaving after a notice. A follower
//     can also be sent an untried cut, as after 3 s of a silent store, and commits it if the owner dies.
//
// BenchmarkPause times the pauses of sandboxes. Run it as root, with -benchtime 21x.

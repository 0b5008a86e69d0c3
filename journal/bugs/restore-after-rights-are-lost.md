# A restore repeated calls that a sandbox could no longer make

**Found by** a model as tester, with about 370 small probes.

**Showed** as an acknowledged checkpoint that no worker could restore, or as a process that was less confined afterwards.

**Cause.** A process enters its user namespace and its Landlock domain when it is forked, and the rest of its state is made later. That state may date from a time when it had more rights, or its sandbox other settings.

| State | Failed with | Fix | `TestLostRights/` |
|---|---|---|---|
| A FIFO or terminal on a read-only mount | `EROFS` | Its times are set by its source path | `read_only` |
| `/dev/tty` from before Landlock | `EACCES` | Init opens the same terminal by its number | `own_terminal` |
| A segment or undo value from before a change of user | `EACCES` | The object is open to all until it is filled | `ipc` |
| A lease from before | `EACCES` | A helper takes it, under the same number | `lease` |
| A waiting client of a socket that it may not reach | `EACCES` | The file is open to all while it connects | `client` |
| Any sandbox under a `/` of mode 700 | `EACCES` | All may pass through `/` during the restore | `closed_root` |
| A connection over a loopback that is down | `ENETUNREACH` | It is up while such sockets are made | `loopback_down` |
| More datagrams than the default allows | `EAGAIN` | Six settings that bound sockets are saved | `long_queue` |
| A rule on a socket's file | `ESTALE` | The rule goes by the path | `rule_on_socket` |
| A mount of a POSIX queue, or on one | `ENOENT`; the mask was dropped | Queues are made before mounts | `queues` |
| `strace -D` under Landlock | `EPERM`, as the domain was split | An orphan is forked from its oldest relative in the domain | `orphan`, `nested_orphan` |
| An owner for `SIGIO` outside a scoped domain | The signal got out | Scoped domains come before descriptors, and the cut notes whether the kernel judges that owner | `owners` |
| An unbound socket in a scoped domain | Its own domain could not connect | Its holder makes it | `late_listener` |
| A nice value under `SCHED_IDLE` | It was 0 | `setpriority` | `idle_policy` |

Each test failed without its fix.

**Rejected.** Refusing all writes under `/proc/sys/net` in a sandbox, which programs may make today. Reading all of those settings takes hundreds of files in each pause.

**Cost.** Six more reads of the kernel's memory in a pause for each network of a sandbox. Two optional fields, which earlier workers pass over.

**Left.** A setting that was raised, used and lowered again. A domain that is split across namespaces, with a debugger on one side.

**Two regressions**, found by a model as tester. Each test failed without its repair.

- An `ip_unprivileged_port_start` above 32768 was acknowledged and never restored: the kernel refuses it while local ports begin lower. The restore now moves that range up first; the program's own range is still not saved (`high_ports`).
- The holder made every unbound socket, so one from before its domain came back inside. The cut now notes, in one more optional field, whether the socket was made within that domain. Any other comes back outside all domains (`outside_socket`).

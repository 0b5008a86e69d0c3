# A restore changed six small states of sockets

Each was known from [kernel-6](kernel-6-five-small-states.md) or [fidelity-18](fidelity-18-numbers-and-times.md), where it had been reasoned to be too hard.
Each test below is a scene of `TestScenes`, and failed on the code before.

## Datagrams went to another socket on their port

No order of binding steers every datagram: a connected socket wins its peer's, and `SO_REUSEPORT` spreads the rest by a hash. The order had been patched twice, and each patch moved the bug.

| Option | Result |
|---|---|
| Another order | None exists for `crossed_datagrams`, where each socket holds one that the other would win |
| Tie each filled socket to a device that does not exist | Not built. Sockets with different devices join different `SO_REUSEPORT` groups, and stay apart |
| Fill each on a scratch port, and bind it afterwards | Not built. `IP_RECVORIGDSTADDR` would show the scratch port |
| **Connect each filled socket to a silent peer until all are filled** | Chosen. The special order is gone |

A disconnect has two side effects that the first trial missed: it drops `SO_BINDTODEVICE`, and frees a port that the kernel chose. Both are put back.
Setting all early options again was wrong, as a bind to `::1` turns `IPV6_V6ONLY` on and a bound socket then refuses that option. Tests: `crossed_datagrams`, `older_server`.

## `SO_REUSEADDR` could take a reserved port

A port remembers whether its *first* socket had the option (`fastreuse`), and skips the check for conflicts if so. Later sockets can only clear that flag.
A trial left the option out for a socket that was alone on its port and idle. That missed connected sockets, which the test also has.
Now every bind is tried without the option first, so the flag is never set and the kernel always looks at the sockets' real options. It costs one failed `bind` for each further socket on a port. Test: `reserved_port`.

## A chosen port or address became a fixed one, and a refused socket lost its address

No call tells whether the program or the kernel chose them, so `sk_userlocks` is read from the kernel's memory. A restore has the kernel choose again, from an `IP_LOCAL_PORT_RANGE` of one port.
If the actor has narrowed its ephemeral range since, the port is bound as before. An address is left to the kernel only if a probe shows that it would choose the same.
Connected TCP sockets are still bound by name: that shows only in which port a second `connect` on a disconnected socket gets, and any port is right there. Tests: `automatic_address`, `refused_address`.

## `SO_PEERGROUPS` was empty

The groups are saved with the credentials, and set around the call that records them. The test found a wider bug: for a client that waited in an accept queue without having sent anything,
the pid and ids were not read at all, but guessed from who held the socket. They are now read for every waiting client. Test: `peer_groups`.

## A socket's file got a new inode number

`bind` always makes an inode. The old file is now removed by the call just before it, while ext4's `inode_goal` names its number. Without a journal, ext4 passes over a number that was freed in an earlier second.
The plan was to wait for the start of a second. That is not needed: only the gap between two system calls matters. If a second ends in it, the restore fails by name and is made again.
That was reasoned to happen once in some ten thousand sockets, and not provoked. Test: `file_numbers`, which also has `/dev/shm`, `/etc` and a linked file.

## Attempt to break it, by a model that had not written the fix

45 scenes in Python, each an actor on a local cluster that was moved twice and compared its sockets before and after. Those that failed were also run on the last release.
Three were regressions, and each left an actor that no worker could restore. All are fixed, with tests that failed first.

| Scene | Cause | Fix and test |
|---|---|---|
| A UDP socket that is tied to `eth0` over IPv6, or bound by `IP_FREEBIND`, shares a port with one that holds a datagram | Parking it gave `ENETUNREACH` | It is not parked, as no datagram of a restore can reach it. `unroutable_sharer` |
| A refused socket's chosen port has since been bound by another refused one | The port was taken when the first wanted it | Those with a chosen port go first. `refused_port_taken` |
| A socket on a loopback address was refused at the same port of the actor's own address | The restore's connect goes to loopback, so it reached itself and waited for ever | Another port. `TestARefusedSocketDoesNotReachItself` |

One older fault is fixed too: a UDP socket that a disconnect had left with an address and no port got a new port (`address_without_port`).

Held: pools with `SO_REUSEPORT` in both families, mapped and broadcast addresses, multicast, queues of errors, 1,500 chosen ports, 600 refused sockets beside 600 listeners, 60,000 supplementary groups, and socket files that were linked, held or watched.
1,500 socket files took 7 to 12 s to restore on a saturated host, and 6 to 8 s on the last release. On both, a connection that waits in a `SO_REUSEPORT` group can come back at another listener of that group, as the hash differs. [That is fixed](a-waiting-connection-changes-its-listener.md).

**A regression, found by the random changes under shortages** (seeds 1061004 and 1061005). While `inode_goal` is set, ext4 searches the goal's group only from the goal upwards. The scratch directory was made under it, so on a volume without free inodes it missed the spare ones, and the restore failed with `ENOSPC`. The goal now covers only the removal and the `bind`, which is repeated without it if it finds no inode. `TestChangedHostFiles/socket_without_inodes` shows it, and 16 seeds pass.

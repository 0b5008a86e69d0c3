# A signal fails `socket(AF_NETLINK)`

**Open:** `TestKnownASignalFailsANetlinkSocket`. A sandbox must not get a netlink socket of its own network, so [that call waits for the worker](../nested-sandboxes.md#keeping-the-rest-of-the-kernel-closed), in every actor.
The kernel ends that wait with `ERESTARTSYS`, which a handler without `SA_RESTART` turns into `EINTR`.

## Tried

A program of 25 lines answered its own notifications as fast as it could. It made 100,000 sockets under a timer of 1 kHz, on Linux 7.3 and a busy host.

| Way | Outcome |
|---|---|
| As the worker does | 1,303 failed, for 6,988 signals |
| `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` | 997 for 7,741. It guards only the time after the call is taken. It would also keep a pause from stopping a thread that waits for a mount |
| `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` | 321 for 1,207. The run is shorter, and a signal is no less likely to hit |
| Both | 224 for 1,144 |
| A second filter with a listener, for sandboxes alone | `EBUSY` while the first listener is open |
| A second filter that notifies, in the hope that the first one's listener hears it | `ENOSYS` |
| A BPF program at the entry of `signal_setup_done`, which would set the new frame of such a call back to its start | The test machine refuses even an empty program of that kind (`EPERM`), so it was not written |

## Reasoned only

A filter sees only the call, its arguments and its address, and glibc's and bubblewrap's calls have the same arguments. Filters only add up, and a sandbox descends from a plain process.

| Way | Why not |
|---|---|
| Replace the listener at the first network namespace | A plain process has neither `no_new_privs` nor `CAP_SYS_ADMIN`, so it can take no filter |
| Take `CAP_NET_ADMIN` from each new user namespace, and let the call be | A process outside has every capability in a namespace that its user made. It can be sent the socket, and `sendmsg` with an address checks only the sender |
| Have the actor's user namespace own the new network | To enter it takes `CAP_SYS_ADMIN` there |
| No netlink in sandboxes, with bubblewrap's first calls traced | `getifaddrs` would always fail there, and with it Node's `os.networkInterfaces`. That is worse |
| Patch the C library's `socket` to try again, at its first wait | The first call of each program can still fail, and most make few |
| A BPF security module | This machine refuses to load one |

**Left to try.** Start an actor with a filter that notifies for `CLONE_NEWNET` and not for netlink, and at the first such call rebuild it on the same worker with today's filter. Plain actors would then never wait.
It needs a move to the same worker, which does not exist, and the first sandbox would take as long as a move. Actors with sandboxes would keep the fault.

On a host that loads it, the program at `signal_setup_done` would serve every actor and cost only signals. Init would have to hold its link through a worker's restart.
The worker would also have to keep a sandbox's socket for the repeated call, or a fast timer would interrupt each attempt to make one.

## A second filter without a listener

By another model. The actor's filter would let the call pass, and a process that enters a network of its own would get a second one. Each way was run in a wrapper of a few lines, outside the engine.

| The second filter answers | `bwrap --unshare-net`, Python's `if_nameindex` and Node's `networkInterfaces` |
|---|---|
| An error | All three fail. Bubblewrap does not start |
| `SECCOMP_RET_TRAP` | All three are killed, as no handler outlasts an exec |
| `SECCOMP_RET_TRACE` | All three fail, unless something traces every process of the sandbox for good |

So the first filter must itself tell a sandbox's call from a plain one, and there is a way: by its address. The personality `ADDR_COMPAT_LAYOUT` outlasts forks and execs, and puts libraries low.
The first filter then notifies only for calls from below 112 TiB. A sandbox gets that personality, and a second filter that refuses the call from above, so safety does not rest on the layout.

| 20,000 sockets under a timer of 1 kHz | Notified | Failed |
|---|---|---|
| Today's filter | 19,949 | 69 |
| By address, a plain process | 0 | **0** |
| By address, in a sandbox | 19,928 | 82 |

**Not adopted, as it breaks programs in sandboxes that work today.** Node and AddressSanitizer ran there, but ThreadSanitizer died at its start, and under `setarch -R` the call always failed.
The program that makes the sandbox also has its library high already, so its `socket` would need a detour. The child of a `clone` must be caught before it runs, and `setns` too. Static programs that are linked low would still wait.

## Replacing the listener

By a third model, in a program of a few lines on Linux 7.3. The worker would close the first listener at the first `CLONE_NEWNET`, and give every process a second filter that also notifies for netlink.

| Step, as an ordinary user | Outcome |
|---|---|
| A call that the first filter notifies for, once its listener is closed | `ENOSYS`. So every process of the actor needs the second filter, and not only the sandbox |
| The second filter | `EACCES` |
| The same after `no_new_privs` | It works, and the flag cannot be cleared |

So an actor's first sandbox would take `sudo` from all its processes. Not adopted. The rebuild is still the only fix left.

## Restarting the call, and never waiting

A fourth model built two of the ways that had only been reasoned about, each in a small program outside the engine.

**A retry in the C library.** At a process's first notification, the listener makes the instruction after `socket`'s call jump to a test for `EINTR`. That covers the call that is waiting, once it has been taken.

| Under a timer of 1 kHz, on a busy host | Failed as it is | With the retry |
|---|---|---|
| One process, 20,000 sockets | 157 | 1 |
| 3,000 processes, one socket each | 313 | 420 |

So it would nearly pass the known test, and does nothing for an ordinary program, which lists its interfaces once. The patching only lengthens that one wait.

**No `CAP_NET_ADMIN` in a sandbox,** so that no call need wait. A sandbox without it got `EPERM` for a change to its loopback. It then passed its socket to its parent, an ordinary user's process without capabilities.
That one's `sendmsg` with an address made the change. So this would open all of netlink to every tenant.

Neither was adopted. The rebuild at the first sandbox has still not been built.

## Once more

A fifth model looked for a fix that needs no setting, and found none. Only the first row was run.

| Way | Why not |
|---|---|
| A newer flag of `seccomp` that restarts a call before it is taken, or allows a second listener | Linux 7.3 knows no flag beyond `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` |
| A second filter that answers `ERESTART_RESTARTBLOCK`, so that a sandbox's call comes back as one which the first filter can tell apart | The kernel looks at that error only while a signal is pending. Otherwise the program gets it |
| Patch the C library's `socket` at each program's `arch_prctl`, when it has no handler yet | Every exec would wait for the worker, also through its restart, and static programs would be missed |
| Have the new network belong to a user namespace whose owner no program can be | To enter that takes being its owner |
| Sandboxes as a setting of the actor | They must stay allowed by default, so an ordinary actor would gain nothing |

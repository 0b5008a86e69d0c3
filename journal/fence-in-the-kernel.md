# Keep each actor's deadline in the kernel

**Problem.** A cut-off host must stop its actors and their traffic before replacements start, also when the worker is hung.
Anything that needs the worker to act at the deadline fails in exactly that case.

**Decision.** One BPF hash map holds each actor's absolute deadline on the boot clock. A 14-instruction program on both
directions of the actor's link compares it with `bpf_ktime_get_boot_ns`, and drops the packet if the deadline has passed or there
is none. A watchdog process reads the same map, sleeps on a timerfd until the earliest deadline, and writes `cgroup.freeze`.

The map is the only shared state. The link holds the program and the program holds the map, so deadlines outlive worker and
watchdog together, with no bpffs. A new worker finds the map by its id and a random name.

## Measured

On a shared 32-core VM with Linux 7.3, under other load.

| What | Result | From |
|---|---|---|
| Last packet to get out, with worker and watchdog both gone | sent 0.13 ms before the deadline; none after | `TestNoPacketLeavesAfterTheDeadline` |
| Deadline until the cgroup is frozen, one sleeping process | 0.59 ms, mean of 50 | `BenchmarkFreeze` |
| `Admit` on a new link, with the watchdog's answer | 0.89 ms, mean of 50 | `BenchmarkAdmit` |
| Attaching both directions with clsact and cls_bpf | 1.16 ms, mean of 30 | a throwaway test, at a load average of 65 |
| The same with tcx | 0.08 ms | the same run |

We chose cls_bpf expecting tcx to wait for an RCU grace period at each attachment. On this kernel that guess was wrong. We kept
cls_bpf because the millisecond is small beside a restore, a filter is replaced in one idempotent call, and we could not measure
tcx on 6.7, the oldest kernel that we support.

## Only reasoned about

- **An nftables set with timeouts.** The timeout is relative, so a worker that is paused before the call installs it late.
- **nftables' `meta time`.** It reads the wall clock, which can step.
- **Deadlines in a file for the watchdog.** A full or slow disk would then hold up renewals and freeze healthy actors.
- **A lock between worker and watchdog.** A hung worker could hold it.
- **Letting the worker thaw.** It could be paused between its check of the deadline and its write. Only the watchdog writes the
  freezer; `Admit` asks it and waits for the answer.

## A mistake on the way

At first the worker named the new watchdog in the map and then started it. A worker paused between the two would have dismissed
the old watchdog and started none. Now each watchdog puts itself on duty when it is ready, and the old one leaves on seeing that.

## Limits

With worker and watchdog both dead or hung, an actor keeps computing, but nothing it sends leaves and its commits are rejected.
Connections that the worker itself makes into an actor do not cross the link; the freeze is what stops those. A packet that left
just before the deadline can arrive after it.

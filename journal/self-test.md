# A real actor before a worker is ready

**Problem.** On Debian's 7.3 no actor started, while `doctor` passed and the worker was `ready`. Each check tried one facility, and the next kernel will restrict another.

**Options.**

| Design | Against it |
|---|---|
| One more check for that restriction | It finds only what has already hurt. |
| A real `node/actor` instance on a store in memory | It needs a network, a fence and a lease, which `doctor` must not set up. Not built. |
| The engine alone, on a real volume and sandbox | It misses the network and the store, which have checks of their own. Chosen. |

**A failure ends the worker.** I thought of reporting it as `unhealthy` and trying again. A retry would race with the recovery that clears the actors' directory, and a worker that
exits is restarted anyway. Two cases must not exit, so they skip it: a restart within a boot (actors are running, and wait for a lease), and a full disk (only a running worker clears it).
So a new build that is installed without a reboot is not tried.

**It has limits.** At first it had none, because on cgroup v2 a limit moves every process of the caller's group into a leaf, and `doctor` runs in somebody's login.
It then failed on both of Debian's kernels with cgroup v2 alone: a cut reads `memory.stat`, and enabling only the cpu controller in a group with processes makes that a threaded one, below which no process can start.

**Cost.** 0.45 to 0.72 s in three runs at a load of over 100. `stet up` does not run it besides its workers.

## Attempt to break it

**Held.** A worker that got SIGKILL, SIGTERM, `fault kill`, `fault restart` or `down` in the middle left no process, mount or cgroup after its next start.
Relative, linked and long directories passed, as did a `noexec` tmpfs, a disk of 20 MiB, `sandboxes: deny`, and 24 workers at once on four cores.

**Broke.**

- A `doctor` that got SIGHUP or SIGKILL left its sandbox, block server, loop device and mount for good. Its directory is now locked, and the next run clears an unlocked one
  (`TestTheNextRunClearsAwayAKilledOneAndNoOther`). A first form removed the volume before the sandbox, which left the loop device.
- Ctrl-C, and a `TMPDIR` that was missing or full, gave the advice to use another kernel.

**Left.** A worker whose `/usr` is on an overlay now exits, although actors with an image would not need that directory. The manual already rules such a host out.

# An actor's limit covers its swap

**The problem.** Stet set no limit on swap. On a host that had some, an actor held 600 MiB under `--memory 128MiB`. No host without swap could restore it, and a cut, which reads every changed page back against the actor's limit, got it killed in 3 runs of 8. That checkpoint was then acknowledged.

**The rule.** Memory and swap together stay within the limit, and the limit on memory alone is the whole of it. Then all pages fit in memory at any time, so reading them back cannot kill.

| | Version 1 | Version 2 |
|---|---|---|
| The sum | `memory.memsw.limit_in_bytes` follows the limit | The kernel has no such limit. Each second the worker compares, and has the kernel kill if the sum is 8 MiB over |
| Pages go to swap | Whenever the host likes | Only on a worker that [reclaims](reclaim.md) |

In version 2 the worker never picks a victim. It lowers `memory.max` for one write, so the kernel chooses, logs and counts the kill as at the limit. That check can only matter after pages have been sent out on purpose.

Pages in swap count in an actor's use, in its footprint for placement, and when its limit is lowered.

**An actor that is over its limit** is refused its cuts, with an error that says to raise `--memory`: reading would kill it, and it could not be restored. One that version 6 has let outgrow its limit keeps its open swap until then, since closing that would kill it at its next fault.

## Options for version 2

These were reasoned, and not built.

| Option | Why not |
|---|---|
| Split the limit between `memory.max` and `memory.swap.max` | An actor that wakes faster than the worker moves the split is killed within its limit |
| Leave swap open, and compare each second | Every actor that outgrows its limit first runs on for a while, unsaved, and page cache at the limit pushes its heap out. Each kill would rest on the worker's arithmetic |
| `memory.high` at the limit less the swap | It throttles and never kills, so an actor that is too large crawls for good |
| Give a cut headroom for what is in swap | It acknowledges a state that cannot be restored, and taking the headroom back can kill |

The price of the choice: a host's shortage does not push actors' pages to swap in version 2. So a worker that reclaims takes the second option after all.

## What was learnt

- With the two limits of version 1 equal, a charge fails at the sum first, so `memory.failcnt` no longer counts it. A restarted worker reads that count to tell the actor's own kill from the host's, and now adds `memory.memsw.failcnt`.
- Version 1 meets a lower limit on memory by swapping, and then refuses the lower sum. The first must be put back.
- A first version also closed the swap of a local cluster's own groups, which bind the actors below them. They have a limit only to enable the controller.
- `memory.reclaim` answers `EAGAIN`, after which Go's `os.File` waits for ever.

## Tests

`TestACutOfPagesInSwapKillsNoActor` cuts and moves a real process, and passed on 6.12. The rest are in `host/cgroup/swap_test.go`. Three of its six tests need swap, and are skipped without. All passed under QEMU with swap, on Debian's 6.12 with version 2 and 6.1 with version 1. Debian 13's cloud kernels lack version 1's memory controller.

On a local cluster in that 6.12, an actor that wanted 600 MiB under 128 was killed at its limit. One of 100 MiB had 97 paged out, was saved and moved, and found its memory right. Paged out again, it grew by 80 MiB, and was killed as for its own limit.

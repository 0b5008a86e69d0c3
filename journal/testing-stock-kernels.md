# Tests on a distribution's kernels

**Problem.** The suites ran on one kernel, with memory in cgroup v1. No actor started on Debian's 7.3, and nothing had shown it.

**Design.** `make test-kernels` boots Debian's own kernels and initramfs under QEMU's software emulation. Only workers are emulated: the controller, stores and gateway run natively, on a bridge in a private network namespace.

| Tried | Result |
|---|---|
| Debian 13's QEMU 10.0 | One boot of four ended in an assertion in `iotlb_to_section`. The backport is used. |
| Copying the binaries by ssh | Boot and copy took 113 s, so they come on a second disk. |
| PostgreSQL and Redis among the programs | On a host at a load of 65 to 165, pgbench had not ended a lap in 4 minutes. They are left to `test/kernels/run.sh redis postgres`, which has not been run to its end. |
| `TestACutOfPagesInSwapKillsNoActor` | It passed on both kernels, but takes minutes. Left out. |

**It found** that the [self-test](self-test.md) failed with cgroup v2 alone, and that [a lowered limit killed nothing](bugs/nonblocking-memory-limit.md).

**Cost.** About 3 minutes for the image and 9 for a run, on 8 shared cores.

## Later runs

Both scripts ran side by side on six cores, which other tests shared.

| Script | Commit | Result |
|---|---|---|
| `density.sh` | d9b2bcda3 | Failed at boot: `zramctl` could not reset the new device, which was busy, probably with udev's probe. The script now writes the size itself. |
| Both | d9b2bcda3 | Failed as another test used up the host's pids. |
| `run.sh` | f7a93a07e | Passed in 21 minutes. |
| `density.sh`, without the stage in which all wake | f7a93a07e | Passed in 27 minutes. [The stages](reclaim.md#why-overcommit-does-not-kill) have the figures. |

Run them one after the other, as `make test-kernels` does. On so few cores most of the moves that we watched overran their blackout and began again, and the drain of `run.sh` took 6 to 9.5 of its 10 minutes. One machine of `density.sh` wrote 12.3 GiB to the host's disk.

## On b3655e5b9

These had five cores, which the whole test suite shared from the ninth minute on.

| Script | Result |
|---|---|
| `run.sh`, beside `density.sh` | **Failed.** The drain had moved three of four actors when its 10 minutes were up. The cores were saturated, and the store's groups kept losing their leaders until `density.sh` was ended. |
| `density.sh`, beside `run.sh` | **Not finished.** It was ended in its first stage, after about 12 minutes, as it could not have finished in the time that there was. With `swap: private`, seven agents of 646 MiB had started on a machine of 1.7 GiB. |
| `run.sh`, alone | Passed in 22 minutes, on 6.12.117 and 7.3.11. Its drain took 7.5. Its tests of `host/cgroup` ran with swap. |

So no drain, restart or death of `density.sh` has run on this commit.

# The fidelity suites after the fixes

## At b3655e5b

Run by one of the developers, on 4 cores that other suites shared, at a machine load of about 150 to 500. No run showed a wrong result.
The real programs had `-interval 1s -dwell 1s`, and **fewer rounds than the full 20,** for lack of time and disk.

| Suite | Result |
|---|---|
| CRIU's suite, `-parallel 12` | 290 of 293 passed, and none was restored wrongly. `aio00`, `aio01` and `session02` did as always |
| The 16 real programs under pressure: nine with 6 rounds, and `make`, Vim, multiprocessing, `go test`, cargo, Chromium and the JVM with 4 | All passed. None of 1,774 checkpoints failed. Pauses passed 100 ms at p99 for multiprocessing (103), asyncio (107) and Vim (152) |
| Codex, `srt` and Chromium in their sandboxes, `-pressure 0 -moves -rounds 3` | All passed. None of 190 checkpoints failed. Pauses at p99 were 126, 144 and 270 ms |

Two runs were made again. That of `make`, Vim and multiprocessing was ended for disk, at 5.4 GB, after three rounds without a failure. And cargo did not start at first, as the host's system directories had none.

## At eef90c09 and d3cee805

Run by a model that had written none of the engine, on 6 cores that other suites shared, at a machine load of about 120 to 600.

| Suite | Commit | Result |
|---|---|---|
| CRIU's suite, `-parallel 8` | eef90c09 | 290 of 293 passed, and none was restored wrongly. `aio00`, `aio01` and `session02` did as always |
| Chromium and the JVM, `-rounds 20` | d3cee805 | Ended for disk, at 14 GB, after 14 rounds without a failure |
| The 16 real programs, `-rounds 6 -interval 1s -dwell 1s`, under pressure, in five groups | d3cee805 | 15 passed, and **Vim in tmux failed**. None of 1,856 counted checkpoints failed. Pauses passed 100 ms at p99 for nginx (103), Chromium (119), the JVM (184) and asyncio (210) |

### Vim stalls by itself

Six laps after its sixth restore, a typed line did not appear on Vim's screen in two minutes. **The cause is a bug of Vim's, which any pause can set off, and nothing is lost.**
Its `inchar_loop` takes the time that has passed off a timeout, and waits at least once. If 1 ms passes between its two readings of the clock, the timeout of a poll becomes negative, which means for ever. The next key ends that.

The first failure left no screens, so it is matched by its symptom alone. The evidence is from later ones:

| Run | Result |
|---|---|
| Eight copies in the suite on four crowded cores, cut every 200 ms, twice | One stall each time. In the first, Vim was in `select`, with the last lap's screen |
| The second of those, with a log of Vim's reads | Vim had read all twelve keys, and no input waited. Four restores later, `:w` showed and saved the whole line |
| No Stet, and a sleep of 2 ms in every 101st `gettimeofday` | The same screens after 19 laps, in a `pselect6` with no timeout. With every 1,001st, none in 147 laps |
| The same in every seventh, five runs of 40 s | All stalled in lap 4. With a clock that stands still, none did in 925 laps |
| No Stet and no such sleep, on the crowded cores | None in 3,400 laps. Cuts make it likelier |

The program now preloads such a clock, and keeps all its checks. A further key would also free Vim, but could hide a lost wake-up. In use, a pause can so delay Vim's screen until the next key.

The wrong guesses were these:

- **A race in the capture of terminals,** which dcf84019 had just changed. Its shortcut only reads, and is reached in effect only in canonical mode, which neither program uses. A poll of an empty terminal waits for the kernel's worker. Bytes are taken only once every thread that reads or polls a terminal is stopped. `TestBusyTerminalsLoseNoByteAndNoWakeUp` was written for this: beside six spinners, it lost nothing in over 2,000 cuts and 200 restores.
- **The script's keys.** It types no Escape. `C-\` would flush a terminal that has `ISIG`, but Vim set its modes only once in 760 laps. Without Stet, 4,400 laps with 600 stops passed, and so did keys typed during an `fsync` of 2.5 s.

These had not brought it back, on 6e8de739:

| Attempt | Size |
|---|---|
| Six copies without their sleeps, cut every 100 ms, with no pressure | About 8,800 laps, 7,600 cuts and 35 moves |
| Eight copies with no routine cut, stopped for 4 s with lowered limits and changed files | 132 times |
| Six copies in the suite, under pressure | 12 deaths each |

## At 0ece30b and 6cb1b4d

Run by one of the developers, on a machine of 32 cores with a load of about 50 to 200 from other work. No run showed a wrong result.

| Suite | Commit | Result |
|---|---|---|
| Generated programs, `-seed 1081000 -seeds 101 -restores 20 -pressure -parallel 10` | 0ece30b | 7,956 cuts and 2,020 restores, with no difference from the model |
| CRIU's suite, `-parallel 8` | 0ece30b | 290 of 293 passed, and none was restored wrongly. `aio00`, `aio01` and `session02` did as always |
| The 16 real programs, `-rounds 20 -interval 1s -dwell 1s`, in five groups | 6cb1b4d | All passed, with 4,986 checkpoints and none failed. Pauses passed 100 ms at p99 for the JVM (103), asyncio (114) and Chromium (193) |

## At fd581e4

Run by an independent tester, one after another, on a machine of 32 cores with a load of 40 to 240 from other work. No run showed a wrong result. The real programs were run only in part.

**Generated programs.** 103 seeds, 8,185 cuts and 2,060 restores, with no difference from the model. The first command was ended after 51 seeds had finished, once the two had enough.

```sh
go test ./test/fidelity/generator -v -run RandomCallsMatch -parallel 8 -seed 1071000 -seeds 100 -restores 20 -pressure
go test ./test/fidelity/generator -v -run RandomCallsMatch -parallel 13 -seed 1072000 -seeds 52 -restores 20 -pressure
```

**CRIU's suite.** 289 of 293 passed, and none was restored wrongly. `aio00`, `aio01` and `session02` did as always. `poll` differed, because its failover took over 5 s. Run alone afterwards, it passed.

```sh
go run ./test/fidelity/zdtm -tests criu/test/zdtm -list zdtm.tsv -differ '^static/poll$' -parallel 16
```

**Real programs.** A run was ended when it neared 10 GB of disk, or the machine had under 12 GB free. Such a run lacks the programs' last checks and the count of failed checkpoints.

```sh
go test ./test/fidelity/programs -v -interval 1s -dwell 1s -programs LIST -pressure MIB -rounds N
```

| Programs | `-pressure` | Rounds done | Outcome |
|---|---|---|---|
| asyncio, nginx, jupyter, tmux, workers | 512 | 20 of 20 | passed, with 1,105 checkpoints and none failed |
| gotest | 1024 | 10 of 10 | passed, with 145 and none failed |
| cargo | 1024 | 10 of 10 | passed, with 130 and none failed |
| postgres, redis, sqlite, jupyter, asyncio, nginx | 512 | 17 of 20 | ended for disk |
| make, tmux, multiprocessing, workers, vite, npm | 512 | 14 of 20 | ended for disk |
| jvm, chromium | 1024 | 10 of 10 | ended for disk, before the last checks |
| chromium, jvm, gotest, cargo | 1024 | 3 of 6 | ended for disk |

## At 602a0be, before version 4

The 16 real programs ran 20 rounds under pressure, with a checkpoint every second. All passed, and all 6,065 checkpoints succeeded.
They ran in groups of four, on a virtual machine with 32 cores and Linux 7.3, at a load of about 150 to 300 from other work.

| Program | Checkpoints | Pause p50, ms | p99 |
|---|---|---|---|
| PostgreSQL, pgbench | 313 | 24 | 78 |
| Redis with forked saves | 311 | 23 | 76 |
| SQLite in WAL mode | 308 | 17 | 76 |
| IPython kernel | 327 | 23 | 75 |
| Vite, watching files | 403 | 25 | 86 |
| JVM | 510 | 26 | 82 |
| `go test` | 475 | 28 | 90 |
| `make -j`, git | 406 | 25 | 76 |
| Vim in tmux | 407 | 25 | 81 |
| Python multiprocessing | 320 | 23 | 69 |
| Headless Chromium | 455 | 45 | 134 |
| asyncio: subprocesses, an outbound connection | 306 | 23 | 97 |
| Node threads and children, under requests | 317 | 20 | 80 |
| `npm install` | 411 | 20 | 79 |
| cargo | 484 | 29 | 82 |
| nginx under requests, ssh-agent | 312 | 26 | 78 |

The builds and random programs ran on that machine too, at [nearby commits](manual.md#runs-that-the-manual-no-longer-names).

| Test | Cuts | Restores | Outcome |
|---|---|---|---|
| A `make -j4` build, again and again in four actors on 8 cores | 10,000 | 1,000 | all 1,746 builds equal one without cuts |
| Random calls on files, locks, descriptors, sockets, mappings, signals, threads, fork and exec, under shortages; 101 programs | 7,956 | 2,020 | no difference from the model |
| Random changes to host files and directories that are held and watched, under shortages; 40 programs | 800 | 800 | no difference from the model |
| A random family of forks with shared memory, under reclaim and without shortages; 24 programs | not counted | 480 | no difference from the model |

*Under shortages*, every restore is at the memory limit, with a random mix of no blocks, no inodes, no descriptors and changed rights. `e2fsck` checks every restore of the random calls.
In another run of 150 of those programs, one restore took 287 KiB more memory than the actor had, where the test allows 256.

## Moved from the manual

The last run had the 293 tests from `test/zdtm` in CRIU 4.2 (its commit 2cf8f13) that need no privilege. **290 passed**, and none was restored wrongly. Each is cut twice, loses its host, and is restored on another.
`aio00` and `aio01` need native AIO, and no order of forks rebuilds the sessions of `session02`. The random family of `session03` may be refused likewise, and `poll` differs if its failover takes over 5 s.

Before every second death the suite takes all their disk, inodes and memory, lowers their limits on descriptors, and changes the modes, owners and names of their files.
A pause can delay Vim's screen until the next key, by [a bug of Vim's](fidelity-suites-rerun.md#vim-stalls-by-itself).

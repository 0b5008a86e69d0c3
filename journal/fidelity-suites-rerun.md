# The fidelity suites after the fixes

## The last runs

Run by one of the developers, on a machine of 32 cores with a load of about 50 to 200 from other work. No run showed a wrong result. The engine has not changed since 0ece30b.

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

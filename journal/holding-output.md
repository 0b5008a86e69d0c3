# A command's output waits for a cut

**Problem.** A test runner never prints the same twice. So after a failover [its reader's cursor](command-output.md) matched nothing, and E2B's `commands.run("npm test")` failed with `data_loss`. Harnesses take that for a dead sandbox.

| Option | Verdict |
|---|---|
| Hide the gap, and go on after the reader's offset | Splices two runs. Never. |
| Wait for a commit, as with durable connections | Reasoned only. On S3 that is a billed commit for each line, and an outage of the store silences every command. |
| Show output once the follower or the store has a cut with it | Built, in `command/hold.go` |

The command never waits: it may run 4 MiB ahead of its reader, and a hold ends at 2 MiB.

| Choice | Why |
|---|---|
| Each cut notes where each log ends | A reader gets exactly what a cut holds. Counting moments would have made the output of a hot actor wait for two cuts, and old output for a new one. |
| Once the command has ended, the rest passes at once | No reader comes back for more, so `exec echo` waits for no cut. If the exit code waits for a commit, as with E2B, the last output waits for that same cut. |
| A cut is asked for after 0.1 s, and once a second | A command that prints all the time costs about what the old cadence did. |
| An answer to input is cut at once, or else not held | A dialogue must not wait for a routine cut. |
| Terminals are not held | Their readers outlive a gap, and wait for each echo. |
| After 10 s nothing is held until a cut gets through | An outage delays output once. |
| `exec` gives the arguments again in a field of its own | A silent command may be younger than the restored cut. A worker of version 6 ignores that field. With the old one it would have run the command again after a rollback too. |

## Results

E2B's npm package ran `npm test`, 60 cases with random names, and the host was killed at a random instant. The result was compared with a copy that the command had written to a file.

| Build | Store | Returned whole | Longest silence, s |
|---|---|---|---|
| No holds, 061663a1 | Own | 1 of 6 | |
| Holds | Own | 21 of 21 | 6.0 to 6.1 |
| With the watch below | S3 | 15 of 15 | 3.0 to 5.2 |
| The same, writing 50 MiB a second, on three cores with two other such sandboxes | S3 | 10 of 10 | 6.3 to 10.6 |

E2B's Python package was not run. In `BenchmarkHolds`, `echo` took 6.8 to 10.7 ms with holds and 7.9 to 8.4 without, and 1 GiB of output passed at 161 to 183 MB/s against 100 to 143, on cores too busy to call that a gain.

**The silence was the controller's.** It was 6.0 s every time: 2 s until its transport pinged the dead worker, and 4 s for the answer. Shorter pings would end streams at workers that are only slow.
So a controller asks each worker with calls under way for a sign of life every 0.4 s, and hangs up only if that is silent and the leader has one of those actors elsewhere.

**Second reading, by a model.** Output that was held when its actor exited or was removed was never shown. Both now lift the holds.

**Left open.** A death while the last output is on its way to a slow reader still gives a gap. So does one after more than 2 MiB between two cuts.

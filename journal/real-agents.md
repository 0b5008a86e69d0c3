# What real agents write

**Problem.** The benchmark's loads, 5 MiB a second for a typical actor and 300 for a hot one, were our own guess.

**Method.** Claude Code, Codex and Gemini CLI, from npm, each took one turn against a mock model, with telemetry off. Each reply streamed for 8 s and then called the shell.
The actor had three cores of a busy machine and `--interval 1s`, which gave a cut every 0.85 s. A throwaway build logged each cut's written pages and blocks. So the sums count a page once for each cut that it is in. Each ran once.

| Step | Seconds | Memory, MiB in all | In the largest cut | Files, MiB in all | In the largest cut |
|---|---|---|---|---|---|
| The harness starts: Claude Code, Codex; Gemini CLI | Up to 1; 5 | 30; 421 | 30; 96 | 1 to 10 | 7 |
| `npm ci` of 430 packages, from a cache | 8 to 11 | 660 to 950 | 124 to 145 | 139 to 146 | 34 to 47 |
| `tsc` on 40 files | 5 to 7 | 450 to 670 | 125 to 140 | 1 | Under 1 |
| Jest, ten files on two workers | 5 to 6 | 660 to 750 | 166 to 184 | 1 | Under 1 |
| A cold `go build` of a server | 26 to 29 | 3,100 | 232 to 255 | 184 to 194 | 19 to 28 |
| Chromium takes a screenshot | 3 to 4 | 96 to 287 | 95 to 158 | 1 to 4 | 3 |

While they read a reply, the three changed 1.4, 3.5 and 5.7 MiB of memory a second at the median, and next to no files. Their requests had 37 to 61 kB.

- **The typical load is about right** for an agent that reads a reply.
- **Every real tool is a burst**, of 60 to 120 MiB a second, for 3 to 11 s or the length of a build. Runs of over 10 MiB a second filled about half of these turns. Real replies are longer, so that share errs high.
- **A burst is mostly memory**, and much of that is of processes that end within seconds. Files were a seventh of an install, and a seventeenth of the build.
- **No step came near 300 MiB a second**, on three cores. A build on more would.
- **A request follows a burst at once**, when the actor is dearest to cut. [Holds](holding-sends.md) allow for that.

The benchmark has no mix with these figures yet.

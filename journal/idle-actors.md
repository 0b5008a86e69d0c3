# What counts as idle

**Problem.** Sandboxes usually sleep when no request has come for a while. An agent works for 40 minutes with no request, and spends much of
that waiting for a model. Put to sleep then, it loses its connection, and nothing ever wakes it.

| Signal | Verdict |
|---|---|
| No request through the gateway | Needed, not enough. |
| Little processor time | Needed, not enough: waiting for a model takes none. The allowance is 2% of a core, as runtimes tick and cuts run in the actor's threads. That figure is a judgement, not a measurement. |
| No packet sent, and no established connection to the outside | Added. A pooled connection keeps the actor awake until its server closes it, which errs on the safe side. |
| No timer pending | Only reasoned about. Every runtime has one. See [Jobs](#jobs). |

**The race.** A request can arrive between the worker's finding and the last cut. Closing the door first is simple, but with the store away it would
hold a healthy actor's requests for a minute. So the handover runs its rounds with the door open, closes it just before the last cut, and looks again; any
activity calls the suspension off.

**No new state.** An actor with an idle time wakes on a request however it was suspended. A separate state for "asleep" would have had to be
in the head as well, to survive the loss of the controllers, and gives users little.

## Jobs

Codex's tool ran `sleep 25` in an actor with `--idle-after 10s`, and the turn stood still until a user came. So a timer must count, but servers tick too: Python's `http.server` twice a second.

| Option | Verdict |
|---|---|
| A running command keeps it awake | Only reasoned about. A server or shell that is a command would never sleep, and a job under `nohup` would. |
| A flag on the command | Only reasoned about. The default stays wrong. |
| Wake at every timer | Only reasoned about. No server would sleep. |
| **Judge each process by what it waits for** | Built, in `engine/jobs`. `/proc` shows each thread's call, and stops nothing. |

After a stop the call's number is `restart_syscall`, and after a restore the kernel's timeout is too long, so the time left comes from the cut's own reading of sleepers.
A kernel that does not allow that keeps any job awake, and shows no `alarm`. Go's runtime has a timed futex while `go run` only waits for its server, so futexes do not count beside a `wait`.

Staying awake for `sleep 3600` would have cost an hour of a worker, where the release before slept and never woke. So a long wait is spent asleep. The time to wake is in the spec, like the end of a lifetime, and so outlives the index.
Clocks stand still in a suspension, so the woken job would have had the whole wait before it again; such an actor is restored with the clocks of a failover. `sh -c 'sleep 40; exit 7'` with `--idle-after 1s` ended in its second epoch, in a test of 44 s.

In a server, only a plain sleep counts, and beside other threads only one of over a second, since reloaders poll so often. We ran jobs in Go, Java, Perl, asyncio, tmux and under `timeout`, which all stayed awake.
PostgreSQL, Go and Java servers, tmux, vi, top and two REPLs slept. `npm run dev` slept only later, within 35 s; we take V8's start-up timers for the cause.

What cannot be told apart: a job on a server's event loop from its ticks, and `while sleep 1` as a placeholder from a job that polls. The first sleeps, and the second stays awake.

### Attempt to break it, by a model that had not written it

Of 14 jobs that wait 22 s under `--idle-after 3s`, 11 ended, also in bubblewrap and a process pool. Five servers and prompts slept.

A Python program that waited for a child, with a `threading.Timer` to end it, was put to sleep, since no futex counted beside a `wait`. Now only a runtime's own are left out: Go's, which use plain `FUTEX_WAIT`, and those of threads with their own names, as Java's are. A program's thread that has a name is still missed there.
The other two are by design: `setTimeout` in a process that also listens, and `read -t` on a pipe. They stop a job in the middle, so they have a row among the known issues.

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
The other two are by design: `setTimeout` in a process that also listens, and `read -t` on a pipe. They stopped a job until the next request.

## A server's timers

A listener with `setInterval(f, 5000)` makes the same calls whether `f` is a job's step or sweeps a cache. And the kernel sees only an event loop's earliest timer, so a tick of 100 ms hides all others.
No rule can therefore both let every server sleep and keep every timer punctually. One can make sure that each timer ends.

| Option | Verdict |
|---|---|
| Count a server's long timers as jobs | Only reasoned about. Node's HTTP server has one of 30 s for ever, and a hidden one is still lost. |
| Wake for the earliest timer | Only reasoned about. For most servers that is at once. |
| Wake at a fixed period | Only reasoned about. Hourly, with an idle time of 5 minutes, is 8% of a worker's place for ever. |
| Count output or changed files as work | Only reasoned about. `top` and PostgreSQL would never sleep. |
| **Wake after as long as the actor has been quiet** | Built. A timer is late by no more than the quiet time or the first nap, and the wakes grow with the logarithm of the time. |

A timer that is longer than the idle time has not been seen to tick, so it is kept punctually, for ten idle times after the last deed. A job that calls a model or any other service begins that anew with each packet. Ten is a judgement.
The quiet time is stored beside the time to wake. A move or a worker's restart forgets it, which only costs wakes.

In 5,000 drawn cases of `TestAServersJobGoesOnAndItsHousekeepingSeldomWakesIt`, no server was woken over 25 times in a year. With `--idle-after 1s`, waits of 25 s in asyncio beside a listener, in Node behind a tick, and in `read -t` each ended in their second epoch.
With 3 s, HTTP servers in Node and Java slept within 10 s, and were woken twice and once in 160 s; a shell was not. A listener's five silent waits of 8 s ended after about 2 minutes, as the fifth began too late to be punctual.

### Attempt to break it, by a model that had not written it

| Found | Fix |
|---|---|
| `stet suspend` of an actor that slept changed nothing, and its timer woke it 11 s later. | The record is marked as suspended by a user. |
| That mark was only in the index. After a wipe of the controllers, an old time to wake in the head ended a suspension. | A suspension takes that time out of the head. Its timers then stand still from the last cut, as in any suspension. |
| An actor that expired in its sleep, with `--suspend-at-expiry`, stayed due for ever: four reads of its head and four writes to etcd a second. | It gets the same mark. |
| A timer in a named thread, as Java's are, never ended if its process waited for a child and was no server. | It counts as a server's timer. |

**Held:** with `--idle-after 1s`, and two deaths of the leader, servers in Node, Go and Java were woken for about 7 s at a time, at intervals that doubled to 5 or 6 minutes within the run. Uvicorn, which began later, did the same. A job of 40 s ended after 40 s in Node, 63 in uvicorn, 68 in Go and 71 in Java, all within the manual's bound.

**The proof holds:** two programs that make the same calls cannot be treated differently. Its table had bounded a timer's lateness by its length, which is true only of one that is set at a deed. By arithmetic, a server that sends a packet at each wake never backs off, and with an idle time of 5 minutes is awake for a third of the time.

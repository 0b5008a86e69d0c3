# A fence failed waits that have a timeout

**Problem.** The freezer wakes every thread. `epoll_wait`, `sigtimedwait`, `semtimedop` and calls on sockets with a timeout then fail with `EINTR`, and their timer is gone before anyone can look.
[An earlier attempt](inventory-A7-given-up-stop.md) read the waits at the deadline, which made the fence up to 125 ms late, and gave the watchdog alarms of its own.

**Fix.** It has three parts.

1. 250 ms before a deadline the watchdog takes a preview beside its loop: when each timed sleep began, and each sleeper's count of switches. A healthy lease never gets that near its end, so this costs nothing otherwise.
2. After the freeze it restarts each wait with a tag, through the same `keepDeadline` as a pause. The counts tell whether it is still the previewed wait. One that began later is dated from the freeze: never early, and late by 250 ms at most.
3. A thaw implies a worker. The fence tells it (`OnThaw`), and it [reads the tags](restart-forgets-alarms.md) and sets the alarms.

Reading the code showed a second bug of the kind. A restored `poll` or `nanosleep` runs with its whole timeout and a tag. A freeze sent it through `restart_syscall`, which drops the tag, so that it ended late. The mending now keeps such tags.

| Option | Verdict |
|---|---|
| Read the kernel's timers through BTF, as a pause does | Exact, but each watchdog would load the kernel's types. `/proc` errs late by the stolen time only. Only reasoned about. |
| Let the engine watch `cgroup.events` for the thaw | A cgroup with a thread in state D never reports `frozen`, so it reports no thaw either. That is likely when the worker hangs. Only reasoned about. |
| inotify on `cgroup.freeze` | A user has 128 instances, and the fence knows anyway. |
| Restart a wait that no preview saw | It could be late by its whole length, where `EINTR` has the program repeat it rightly. |

**What cannot be fixed.** If the watchdog does not run at all in the last 250 ms, as when the machine stands still, it must either let the actor run on past its lease or freeze it unseen. It freezes. An untagged wait then fails as after `SIGSTOP`.

**Test.** `TestAFenceFailsNoWaitAndRestartsNoTimeout` holds six kinds of wait and an event loop, new and restored, through a real watchdog's freeze. It replaces the known test, which had no worker and so nobody to ring an alarm.
It fails without the preview. On a local cluster the same program, with waits of 20 s, went through a worker's hang of 7 s and then its restart. All ended within 400 ms of their time.

**Attempt to break it, by a model that had not written the fix.** 360 threads in six kinds of wait, Java, Node, Go, a static program on musl, busybox and bash waited 22 s on a local cluster. One run had two hangs of the worker. The other had a resumption, a hang, and a kill of the hung worker.
No wait failed or was early, and nearly all were within 0.35 s. But in the first run `select` and bash's `read -t` were 2.65 s late, the time frozen. The kernel writes back what is left of those timeouts at the freeze, and counts on from the thaw. They do not fail, so the mending had passed over them.
It now gives `select`, `pselect` and `ppoll` a tag with an alarm, as a restore does. The test has those three too. Its freeze of 200 ms had been well within its slack, and is now longer than that, with waits of 8 s to leave the same room before their end.

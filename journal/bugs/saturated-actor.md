# Commands in a saturated actor

With 64 busy loops on half a core, each new process got one share in 65. `stet cp` of two bytes takes about 0.2 s in a quiet actor.

| Change | That copy, best of three, on a busy host |
|---|---|
| Init, and with it a command until its `exec`, at nice -20; file calls keep that | 5.3 s. We had guessed that `cp` is a file call, but it runs `sh` and `tar` |
| Any command keeps it for a second, if the actor is saturated | 0.5 s |

Nice values count only within the actor's cgroup, so neighbours lose nothing. A cgroup for each command would be fair for good, but we only reasoned about it: in version 2 it changes
`/proc/self/cgroup`, every listing of the actor's processes, and what a cut must save.

No program can lower its own nice value, so any that is negative is a head start. A restore and a restarted worker end them all, and need no record.
A quiet actor's commands get none, so that `nice` and `ps` show nothing odd there.

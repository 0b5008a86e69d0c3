# Who is killed for memory, and what that means

## A command's pool got the agent killed

**How it showed.** An agent held 200 of its 512 MiB, and a command started twelve processes of 40 MiB. The kernel picks the largest, so the session ended.

**Fix.** A command starts with an `oom_score_adj` of 1000, which its descendants inherit and a checkpoint already saved. Any lower value leaves a size of agent that goes first.
A cgroup for commands would need a share of the limit, and restores that put processes into two groups. That was not built.

**Cost.** If the agent itself outgrows the limit, its commands die before it does. What the agent starts by itself is no command, and competes by size as before. A twin has 1000 too, so it no longer always goes before a command.
Where the worker has `CAP_SYS_RESOURCE`, a command cannot lower the value again (read in the kernel, not tried). Commands that the release before started keep theirs.

**Saying so.** Each kill gives a `memory` event. The names come from the kernel's log, by the group's path; it logs ten in 5 s, and otherwise the event has only the count.
An exit used to be "after running out of memory" if anything had ever been killed. Now it is so only for a failure within 10 s of a kill.

## A kill by the host was committed as an exit

`oom_kill` counts kills of every cause, and the exit was committed for good. This was found by reading.

| To tell the causes apart | Why not |
|---|---|
| The kernel's log | Its line with the cause is limited in rate, and it needs a capability |
| The group's use at the time | It is gone by the look, and a cache of files keeps a sound actor at its limit |
| `memory.failcnt` of version 1 | It rises whenever that cache is trimmed. It is only the fallback |
| **The group's own shortages** | Chosen: `oom` in version 2, and in version 1 the group's notices less its parent's |

A kill with no such shortage in the last 10 s is the host's, or that of a limit further up. It ends the instance, whichever process it hit: a parent whose child is killed may well exit by itself.
The check comes each second, before each commit and before an exit, so no generation holds the damage. The actor goes on from its last, with a loss like any other. The worker's log has the cause.

[The log overrules that count](a-hosts-kill-beside-the-actors-own.md) where it knows better.

**Tests.** `TestCommandsAreKilledForMemoryBeforeTheProgram` runs on a cluster. A real shortage can hang the machine, so `TestAKillIsTheGroupsOwnOnlyAfterItHasRunOut` and `TestAKillByTheHostIsNoExit` use stand-ins.
I also ran the watch in an emulated guest of 600 MiB: on Linux 6.12 with version 2, and on 6.1 with version 1, which Debian's 6.12 lacks. On both it judged and named the victim rightly for the group's limit, its parent's and the machine's memory. No whole worker was run there.

## Attempt to break it, by a model that had not written the fix

**A cost that the fix has** (by reading). The host's OOM killer weighs `oom_score_adj` too, so it now takes every actor's commands, however small, before the largest program. Each such kill ends an instance.
A host's shortage can thus cost several actors their unsaved work, where it used to end one for good. No score applies within a group alone.

**Held.** About 50 kills at four actors' own limits, under cgroup v1, went through checkpoints every 0.3 s, a stopped worker, three restarts of it, nine moves and a suspension. None was taken for the host's.

## No score serves both shortages

The kernel ranks a process by its size plus `oom_score_adj` thousandths of the memory that has run out: the group's limit L, or the host's M.
For a small command to go before a program of size P in the group, its score must be higher by 1000 P/L. On the host that same difference is worth P M/L. With a program at half of 4 GiB on a host of 128, that is 64 GiB, which no actor has.
The score belongs to the process and not to a group, so this holds for any values, and for any arrangement of cgroups.

So the scores change as a shortage nears. While the host has under 4% available, `Tree.Spare` gives every process that has 1000 the score 1, which weighs next to nothing and still marks a command's descendants. Cuts save 1000 all the same.
An actor within an eighth of its own limit keeps 1000, since a kill there ends a session for good. The worker looks at the host before 8 GiB a second could have used the margin up.

**Left.** A worker that dies in a shortage leaves the running commands at 1. A program that has set 1 itself has 1000 after a shortage. `TestAHostsShortageTakesLargeProgramsFirst` fails without `Spare`.

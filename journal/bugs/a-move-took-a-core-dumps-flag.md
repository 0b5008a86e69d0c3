# A move took a core dump's flag, or killed the dump

**Known as** a tester's lead: one of about 600 dumps lacked `WCOREDUMP`.

**A wrong guess** was a race between a stop's interrupt and the start of a dump. Without restores, none of about 17,000 dumps went wrong, also with cuts that were called off under a quota on a loaded host. With a move every 0.4 s, 61 of 1,031 did. There were two causes.

| After | Dumps without the flag |
|---|---|
| Nothing | 61 of 1,031 |
| A stop is put off by a zombie that is new since its first look | 2 of 1,049 |
| The same for any that is under 100 ms old | 6 of 3,826, all with threads and status 9 |
| And siblings are untied before a thaw | 0 of 3,531 |

**The zombie.** A stop waits for a dump's end, and so tends to catch the zombie before its parent does. No restore can give a zombie the flag, short of a real dump through the host's `core_pattern`. So such a stop is tried again, until the zombie is 100 ms old, and for a second at most.
A zombie that its parent leaves for longer still loses the flag, as the manual says.

**The thaw.** Restored threads die with their tracer, and are let go one by one. If the first crashed at once, its sibling could no longer be detached, and the tracer's end sent the process `SIGKILL` in the middle of its dump.
Threads with siblings now lose that option before any runs. That costs three more requests for each.

**Tests.** `TestAStopGivesAParentTimeToReapACoreDump` and `TestACoreDumpThatBeginsDuringAThawIsNotKilled`. The second first used an `exec`, and passed without the fix: a sibling that is exiting already takes no signal.

## Attempt to break it

All of 2,060 dumps by one to three threads had their flag, through 26 moves and 313 generations. 861 of them were under `strace -f`.

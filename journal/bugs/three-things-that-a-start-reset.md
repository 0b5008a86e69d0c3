# Three things that each start reset

**Found by** a model as tester, from other projects' bug reports.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| On an image, `/dev/shm` had mode 1777 again after a move | Every start set it | Only the start that makes it does | `TestAnImagesShmKeepsItsMode` |
| A move lifted what `prlimit --pid 1` had set for later commands | Init is made anew | A cut saves those of its limits that are not the worker's | `TestCommandsInheritTheLimitsOfInitAfterAMove` |
| The fork of an actor that had changed `/etc/hosts` could not resolve its own name | Only the file that Stet writes had it | The worker's name server answers it, to that actor alone | `TestOnlyAnActorResolvesItsOwnName` |

**Cost.** A pause reads one more file of `/proc`. The first try used `prlimit`, which takes `CAP_SYS_RESOURCE` for another user's process.

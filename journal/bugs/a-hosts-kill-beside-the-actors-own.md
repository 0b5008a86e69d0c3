# A host's kill for memory counts as the actor's own

**Found** by a model that read the journal. A real shortage can hang the machine, so it was shown only with files in place of the kernel's.

**How it showed.** For 10 s after an actor had met its own limit, any kill counted as its own. So did each kill while no worker ran. The damage, or the exit, was then committed, where the manual promises a rollback.

**Cause.** The group's counts do not say which shortage a kill belongs to.

**Fix.** The kernel's log overrules them. It had been ruled out because the line with the victim's group is limited in rate. But `__oom_kill_process` writes a second line for every kill, and that begins with "Out of memory" only for the machine's shortage.
A kill is foreign if its first line names another shortage, or if such a second line stands alone within one look of the kill. A new worker reads the log from its start if the group has had a kill.

**Cost.** One read a second for each actor. In a host's shortage with over ten kills in 5 s, an actor's own kill in the same second is taken for the host's, and it is rolled back with a reported loss.

**Left.** The counts decide alone where the worker cannot read `/dev/kmsg`, and for a kill beyond those ten while no worker runs or for a limit further up.

**Tests.** `TestTheLogTellsAHostsKillJustAfterTheGroupsOwnShortage` puts a look into each gap between the two lines and the count. `TestTheLogTellsAHostsKillFromBeforeTheWatch`.

## A needless rollback that this brought

**Found by** a model that read the fix, and shown with the same files. Each instance of an actor on one worker has a group of the same name. So a new worker found the host's kill of an *earlier* instance in the log, and ended the present one if that had ever lost a process to its own limit.
It now heeds only as many of the last victims as the group has had kills. `TestTheHostsKillInAnEarlierGroupOfThatNameIsNotThisOnes` fails without that. Own kills that the log has left out can still let the earlier one count.

A wrong guess: a line that another processor's message has split might have read as a foreign kill. It does not, and the first test now has that case.

# A restart left the hidden drafts of a copy

**Found by** a model as tester, who killed `stet cp` midway and restarted the actor. Half-copied files stayed in hidden directories for good. Uploads and renames across mounts did the same.

**Cause.** Each removes its drafts when it gets a signal, and a restart or an exit sends none.

**Fix.** A command's log now holds the command that removes its drafts, with its user and directory. A restart runs those of the commands that it has cut short or that were killed, just after it has started the program.

**Not chosen.** Hanging them up before the stop: a suspended or exited actor has no processes, and a restart that fails must change nothing.

**Cost.** Such a restart waits for that, for 5 s at most. The program can see the drafts for a moment. A command that an older worker has started has no such entry.

**Test.** `TestARestartRemovesTheDraftsOfWhatItCutsShort`, for an actor that runs, is suspended or has exited.

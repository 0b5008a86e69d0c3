# A reader that was attached woke an actor that a user had just suspended

**Found by** an independent tester of the clients.

**How it showed.** An actor had `--idle-after`, and somebody followed one of its commands. `suspend` succeeded, and the actor ran again at once.

**Cause.** The reader's stream looked for the actor again, and the leader wakes such an actor for every call.

**Fix.** The actor's record says whether a user has asked for the suspension. If so, a stream that goes on, or the repetition of one that was attached, waits as for any other actor. A new call still wakes it.

**Not chosen.** Letting no attached reader wake an actor. One that fell asleep while its reader's connection was broken would never go on.

**Cost.** One field in the index, which 3e6ac60 ignores. An `exec` of 3e6ac60 does not number its requests, so it still wakes the actor, and so does any reader under a leader of that release.

**Test.** `TestAnAttachedReaderDoesNotUndoASuspension` fails without the fix.

**Attempt to break it,** by an independent tester. It held for this release's clients. `exec`, `command wait`, `command logs` and Python's `run` and `wait` left the actor suspended, also through a restart of each controller, and ended rightly after a new call. So did a download, with no restart.
`command wait` and `command logs` of 3e6ac60 woke the actor when they had to connect again. The test's sleep is a time in which nothing may happen, so a slow machine cannot fail it. It passed 5 times.

**Since 235eed42 is the oldest release that is served,** the limits above and those of [sdk-8](sdk-8-output-that-never-arrived.md) are gone: its clients and nodes have the fields. Their row was removed from the known issues, with no change to the code.

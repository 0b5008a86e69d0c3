# sdk-7: a signal for `exec` was lost in a move

**Found by** an independent tester of the clients.

**How it showed.** 11 of 40 signals that were spread over a move never reached their commands.

**Cause.** The client sent a signal once, on a stream whose worker no longer had the actor. Nothing acknowledged it.

**Fix.** It goes by `SignalCommand`, with a request id and the command's `started`, and is repeated until it has arrived. Only a command on a throwaway copy of the files, which never moves, still gets it by the stream.

**Cost.** One more call for each signal. `stet exec` still gives up two seconds after its signal, and says that the command may be running.

**Test.** `TestASignalReachesACommandThatHasJustMoved` fails without the fix.

**Attempt to break it,** by an independent tester. The first case still failed on a loaded machine, and the fix had brought three new faults: see [sdk-7b](sdk-7b-signals-beside-the-stream.md). Signals arrived in all eight mixes of client, controllers and worker with 3e6ac60.

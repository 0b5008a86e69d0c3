# `exec` succeeded without its output

**How it showed.** `TestEachClientsTransfersAreExactOrFail` failed in 1 of 20 runs, at a load of 130. As a controller was killed, the Go client's `cat` of 254,092 bytes gave none, and exit code 0.

**Cause.** The worker had sent the stream's first message and the output, and the controller died with them. So the caller had no cursor, and its repetition began at the output that nobody had been sent. 3e6ac60 does the same.
A controller's second run of a download, on an exited actor's files, had no cursor either.

**Fix.** A call that starts an ephemeral command reads from the beginning. For any other, the command's notes keep the last request that came without a cursor, and where that began. Its repetition begins there too, also on another worker.
The clients of 3e6ac60 send that request id already, so only the workers need to be new.

**Cost.** About 50 bytes in the notes of a named session, which older readers ignore.

**Test.** `TestAnExecThatIsRepeatedWithoutACursorGetsTheSameOutput` failed before for a command without a name, one with a name and an attachment, each at once and after a move.

## What someone who did not write it found

**Broke: a caller without a request id.** A controller also repeats the start by itself, if the worker's connection breaks before the first message. An attachment that had no `request_id` then got none of 512 KiB, and the exit code.
The controller's attempts now share a header, which stands in for the id only as to where the output begins. A made-up id would have refused a start that names an ended background command, which 3e6ac60 attaches to.
Older workers ignore the header. `TestAnExecThatItsControllerRepeatsGetsAllTheOutput` failed each time before.

**Held, by reading.** `Logs`, `Events`, `RunCommand`, `AttachCommand` and `WaitCommand` begin at the start if they have no cursor, so a lost message costs nothing. The file calls and the Python and TypeScript packages use only those, or an ephemeral start.
A command remembers only its last such request. So if another caller attaches between two attempts, the first goes on after what that one had, as after any takeover.

**A third reader found no fault in the header.** It is set before the first send, is new for each call, yields to a request id, and is never taken from the caller. It reaches only `Unsent`, so it starts and refuses nothing. The test passed 20 times.

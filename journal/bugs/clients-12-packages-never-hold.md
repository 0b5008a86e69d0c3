# clients-12: a controller's restart killed a command that a package read slowly

**Found by** an independent tester of the clients.

**How it showed.** A handler took 20 KB a second of 40 MB while the controllers restarted. The client was still reading its socket's buffer a minute later, and the command was hung up half done.

**Cause.** [The fix for slow readers](streams-7-slow-reader.md) needs the client to hold the command, since the controller's hold ends with it. Only the Go client did.

**Fix.** Both packages call `HoldCommand` for a command of their own, once its handlers have taken a second in all.

**Cost.** One more connection for such a caller, and in Python a thread for each wait whose handlers are called.

**Tests.** "A slow handler has its command held", for each package in `TestPackagesAndTheirManuals`. The tester's script passes.
At first only a timeout of the whole run was seen without the fix. Each was later run by itself, with the hold taken out of its package. Python's failed its assertion after 60 s.
TypeScript's timed out after 120 s and then kept its process from ending, so its message was never shown. It now fails after 60 s with "the command was not held". With the fix each passes in under 2 s.

**Attempt to break it,** by an independent tester. The case passes. By reading, an iteration over a background command's handle is not held, which costs output but never the command. That was not run.

**Another attempt,** by a second independent tester. That iteration did lose output, and so did a handler: see [an owner that is cut off](an-owner-that-is-cut-off.md).

The change to TypeScript's test was read by a later independent tester. Its assertions are the same, and its timer does nothing once the command is held.

# A Unix `connect` with a timeout ends with the wrong error after a checkpoint

Suspected by an independent tester of the core, and shown by the fix's author.

**Cause.** A stop that ends a `connect` whose time is up gave TCP's `EINPROGRESS`. A Unix socket gives `EAGAIN`, and is not connecting afterwards.

**Fix.** The stop asks for the socket's family.

**Test.** `TestAUnixConnectTimesOutAsItWouldHave` fails without it.

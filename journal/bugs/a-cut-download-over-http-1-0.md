# A download over HTTP/1.0 that broke off ended in good order

**Found by** an independent tester of the clients.

**How it showed.** `curl --http1.0` exited 0 with 3 MB of a file of 100 MB, whose actor was removed meanwhile.

**Cause.** Such a reply has neither a length nor chunks. Go's server ends one that is aborted with TLS's `close_notify`, which is also its proper end.

**Fix.** The controller resets the connection, as the gateway does. For the length of the transfer the socket is also set to do so if the process dies.

**Test.** `TestADownloadOverHTTP10IsWholeOrFails` fails without the fix.

**Attempt to break it,** by an independent tester. Slow and compressed downloads, one through a move, a refusal and an upload were right, and a controller that was killed gave a reset.
But when the controller got SIGTERM, curl exited 0 with a part of the file in 3 of 10 downloads. The server's `Close` had sent `close_notify` before the handler could reset the connection.
The controller now resets those connections first, and 18 of 18 downloads failed as they should. `TestADownloadOverHTTP10FailsWhenItsControllerIsStopped` passed 20 times. Without the change it failed in only some runs, as the order is a race.

**A second attempt,** by another independent tester. The first case still gave a reset, and the test of a stopped controller passed seven times.

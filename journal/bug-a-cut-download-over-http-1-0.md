# A download over HTTP/1.0 that broke off ended in good order

**Found by** an independent tester of the clients.

**How it showed.** `curl --http1.0` exited 0 with 3 MB of a file of 100 MB, whose actor was removed meanwhile.

**Cause.** Such a reply has neither a length nor chunks. Go's server ends one that is aborted with TLS's `close_notify`, which is also its proper end.

**Fix.** The controller resets the connection, as the gateway does. For the length of the transfer the socket is also set to do so if the process dies.

**Limit.** By reading, a controller that is told to stop closes its connections in good order, and that can come before the reset. It was not seen.

**Test.** `TestADownloadOverHTTP10IsWholeOrFails` fails without the fix.

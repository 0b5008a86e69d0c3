# A cut download from E2B's service ended in good order

Found by a model as tester. A client of HTTP/1.0 fetched a signed URL through a gateway while the controllers restarted, and curl exited 0 with 2.4 MB of 60.

Only the connection's end ends such a reply. [The earlier fix](a-cut-download-over-http-1-0.md) guarded one handler, and neither E2B's download nor the gateway's way to it had it. That guard now lies around all of a controller's handlers, and around the gateway's calls to them.

`TestAControllersReplyThatBreaksOffResetsAClientOfHTTP10` fails without the fix.

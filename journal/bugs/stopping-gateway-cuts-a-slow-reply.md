# A stopping gateway cut off the end of a reply in HTTP/2

**Found by** a tester of 13a1cdef.

**How it showed.** A client on 1 Mbit/s was downloading 768 KiB when the gateway got SIGTERM. It lost the last 64 to 95 KB, and got an error.

**Cause.** Go's server closes a connection a second after its last frame is in the kernel. The closed socket answered the client's next window update with a reset, and dropped what it had yet to send.

**Fix.** A stopping gateway shuts down only its sending side of such a connection, reads on, and closes once the client has acknowledged everything or `stop-timeout` is up. It does not wait for 128 bytes or fewer, which hold the server's goodbye: an idle client that has vanished would hold up every stop.

**Cost.** A client that has stopped reading, or vanished, with a reply's end outstanding keeps the gateway until `stop-timeout`, as one in mid-reply did before.

**Test.** `TestAStoppingGatewayDeliversTheEndOfAReplyInHTTP2`.

# The end of a reply of HTTP/2 was held for 31 s, and then reset

**Found by** a model as tester, as a regression of the rule that an actor which answers first gets the whole upload. In a two-way stream the server ended first, and the client waited for that.

**Cause.** Go's server ends a reply only when its handler returns, and then refuses the rest of the request. So the gateway could either hold the end or drop the upload.

**Fix.** It follows the frames that the server writes, and adds the one that ends the reply, with any trailer. The upload goes on. That comes after 1 s without a byte if the request has no length and the actor speaks HTTP/2, and otherwise after 30 s, since some clients stop sending at a reply's end.

**Test.** `TestAReplyOfHTTP2EndsWhileItsUploadGoesOn`, with and without TLS and a trailer.

**Cost.** The stream's ID is read by reflection. If a later Go hides it, the end is held as before, and that test fails. Under TLS the gateway uses the server of `x/net`, as `net/http`'s copy cannot be wrapped.

**Set aside.** Ending the stream in good order after a second would drop, without an error, the upload of a client that only pauses.

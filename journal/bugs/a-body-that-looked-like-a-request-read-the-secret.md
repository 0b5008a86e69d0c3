# An actor read its secret through a body that looked like a request

**Found by** a tester of the rebuilt proxy. 13a1cdef has it too.

**How it showed.** An actor sent a GET whose body was the head of a POST. Python's own server reads no body for a GET, so it took that for the next request. The head which really followed, with the secret, became the POST's body, and the actor fetched it back.

**Cause.** The proxy refuses heads whose framing is in doubt, but a server can also ignore a framing that is clear.

**Fix.** A body with `HTTP/` before a line's end is the last on its connection. Its reply says `Connection: close`, and a request that still follows gets 421.

**Rejected.** Refusing bodies for GET: search engines use them, and a handler of POST can ignore one as well. A connection for each request that has a body: that is a handshake for every call to a model.

**Cost.** One search through each body, and a new connection after such a body. JSON on one line never matches.

**Tests.** `TestNoSecretFollowsABodyThatLooksLikeARequest` and `TestALookalikeIsFoundInPiecesOfAnySize`.

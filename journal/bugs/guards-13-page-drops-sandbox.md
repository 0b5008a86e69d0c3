# guards-13: a page could drop the gateway's sandbox

**How it showed.** A reply with `Connection: Content-Security-Policy` arrived with no policy, at the origin that all tenants share.

**Cause.** The policy was added before the proxy removed the headers that `Connection` names. `Referrer-Policy` could be dropped in the same way.

**Fix.** Replies are confined in `ModifyResponse`, after that removal. It costs nothing.

**Test.** `TestAnActorCannotRemoveOrForgeTheGatewaysHeaders` in `internal/control/gateway`, which also tries `Trailer`, fails on 3e6ac60. The case `page-drops-its-sandbox` passes.

**Attempt to break it.** A second look reran the case, and read the paths of interim replies, 101s and trailers, also those that the gateway writes itself. It found nothing.

# A gateway lent its certificate to E2B's calls

**Symptom.** With no token at all, a request to a gateway's `api.` host name got the secret of any tenant's published port, given the actor's name. Every other call that a gateway may make was open by the same way, among them the list of all routes.
It took a gateway with a domain, which a local cluster has. No release had it. A model that had not written the translation found it by reading, and showed it on a local cluster.

**Cause.** The gateway passed E2B's calls to a controller on its own connection, with its own certificate. Only the prefix `/e2b` on the path kept a caller from the gateway's rights, and that failed in two ways.

- The request target `x:https://controllers/stet.v1.ControlService/Locate` has no path. Go keeps its rest in `URL.Opaque`, which `ProxyRequest.SetURL` leaves alone, and which the client then sends in place of the path.
- The call with which a gateway has a port published lies under that prefix too. So whoever knew a sandbox's ID got its URL secret, and with that plain TCP to its ports.

**Fix.** Users' calls go on connections that show no certificate, so no path can reach the gateway's rights. The opaque part is dropped too. Refusing those two requests alone would have left the next such spelling open.
The other three reverse proxies were read. Two are reached only by a path that has matched, and the third speaks to an actor with no credentials.

**Test.** `TestProtocol/together/lent` in `sdk/e2b`, seen to fail for both.

## Check by a model that had not written the fix

It read all four reverse proxies and each use of a gateway's certificate, and sent 3,850 requests to a local cluster: to both of E2B's host names, the gateway's own, the leader, another controller, and `/nodes/` of each role.
They spelt three forbidden calls in eleven ways, with no credentials, a stranger's token, or a monitor's or an admin's certificate. They came in HTTP/1.1, also with `CONNECT`, an offer of WebSocket or h2c, or the controllers' own headers, and in HTTP/2.
None reached a forbidden call, while a gateway's certificate opened its two. 130 in HTTP/2 got no status: most have a target that it forbids, and curl 7.88 also lost 42 of 150 plain refusals that came before their request's end.

One fault showed. A request with `Upgrade` could not be passed on over HTTP/2. So a gateway answered 502 and left a sound controller, and a controller said that its leader was silent. All three proxies to nodes now drop that offer.
`TestEveryControllerIgnoresAnOfferOfAnotherProtocol` and the test above were seen to fail without that.

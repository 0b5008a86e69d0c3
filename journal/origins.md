# A browser origin for each port

All URLs had one origin, so one tenant's page could read another's cookies and storage, and absolute paths broke.

**The label** is `PORT-ID-SECRET`, with the secret of the port's URL: at most 59 characters. It needs no new stored state, so existing actors have one.
A hash in its place would hide the ID, but a gateway could then not ask the leader about a name that it has yet to hear of.

**Cookies for the parent domain.** The gateway removes `Domain` from `Set-Cookie`, also in 103 replies, and drops cookies in trailers. A script can still write `document.cookie`.

| Option | Why not |
|---|---|
| Pass only the cookies that the gateway has seen set | It breaks honest scripts, and a sibling's script still reads the cookie. |
| Rename cookies to `__Host-` | Scripts that read their own cookies break, and the same hole stays. |
| Inject a script that wraps `document.cookie` | It changes bodies, and a fresh frame undoes it. |
| Require a public suffix (chosen) | It is the only boundary that browsers enforce. `localhost` is one. The compiled list ages, hence `domain-unlisted`. |

**Path URLs** get the policy `sandbox` without `allow-same-origin`, and lose the headers that act on a whole origin. `NEL` is the worst: it would have a browser report
other tenants' URLs, with their secrets, to the tenant who set it.

**404.** A gateway took silence from a controller for "no such actor". Its routes can be 6 s behind, until pings find a dead stream. Now only the leader, confirmed through
a quorum, denies a URL. Applying the route from the leader's answer would save those seconds, but it races with the stream and could revive a removed route for good.

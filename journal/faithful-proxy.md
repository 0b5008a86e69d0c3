# A proxy that changes nothing but the header

**Problem.** Testers found thirteen bugs under `--inject`. Three lost data or a secret: a dead instance's upload [overwrote its replacement's](bugs/a-dead-instances-upload-finished-under-a-rule.md), a last request [was lost behind exit code 0](bugs/a-last-request-was-lost-under-a-rule.md), and an outage [took the secret away](bugs/a-servers-outage-took-the-secret-away.md). [The others](bugs/a-rule-changed-requests-and-replies.md) changed requests and replies.
All but one had one cause. An `http.Server` ended the actor's connection, and a `ReverseProxy` with a pool made requests of its own, so nothing tied the two sides together.

| Option | Verdict |
|---|---|
| Mend each case in `ReverseProxy` | Not built. The transport repeats requests, answers pings and hides GOAWAY by design. Whether "all has reached the server" has no answer with a pool of connections and a goroutine for each stream |
| `http.ReadRequest` and `Request.Write` on one connection | Not built. They refuse or rewrite targets that servers take, and do nothing for HTTP/2 |
| **Copy the bytes, and parse only what finds the next head** | Chosen |

## How it works

Each connection of an actor has one to the server, joined as any tunnel is. Each direction has a filter.

- **HTTP/1.** The filter reads a head, sets the header, and copies the body. A head whose framing two parsers could read differently is refused, since the next request's secret would then land in a body. Replies are parsed only to order Stet's own answers, to see 101, and to drop `Alt-Svc`.
- **HTTP/2.** Frames pass as they come. Blocks of headers are decoded, and encoded again without a table. Windows, pings and GOAWAY are end to end, so the node holds nothing for a stalled stream. That removed the share of requests with its 503, the windows of 512 and 256 KiB, `Redial`, and both timers.
- **Ends.** `close_notify`, a bare FIN and a reset each pass as what they were.
- **The relay** still sees a loopback socket. `inject.Link` tells it what the real far socket has yet to send, when that has been acknowledged, and resets it.

## What needed care

- **A server of another protocol quotes what it does not understand.** The first design passed any reply that was not HTTP, which would have let Redis read the secret's line back. So a connection is HTTP or not from its first bytes, and once a secret has been sent, anything but HTTP resets it.
- **A refusal in HTTP/2 uses the actor's window without the server's knowledge.** That much is kept back from the actor's next update, and the credit for a refused upload is given back. A client whose window is exactly used up at that moment could still see an overrun. Keeping a reserve would have prevented that, but Node grants none before its first update.
- **Package `tls` gives `close_notify` 5 s,** and then leaves a deadline on the socket. Behind a slow reader that would have cut an upload's end.

**Test.** `TestARuleChangesNothingButItsHeader` runs 60 seeded dialogues in each protocol with and without the proxy, and compares all that both ends read, and how they end.

# An answer on another connection outlives its instance

**Found by** reading. It is open: `TestKnownAnAnswerOnAnotherConnectionOutlivesItsInstance`.

A verdict looks at one connection. If the dead instance has sent a request on one, and the server answers on another, the restored actor reads that answer. MCP's older transport over server-sent events works so.

**Attempt.** The egress node noted each address to which the dead instance had sent a byte that the restored cut lacks, and reset all the actor's other connections to that address. It must reset them even if nothing has arrived yet, as the answer may come later. That took eight lines, and the test passed.

But under TLS a subscription looks like a model's reply, so the rule also ends the other replies of an agent that asks its model in parallel. Actors read replies of 10 s without a break, on kept connections to one server, and their host was killed 12 times on a busy machine:

| Replies at once | Deaths in which one broke off: today | With the rule |
|---|---|---|
| 1 | 0 of 48 | 0 of 48 |
| 5 | 0 of 48 | 4 of 48 |

The rule was not kept. It gives a common kind of agent an error in the middle of a reply, which client libraries do not retry, for the sake of a rare kind. And it still covers no broker, second address or row that is read back.

| Also considered | Why it was not built |
|---|---|
| Apply the rule only if the undone request got a short, complete reply, as a `202` is | Session tickets and a CDN's headers blur the sizes under TLS, and there was no real traffic to choose a bound by. |
| Hold a request for a commit while the actor has a second connection to that server | It is exact for one address, but every pooled client would pay what durable connections cost. |

Durable connections hold every request back, and so cover all of these.

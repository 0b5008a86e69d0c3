# Replacing an egress node

**Problem.** A far end knows its connection by the egress node's address, so a node on another host cannot take it over. The old one can only choose when to end it, and under TLS it sees only sizes and times.
It reset each connection at the next request. In HTTP/1.1 the last reply is over by then. In HTTP/2 another stream's may not be.

**Now.** The ClientHello, which is not encrypted, says whether HTTP/2 was offered. If so the node holds the request, and resets the connection once nothing has arrived for a twentieth of `stop-timeout`, 15 s by default.

The catch is flow control. The client's window updates lie behind the held request, and TLS allows no record to overtake another. So a silence may be a stall that the hold has caused.

| Rule for telling the two apart | Result |
|---|---|
| Infer the window from the bytes between updates, as nghttp2 sends one at half | **Ended a reply.** Go updates every 4 KiB whatever its window, so one of 64 KiB looked wide |
| A silence is a stall if 32 KiB have come since the hold and the client has written more, unless it has made a further request since the last byte | Passed with two loops of Go's client. On a local cluster it **ended 8 replies** of Node's with three: one loop had finished before the others stalled, and asked again 200 ms later |
| **The same without that exception.** After a stall the request goes, and a later one gets another try | Of 24 connections of Node's, with one, two or three loops, 23 were ended without harm. One with three lasted to a `stop-timeout` of 30 s, and lost its replies there. One run |

That rule [ended replies whose reader was behind](bugs/retiring-egress-node-ends-replies-and-uploads.md), so the node now looks for the updates themselves.

My test first also required that the connection with the small window be ended while both loops ran. It never was, in five runs of twenty turns: every request began with more than a window of the other reply to come.
There is no safe instant on such a connection, so the test now ends one loop after four turns.

**What no rule can do.** A reply that is silent for 15 s while another request is held looks exactly like one that is over. And `stop-timeout` still ends what is left.

Set aside, by reasoning only: handing the sockets to a successor on the same host would end nothing, but fleets replace hosts. Ending the sending side towards the server has Go's and nginx's drop their streams.

A model that had not written it checked the argument, by reading. It holds for a node that cannot read the records. It shows that some length of silence must end a reply; 15 s is a choice, against how long the held request waits.

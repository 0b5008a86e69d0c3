# Durable replies are held at the worker, by counting cuts

**Problem.** After a failover an actor has forgotten requests that it answered. The checker counts such writes in every run with a death.
A client must be able to rely on an answer.

| Option | Verdict |
|---|---|
| The gateway buffers a whole HTTP reply, then asks for a checkpoint | Only reasoned about. It does nothing for streams, WebSocket or TCP, and needs a call from gateway to worker for each reply. |
| Hold the actor's packets in the kernel until the commit, as Remus does | Only reasoned about. It would cover outbound connections too, but each round trip of a handshake would cost a checkpoint. |
| The worker holds bytes in the tunnel until a later cut is committed | Built. It knows no protocol, and the worker is where cuts are known. |

**Which cut is later.** Each cut raises a counter while the actor is stopped. A read from the actor is stamped with the counter afterwards, and is
released once a higher value is committed. Comparing times was the first idea, but a restored generation has only a wall-clock time, and
clocks jump. With the counter, a reply that arrives during a cut's copying ahead still rides on that cut, and a header and its body share one.

**Reading ahead.** Bytes [wait in the worker's socket](carrying-connections.md), and two of an actor's sockets may grow to 16 MiB. Without that, each 32 KiB would cost a commit.

**The last cut.** After the cut of a move, or the commit of an exit, the instance never runs again, so everything read from it is saved.
Those replies may leave for a second after the instance has ended. Otherwise every move would fail the replies that were waiting.

First figures, on a shared 32-core machine at a load near 80 (`go test ./e2e -run '^$' -bench Replies`):

| | Plain | Durable |
|---|---|---|
| One client, p50 / p99 | 1.1 / 2.8 ms | 28 / 48 ms |
| 16 clients | 6.9 / 19 ms | 40 / 78 ms |
| One reply of 256 MB | 311 MB/s | 141 MB/s |

**Not solved.** A checkpoint for each reply fills the 256 kept generations in seconds, so such an actor has a shorter history.

## The actor's own socket

It speaks HTTP, since every language and curl can. It needed no engine work: a Unix connection whose peer the actor does not hold was already
restored as closed. I first hoped to let a caller tell from the reply whether its next step had already run. It cannot: a later cut can fall between the reply
and that step. The docs therefore promise only that the past is kept, and show the idempotency key.

# Save sockets by peeking, and restore them by replay

**Problem.** A cut every few seconds must read every socket's queues without the running actor noticing, even if the worker
dies halfway. CRIU's way suits a single dump: it blocks traffic with a firewall rule and holds each connection in repair mode.

**Decision.** Connections to the outside are reset or [relayed](carrying-connections.md), so both ends of every saved connection are ours, and nobody can see its
sequence numbers. A restore makes a new loopback connection on the same ports and writes the bytes again. Shutdowns, resets and
refusals are replayed with a stand-in for the missing peer. So a cut needs only each direction's unread bytes.

The machine was shared for all figures here, with a load of 50 to 430 on 32 cores.

## Reading TCP without holding it

While the tree is stopped, the bytes between a writer and its reader are fixed. The receive queue is a prefix of them and the
send queue a suffix, and `TCP_INFO` gives the overlap. A suffix that is read first meets any prefix that is read later.

Only a send queue needs repair mode, and only when it holds bytes that the peer lacks. If a packet arrives just then, the kernel
counts the whole queue as sent, and the actor waits for a retransmission. So the read waits until no timer is about to fire. Under
flooding traffic, 1,851 such reads caused no false send; 98 attempts for 400 cuts found no quiet moment and were retried.

The first version insisted on that quiet moment, and on counters that agreed. On a busy host `full_buffers` then never "came to rest". One false send
leaves `bytes_sent` short for ever, and with it the guess at which end connected; we take that to be the cause, but did not catch it in the act. Now the read goes ahead
after eight tries, and sequence numbers settle the guess when the counters disagree.

That read, and any peek at an offset, runs in a child that shares the worker's memory and descriptors. It puts the option back if the
worker is killed. The actor [sleeps meanwhile](shielding-errands.md).

## What Linux does not show

No system call reads a connection that is not yet accepted, or the send queue of a closed socket. Retrying was our first answer, and it
starved. With Python's `ThreadingHTTPServer` and four client processes in one actor:

| | Cuts that succeeded | Time for the eight |
|---|---|---|
| retry for 2 s | 5 of 8 | 10.0 s |
| stop the server up to 32 ms after its clients | 8 of 8 | under 0.8 s |

This does not help a server that shares a process with its clients, or one that is slow to accept. So after 200 ms a process that outlives
the worker turns a TCP queue over. It accepts and reads each connection, and has the same client socket connect from the same port and
write the bytes again. We had rejected this, because a failure loses bytes. It is now done only if every connection in the queue is the
actor's own and no filter is in the way. For a closed sender, we raise the reader's buffer and the kernel delivers the rest.

A Unix socket cannot connect twice, so one unaccepted byte blocked every cut. Such queues are now read from the kernel's memory. We had rejected that, because
a packet's pages can be found only from the kernel's randomised layout. But one page of our own gives it away: `pagemap` has its frame, a pipe that it is lent to has its
descriptor, and the direct map begins at one of a few multiples of 1 GiB. A walk without locks is safe if nothing can take a packet out, so it is used only for Unix
and UDP queues of a stopped actor, and for TCP bytes that have all arrived. It also shows the empty datagrams that a peek hides.
A descriptor that is only in such a message still blocks the cut: nothing but `recvmsg` turns a `struct file` into one.
A pipe's end is the exception, and Python's forkserver passes those: it is opened again through the other end, with the flags that the kernel shows.

Connections from outside never
starve a cut: they carry a mark, and are left out.

Semaphore undo values are not shown either, but the kernel refuses to take one past the range of a short. A `semop` that is sure to
roll back therefore answers "is it below n?", and bisection finds the value.

## Netlink answers and urgent bytes

Both were "passing" obstacles that did not pass: a program that was stopped inside `getaddrinfo` was never saved.

Programs check that a netlink message comes from port 0, and only the kernel can send one that does.

| Option | |
|---|---|
| Refuse netlink sockets | Only reasoned about: `getifaddrs` has no fallback, so Node's `os.networkInterfaces` throws. |
| Have the kernel echo the saved bytes in an error | Only reasoned about: a filter can cut the tail of a message, but not the error's header. |
| Report `ENOBUFS` | What a listener must expect anyway. A program that waits for an answer may give up at it, so it is the last resort. |
| **Ask again** | Built. An actor's network is the same on every host. A dump that is under way has its request in the kernel's memory, and that of any other follows from its messages. The restore reads on to the first unread message. |

An urgent byte hid a loss as well. Once a program has taken it, `poll` no longer shows it, but `SIOCINQ` and every peek still end at its place. So the bytes behind it were dropped
without a word. The place is now read from the kernel's memory, for sockets that have something to read.

One run in ten of the new test read a wrong byte, with the urgent one behind megabytes that were unsent. The header has 16 bits for the distance, so Linux announces a false place, and
we take it that a repeated packet let that stand; we did not trace it. A cut that opens a send queue can cause such a repeat, so that state is still refused.

A deleted socket's inode leaked because the restore binds a new one, and nothing listed the old. Accepted sockets hold their listener's too.

## Cost

`go test ./internal/engine/sockets -run '^$' -bench Pause` gives the whole pause of a small program, median in ms:

| Connections | First version | Now |
|---|---|---|
| none (a listener and a UDP socket) | 3.5 | 3.4 |
| 10 inside | 4.3 | 3.6 |
| 400 inside | 36 | 33 |
| 10 from outside | 5.4 | 4.3 |
| 800 from outside | 171 | 21 |
| 10 from outside, not yet accepted | 6.8 | 7.8 |
| six flooded connections, 13 processes | 18 | 27 |

The load was about 50 for the first column and up to 430 for the second, so only the large change means anything. Saving TCP sockets
on eight goroutines has yet to show a gain on a quiet machine. Half the work for a connection inside is reading its options.

The first version made each `sock_diag` lookup through a netlink library, whose goroutine handoffs cost more than the lookup, on a
thread locked to the namespace. Lookups are now plain calls, and the inherited mark spares most of them. The dump of the host-wide
TCP table is made only for a listener whose queue is not empty.

A restore made a listener for each connection, and each `bind` looked through all the earlier sockets on that port. It also stopped init several times for each.
Now connections to one address share a listener, and init accepts 250 in one stop. A failover with 9,000 sockets went from the 18 s that was reported to 0.5 to 0.9 s,
for TCP, Unix and UDP alike, at a load of about 20. Pauses grow with the count and no faster: 28 ms for 900 TCP sockets and 200 ms for 9,000.

## Only reasoned about

- **Skipping options that cannot have changed.** A cgroup's BPF program could count calls of `setsockopt`. Options are a tenth of the processor time of a cut with 22 sockets.
- **Holding loopback with a filter.** A dropped segment costs the actor 200 ms, and a dropped SYN a second.
- **Copying loopback traffic as it passes.** It costs every packet, and nobody reads the copies while the worker is down.
- **Restoring with `TCP_REPAIR`.** It needs windows, options and timestamps, none of which a program can see.

## Wrong guesses

- Inode numbers do not order sockets that were made on different processors. A restored accept queue came back shuffled from the next cut
  until its clients were made in one batch.
- A peek does change something: it marks an empty datagram, which later peeks at an offset skip. The worker's memory was
  the wrong place to note that. The peek's own process now notes it in the socket's modification time.
- A new socket does not start with blank times: it keeps those of the closed socket whose memory it takes (200 new ones did, after 200 were
  stamped and closed). So the mark passed to other actors' sockets, and their cuts were refused until the queue was read. Nothing was lost.
  The access time now names the marked inode. `TestEmptyDatagramIsNotLost`, 16 at once on two processors, failed 17 of 80 runs before, and 2 of 160 after.
  One of those two was traced to a mark without an inode, left by the earlier code; the other was not traced. Such marks still count, since ignoring one after an upgrade could drop a datagram.

# An instance that runs unheard

After a host's death the follower has a cut that the store lacks. Version 6 kept the actor frozen until that cut was committed, for up to 30 s and through any outage of the store.
Now the actor runs meanwhile. Nobody may hear it before the commit, and if the commit fails it must be as if it had never run.

## The ways out

These were listed by reading the worker. None needed a check of its own at the place where bytes leave, because each is a thing that a thaw hands out. So the thaw was split, and an unheard instance has only its first half.

| Way out | What the instance lacks until it is heard |
|---|---|
| Any packet: direct, intercepted for an egress node, DNS, UDP, acknowledgments | Its link has never been opened, so the kernel drops all before connection tracking. The fence admits only its cgroup, so the lease still freezes it. Actors have no raw or ping sockets. |
| Restored connections, their verdicts, and the dismissal of the dead instance's | Its set of connections is not started. The far end of each socket is the worker's, inside the actor's namespace, and nothing reads or feeds that. Anchors keep the input. |
| Logs, events, commands, files, E2B's calls, published ports, `restored_from`, metrics | The worker's table of running instances lacks it, and every call and report goes by that. Callers wait as they do for a frozen copy. |
| Cuts, commits, labels, usage | It has no writer, and has not joined the scheduler. |
| Its own socket, which also asks the leader about labels | Nothing accepts there. Callers wait in the queue. |
| Its exit | The worker is told only afterwards. |
| A later worker | It has no record on disk, so that worker clears it away. Keeping it would have needed the adoption's state on disk too. |

One gate inside the relay, with the instance known to the rest of the worker, was the other plan. It would have needed a check in each of a dozen calls, and in every later one.

## Its sends must wait, and not fail

Ten clients each asked at the start of an unheard time of 20 s, with their default settings unless named. Each column is one run on a local cluster.

| Client | Drop packets | Keep them, and send them at the commit | The same, and freeze 0.5 s after a question | **Keep them, and discard the instance after 2 s** |
|---|---|---|---|---|
| Python's `connect`, no timeout | Works, 15 s after the commit | Works | Works | Works |
| c-ares in Node | Fails | Works | Works | Works |
| glibc's `getaddrinfo`; curl; Node's `fetch` | Fail after 10 s | Fail after 10 s | Work | Work |
| BusyBox's `nslookup`; `connect` with 5 s | Fail after 5 s | Fail after 5 s | Work | Work |
| Three tries of 5 s, as the model SDKs make | Fails | Fails | Works | Works |
| asyncio's `wait_for` with 5 s; curl's `--connect-timeout 10` | Fail | Fail | **Fail** | Work |
| Of ten | 1 | 2 | 8 | 10 |

- **Dropping** leans on retransmission, whose backoff doubles the wait.
- **Keeping packets** is Remus's output buffer. The kernel's `sch_plug` and `NFQUEUE` are modules that a host may lack, and a queue that fails open would be heard. So a packet socket on the actor's end copies what the closed link drops, and sends it again. It guards nothing, so its failure can only lose packets.
- **Freezing** was built first (16534aa5), and I took it to be enough. It sent the packets, waited for the answers and only then thawed, so a `poll` found its answer. But a time namespace's offsets cannot change once a process has entered it, so the clocks ran on. Any deadline that spans more than one round trip had passed. Version 6 fails none of these, as its actor asks only after the commit. A freeze also stopped a busy actor for one thread's question, and `tcp_syn_retries` had to be raised, as timers run in a frozen cgroup.
- **Discarding** (c392a4d5) uses what makes the instance unheard in the first place: it can be taken back. The cut is rebuilt, frozen, while the upload goes on, and then the program asks with its full time. That is version 6's behaviour for exactly the actors that cannot gain. It deleted the freeze, the tracking of answers and the changed setting. A write to a restored outbound connection counts as a question too, which the freeze had left out.
- Longer timeouts in `resolv.conf` were not tried. They would change every actor's ordinary failures, and help no `connect`.

The 2 s leave a client with 5 s time for a look-up, a connection and a handshake. They are a judgement, and were not tuned. What they cost:

- A timeout of under 2 s can still expire, as it can in a move.
- An actor that only sends heartbeats on an outbound connection loses its unheard work if the commit takes over 2 s.
- If the commit lands just after a discard, the actor waits for the rest of a second rebuild, which version 6 did not.

## What else an early start broke

Each was found by reading.

| Trouble | Fix |
|---|---|
| Verdicts used to come before the thaw. A pool would now find a connection sound that the dead instance had used, send a request on it, and be reset. | The worker first asks the egress node which streams are doomed. That changes nothing there, and only the actor's own ends are reset. An egress node of version 6 does not answer, and leaves them to their verdicts. |
| An `exec` is hung up a minute after its reader has left, and a background command drops output after 10 s. No reader can reach an unheard instance, or a standby. | Those times begin when the instance is heard. |
| The page cache was refilled, and a mirror's gaps loaded, only once the instance had a writer. | Both begin at the thaw. This one has no test, and its gain was not measured. |

A datagram that is sent in the instant in which the link opens may be lost. The other choice was to send it twice, which is done only for a `connect` and a DNS query.

## Tests

`test/e2e/unheard_test.go` puts a proxy between the successor and the store, which holds or refuses its uploads. The test steers the instance through files in its `/run/stet`, and reads its output from the worker's disk.

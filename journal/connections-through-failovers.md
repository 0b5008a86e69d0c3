# Connections through failovers

**Problem.** Four real coding agents, killed while they read a model's reply, each lost 16 to 31 s and a paid call, because the connection was reset. Killed just after a tool's POST, six turns of eight posted twice.

## The rule

A cut notes, for each relayed connection, how much the program has read (R) and written (W), and from where it holds the output (A). The anchor has passed on S bytes, and retains input from K.
A stream continues exactly if A ≤ S ≤ W and K ≤ R: `tunnel.Judge`. A gateway also requires that it has offered nothing beyond R, unless the connections are durable.

| Choice | Why | Set aside, by reasoning only |
|---|---|---|
| A routine cut reads the counters of the actor's socket, while the tunnels run | It costs some forty system calls for a connection | Packing as for a move ends every tunnel, and saves up to 1.5 MiB of each stalled connection in every cut |
| The state has a second list of TCP sockets, which replace those of the first in a failover | The last release ignores it, and resets as before. So no format is gated | Restoring a move's own sockets after a failover. They include unread and unaccepted requests, which the move's target may have served. So a move's cut has both lists |
| A cut saves the first 16 KiB of unread input | A program may have peeked at them, and a gateway calls only after the thaw | Refilling from the anchor before the thaw |
| An egress node judges in one call before the thaw. For a gateway the worker judges, from numbers in the gateway's call | Workers need not reach gateways | |
| A gateway tells a new instance which streams it still has | Otherwise a server with one thread would wait 5.5 s on a line that was closed after the cut | |
| Input is copied into the retention when it is acknowledged | A stalled stream then takes no more memory than before | Copying it as it is sent saves a system call, and doubles each stalled window |
| A worker tells an egress node of ended streams once a commit holds their end | The tunnel is gone by then | Keeping each for 2 minutes: about 30 GB for 60,000 busy agents |
| A record that awaits its verdict has a mark in its actor's id | A worker of the last release would drop the new field, and resume without a verdict. With the mark it resets | |
| A durable actor's link forwards nothing, in its own table of the firewall | No mistake in the relay can pass around the hold | |

## What went wrong on the way

- **The simulator found a hole in the design**, at seed 4. Until its verdict a stream's cuts vouch only for the inherited W. But such a cut, committed after the verdict, released all that it held. A second failover then found S beyond the claim, and reset a durable connection. Now a cut releases only what it vouches for.
- A worker sent its covers also to a gateway that retained nothing, which reset the stream for an unknown frame. The first end-to-end test found that.
- A durable upload ran at 8 to 10 MB/s. I blamed the shared disk, but it was as slow in memory. The state's delta probed each of 16 MB of random bytes, 1.2 to 2.3 s for a commit, and routine commits saved the waiting bytes without releasing them: about four commits for each bufferful. With a widening step in the delta, release by any commit, and a buffer of 6 MiB it was 36 MB/s on three busy cores. I did not measure those three apart.
- A durable test failed on a reset that was right: a connection made after the cut, which had carried nothing. The test now allows exactly that.
- **One run in three left an actor stuck.** A move had brought a socket whose two ends had both passed, `getpeername` failed on it, and the next cut saved a connection without an address. The address now comes from `SO_PEERNAME`. A move can fail safely and a failover cannot, so a worker that fails to restore a generation's connections now also tries it without them. No test reaches that fallback.
- By reading: a stream that had been opened again kept its first instant, so one instance could have opened it twice; and a cut left out a durable connection whose handshake or last bytes were late. No test shows these.

`TestEachPartOfTheRuleIsNeeded` removes each inequality, the inherited claim, the fence, and the wait for a commit in turn. Each gives a violation.

## Real programs

Each ran once in each mode on a local cluster, against a mock model over HTTP/1.1 without TLS, with telemetry off. The host was killed 10 s into a reply of 20 s, and with the flag again just after the tool's POST.

| Program | Default | `--durable-connections` |
|---|---|---|
| Claude Code, Gemini CLI, Codex, from npm | One call for the reply, one effect | One call, one effect |
| OpenSSH to Dropbear, through the gateway | Not run | 390 lines echoed exactly, through three deaths |
| A WebSocket with a chain of random ids | Not run | 670 messages, through the same three |

## What the default costs

[The manual](../docs/connections.md#failovers) has the figures. These compare them with the last release, in turn, on three cores of a machine whose load was over 100. Other changes lie between the two builds.

| | Last release | Now |
|---|---|---|
| Download, MB/s | 71, 92, 96 | 95, 83, 78 |
| Upload, MB/s | 96, 126, 112 | 93, 114, 99 |
| The egress node's processor time for a download of 600 MiB, s | 5.00, 5.03 | 4.79, 5.01 |
| Pause with ten connections, p50, ms | 3.1, 3.1, 2.4 | 2.6, 3.3, 3.8 |
| The thaw after a failover, ms | 2.9, 2.2, 240 | 8.9, 6.5, 16.5 |

The medians of throughput are 10 and 12% lower, and runs of one build differ by more. So the target of 5% is not shown, and needs a quiet machine. The egress node's processor time, where the new copy is, has not grown.

## Attempt to break it, by a model that had not written it

One actor held 28 conversations of fresh random bytes, each message with a hash of all before it. They used dual-stack and loopback sockets, corks, tiny buffers, deferred accepts,
passed descriptors, half-closes and slow readers. With the flag there were also six HTTP clients, and in one run a command. Four runs had 46 faults: deaths in pairs, in moves and after restarts,
a worker that was cut off and lived on, outages of the store and of the controllers, paused anchors, and `drain --force`. No byte was wrong, and no request came twice.
A build that logged each connection which a cut did not hold whole found more than the deaths did, as it checks every cut.

| What broke | Cause | Fix |
|---|---|---|
| 7 of 20 stalled durable uploads were reset by a failover | A send queue cannot be read while sleeping threads are left alone. That error asks for another attempt, and was dropped | It fails the attempt. Then 20 of 20 arrived. A later test fails the read directly |
| A test failed 2 runs of 3: a program that connected, wrote and exited was not heard | Its flush listed the connections before the worker had added that one | The flush waits for handshakes. Then 15 of 15 passed |
| A durable request got a 502 after two failovers that its gateway had slept through | A worker knew only its own restore's cut, and so took the stream for one that had ended | Cuts list what the last eight restores took back. A gateway hears before each session whether its stream may be opened again, or a lost reply could have had it delivered twice |
| Some of 400 durable `connect`s at once were refused | Those beyond 256 were passed to the firewall | They are left for the kernel to repeat |
| With 200 stalled uploads nothing was committed for 55 s after a failover | Each closed socket that was late began its second of patience only after the one before | One attempt asks all. Then it was 3 s, in one run |
| One cut left a connection out | The kernel had given a new one the addresses of one whose last bytes were held | The new one is made again. An attempt to force this end to end failed, so the test plants the old one |

Forks, rollbacks, suspensions and dead anchors next to a failover reset what they should, in both modes. Sixty stalled downloads came through two deaths.
Stalled durable uploads are dear: every cut copies them, and at the limit of 128 MiB it paused the actor for 0.75 s on three busy cores.
A stream that no generation holds was reset if the worker restarted before its gateway had called: what the failover had taken back was only in its memory, and later cuts then lacked it too.
The process that holds its sockets now keeps that as well, as a record with a spare descriptor, which the last release drops (by reading). A file would have needed its own cleaning up. The test restarts a relay twice, and failed without the fix.
A cut of an actor without any socket skipped its connections, so a failover lost the last bytes of those that it had closed. That is fixed, and probably also failed the test of two failovers once, when that did not yet wait for its program to start.
Not tried: a follower's cut, a recovery of the store, zones, and nested sandboxes.

## The second pass

**Throughput.** Processor time for a MiB in both ends of one stream, from `BenchmarkEgress`: medians of three on four busy cores, each change on top of the last. Runs of one build differed by up to 25%.

| Change | Down, µs | Up, µs |
|---|---|---|
| None | 4,567 | 4,384 |
| Full frames are received into pooled buffers | 3,745 | 3,671 |
| An egress node peeks with `SO_PEEK_OFF`, and so does not copy the window again. A worker must not: the last release could inherit the socket | 3,665 | 3,553 |
| A frame's TLS records go in one system call | 3,328 | 3,199 |

End to end little of that showed. On a quiet machine with 32 cores the last release made 85, 89 and 79 MB/s down, and this one 82, 88 and 76; up, 138, 157 and 141 against 154, 155 and 142.
So the medians are 3.5% lower and 9% higher, and processor time was equal. On four busy cores it had fallen from 25 to 19 s, in one run. I did not measure the quiet machine without these changes, so the earlier 10% may have been noise.
A cluster spends five times the benchmark's time on a byte. I did not profile that; its virtual links are my guess.

**Tokens.** Each got its own acknowledgment after 5 ms. Now one waits until 100 ms after the last frame, which can delay a reset as long. A token costs an egress node 134 to 151 µs, against 201 to 219 in the last release.
On four saturated cores both took about 75, so much of the rest is probably the waking of idle threads, and the manual's count of nodes errs high.

**Durable pauses.** A connection now keeps its copy from cut to cut, and an attempt that has copied 8 MiB leaves the other large ones to the next. The actor cannot outrun that, as nothing leaves before the commit.
With 60 stalled uploads the pause fell from 18 to 5.7 ms at the median, and from 164 to 40 ms at worst, in one run each. Reading after the pause would not do: half of the bytes are in the actor's own sockets.
Beyond an actor's share of a worker's places for copies, and in a move's own list of sockets, all is still copied at once. Each commit also still uploads all that waits.

**Deaths.** The aim was 1,000 in each mode with heaps of 1 GiB. Four clusters at once on 32 cores managed 522 by default, of which 11 asked again, and 488 durable ones, of which none did. 216 of each had that size.
They were slower than I had planned, at two to four deaths of a host in a run. Hot actors ran at an eighth of their size: 17 of 18 deaths found a cut on the follower, and 2 lost their reply.
A durable request of a new Node process took 5.2 s at the median in one run on busy cores, and 1.1 s in another, where curl's took 0.3 s. I did not find out why.

**`stet bench`** now gives each busy agent a reader. With 32 MiB agents and two deaths, a typical one lost 1.9 and 2.5 s, and 16 and 20 s under the last release.

**The simulator** drives the model of a stream through its own faults: 1,276 verdicts in 50 seeds, and 37 restores before the verdict on the last. Without any one inequality it fails within 17 seeds. It has no provisional cuts there.

**The checker** talks under TLS with fresh bytes. Through 26 faults, six conversations outlived their host by default and five with the flag, and none differed.
Its first run reported five early ends. Python 3.11 returns an end for a reset under TLS, which ten lines without Stet confirmed, so only the plain streams check that now.

Three scenes with sleeping threads, of 1, 2 and 41, all passed without the fix for an unreadable send queue. I did not find out why, and made that read fail directly.

## The other half of the deaths

By a model that had not written it, at eef90c09. It had four cores, shared with its other tests, of a machine whose load was 120 to 770.
The disk had no room for 27 readers, so these are `-bench Turns/curl-1.1 -readers 13 -heap 64`, with `-kills` 10 or 5. Each run draws new instants.

| Deaths | Asked again by default | Median age of the restored cut, s | Asked again if durable | That age, s |
|---|---|---|---|---|
| 130 | 2 | 1.7 | 0 | 2.1 |
| 130 | 2 | 2.9 | 0 | 1.4 |
| 65 | 13 | 1.5 | 0 | 1.6 |
| 65 | 1 | 1.3 | 0 | 3.9 |
| 65 | 2 | 2.9 | 0 | 4.2 |
| 65 | 3 | 1.8 | 0 | 3.8 |

No reply was spliced. An age runs until `fault kill` has returned, so it errs high. The benchmark now prints where each repeated request lay.

- Ten came 0.04 to 1.8 s after the restored cut. That generation had not written them, so the rule demands the reset.
- The 13 are all the actors of one death. For three minutes no worker of either of two clusters on the machine could start a sandbox, and an egress node waits for two.
  The likely cause is a third cluster's worker that was stopped with the machine's lock on host ids, which no start waits for any longer. Nobody saw the holder.

With the second pass that makes 34 of 1,042 by default, or 96.7% whole, and so **the target of 97% is missed**. Without that one death it would be 98.0%. None of 1,008 durable ones asked again.

Once that lock was fixed, we fixed the size of a new series beforehand: eight runs of 130 deaths at 8e3117f1, two at a time on six cores. They had 1, 1, 2, 2, 0, 1, 1 and 0 replies asked for again, so 99.2% were whole. No restored cut covered any of those requests.
All series together make 42 of 2,082, or 98.0%.

[The real programs](#real-programs) were run again on that build: Codex 0.182, Claude Code 2.1.361 and Gemini CLI 0.72, once in each mode, each with one call for the reply and one effect.
With the flag, ssh and a WebSocket each echoed 752 messages exactly through five deaths.

## Not built

- **Early cuts after a write.** [They have been built since](holding-sends.md).
- **A limit on a durable actor's commits.** One that relays tokens commits back to back, as with durable replies. A limit of three a second would add 333 ms to each keystroke of a long ssh session.
- **Slowing a hot durable actor** while its bytes wait.
- **An egress node's replacement that ends nothing.** [It ends connections between replies](egress-replacement.md).
- If an egress node has died with the worker, the thaw waits 1.2 s for it.

## A second reader of the bytes that are copied once

A model that had not written it found that the copy could keep [wrong bytes from a spoilt attempt](bugs/a-sleeper-that-wakes-in-a-pause.md). That is fixed.

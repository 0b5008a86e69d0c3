# A request waits for a cut

**Problem.** A failover resets a connection on which anything has left since the restored cut. A model's reply was lost in 1.2% of deaths, and in 20% on HTTP/2, whose clients acknowledge as they read. The target is 0.5% on both.
Cutting quiet actors every 2.5 s in place of 0.7 made it far worse: see the rows without holds.

## The rule

The worker keeps a request in its socket until the follower or the store has a cut with it, for 0.5 s at most. `relay/hold_rule.go` decides. The rule for verdicts is unchanged, so a wrong guess costs time or a reset, and never a byte.

| Choice | Why |
|---|---|
| A cut saves the output that waits | Otherwise a death between the cut and the release finds bytes that neither the cut nor the anchor has. A hold would only have moved the window. |
| A TLS handshake is not held | The request's cut covers it. That saves one or two cuts for each connection. |
| Only the last byte of a large request waits | No server answers before it, and an upload never stalls for a cut. |
| An end is not held | The anchor already replays all that came before it. |
| Window updates wait for a routine cut | Go sends two a second during a reply. Under TLS 1.3 they are told by their size. |
| Each far address has its own budget, and earns only in pauses | A database's client has four holds and then none, and does not use up the model's. |
| An actor that is dear to cut is not held, but its next cut is brought forward | The build that has just ended must be saved anyway. Its gain was not measured alone. |
| The lease is checked again after a hold | Promise 6 |

## Deaths

`BenchmarkTurns` with replies of 10 s, which meet a death's window three times as often as the earlier ones of 30 s. Two to four clusters shared 11 cores of a machine whose load was 60 to 110, or more.
Actors had 16 or 32 MiB and changed up to 1 MiB a second. A host died 3 to 4.5 s after the last failover, unless the row says otherwise. No reply was spliced.

| Build | Store | Client | Asked again | Cuts urged for each reply |
|---|---|---|---|---|
| No holds, 061663a1 | Own | curl 1.1; Node; Go | 19, 61 and 200 of 208 | 0 |
| Send at once and cut at once, 172b2222 | Own | curl 1.1 | 0 of 208 | 0.8 |
| Holds, as first landed | Own | curl 1.1; Node; Go | 1, 0 and 0 of 272 | 0.5; 1.0; 0.9 |
| The same, 64 MiB that change 5 a second | Own | Go | 0 of 64 | 1.0 |
| With the mistake below | S3 | **Go**; Node | **33** and 0 of 272 | 4.5; 0.8 |
| The same | Own | curl 2 | 0 of 272 | 0.9 |
| The same, 128 MiB that change 38 a second | Own | curl 1.1 | 0 of 28 | 0.5 |
| Final | Own | Go | 0 of 340 | 1.0 |
| Final | S3 | Go | **5 of 320** | 0.5 |
| Final, deaths 10 to 15 s apart | S3 | Go; curl 1.1 | 0 and 0 of 286 | 0.7; 0.6 |

Leaving out the one run that the mistake spoilt, 1 of 586 deaths lost a reply on HTTP/1.1, and 5 of 2,098 on HTTP/2. Go on S3 alone misses the target, at 5 of 606.
Many sends were counted as `costly`, and not held. With two workers an actor has no follower for seconds after each death, and on S3 it then has no quick way off its worker.
That is the likely cause of those five, as the run with longer gaps had none, but I did not trace them. Actors of 1 GiB, and real hot ones, were not run.

**The loser.** Sending at once and cutting at once adds no delay, and lost nothing in 208 deaths. By arithmetic it loses the cut's time over the reply's: 0.2 to 1% at 10 s, which that sample cannot show.
I kept the hold because it closes the window, and because a POST that has left is then in the cut, and is not made again.

## Cost

`BenchmarkHolds`, on three busy cores, in the order with, without, with on S3, without, with. The actor changes 5 MiB a second.

| | Without holds | With | With, on S3 |
|---|---|---|---|
| A request after a pause, p50, ms | 1.1, 0.9 | 18, 21 | 19 |
| The worst of 20 | 2.4, 11 | 25, 60 | 49 |
| The first 100 round trips in a row, ms | 40, 36 | 50, 101 | 67 |
| The next 5,000, s | 2.0, 1.5 | 1.4, 2.2 | 1.9 |
| An upload, MB/s | 136, 117 | 141, 124 | 153 |
| Node's download on HTTP/2, MB/s | 25, 32 | 29, 18 | 29 |

The last three rows differ between runs by more than between builds, so a cost of 20% there is not ruled out. In the crowded runs above a hold took 20 to 140 ms on average.

## What went wrong

A model that had not written it tried real clients.

| Found | Fix |
|---|---|
| A client with a window of 16 KiB took 65 s for 3.4: I had assumed 32 KiB of credit | A silence of 1 s ends the wait. If the server then goes on at once, updates count as requests for 20 s. A reply of 10 s now takes 10.8. |
| Small messages of gRPC, of the size of an update or a ping, waited up to 2 s | Pings are no longer left to routine cuts, so each can cause one. An update needs 1.5 KiB of input to be believed, and another small message ends the trust for 20 s. Frames of 4, 8 and 17 bytes then took 1 to 86 ms. |

A client whose frames all have 4 or 17 bytes, each after 1.5 KiB of input, is still mistaken, and waits for routine cuts. That is a known issue: under TLS nothing else tells it from an update, and a shorter wait would urge a cut for every real one.

**My mistake in the second fix.** HTTP/2's preface is a small message, so every connection lost that trust for its first 20 s, and Go's updates used up the budget. The unit tests began in the middle of a reply, and passed. The next run of deaths showed it.

# Figures of large fleets, up to version 6

These runs lie behind the sizes in [the operators' page](../docs/operate.md), which defines measured, emulated and simulated.
**Bold** marks a missed target. Each is from one run.

## A drain, and a lost zone: measured

4,500 actors left 60 workers for 60 empty ones, while 1,125 worked on 15 more. The workers and the 30 store nodes had 4 cores each, in three zones.
Each actor was the C agent with 24 MiB of memory, in the usual mix of paces, and had a connection in use through a gateway. [`fleet drain`](../test/fleet/main.go) was the driver.
When calm, they sent each store node about 370 Mbit/s. In the last drain, the leader's zone was cut off.

| Each store node's link | Unlimited | 350 Mbit/s | 600 Mbit/s, and a lost zone |
|---|---|---|---|
| Time | 119 s | 364 s | 249 s |
| Rolled back, or lost a connection, outside that zone | None | None | None |
| A typical actor's blackout, median and p99; the target is 1 s | 0.31 and **3.3 s** | 0.95 and **4.5 s** | 0.64 and **3.3 s** |
| The others' checkpoint age at p99, calm and meanwhile | 4.6 and 5.5 s | 4.8 and 7.7 s | 3.7 and 14 s, as they give way to restores |
| Lost by the zone's idle and typical actors, from the restored cut until they ran: median, p99 and worst; the target is 15 s | | | 7.3, **16** and 22 s |

So keep the store's links under half busy when calm: a drain on full ones loses nothing, but takes three times as long.
Every agent found its state right. [The journal](many-machines.md) has the runs.

A worker with 80 agents of 48 MiB was cut off for 20 s. All ran on seven others within 2.4 s of their restored cuts.

## Commits of 150,000 actors: emulated

2,025 workers with the real scheduler ran on 27 VMs of 8 cores, against 36 store nodes and three controllers of that size, in three zones: `fleet emulate`, and `fleet crowd 150000`. All settings were the defaults.
Bytes and `bandwidth` were scaled down 1,000 times, and no worker was a follower. Traffic went through tunnels on the same cores. A p99 is the worst of any 75 workers, over 15 s.

| When calm | |
|---|---|
| Load | 65,500 commits and 216 MB a second, none of which failed |
| The store's machines | 136 cores, tunnels included |
| A commit, median and p99 | 23 and 494 ms |
| A typical actor's age, median and p99 | 0.72 and 1.7 s |

Then, three seconds into a drain of 60 workers, a third of each role stopped, the leader among them: `fleet outlive`.

| With a zone lost | |
|---|---|
| Until there was a new leader, and the dead workers' leases had ended | 5.0 and 8.3 s |
| Until their 50,000 actors ran: median, p99 and worst | 14.1, 17.8 and 18.3 s |
| Lost by typical ones; the target at p99 is 15 s | 14.5, **18.6** and 19.4 s |
| Living workers that lost their leases meanwhile | None |
| The drain | 22 s |
| Heads read back with the zone still down | All were right |

The leader's eight cores were the limit. With [a store of half that size](many-machines.md#150000-emulated-actors), earlier builds took up to 54 s.

## The controllers with 150,000 actors: emulated

2,000 workers ran on one machine of 32 cores, with each controller limited to 4, a lease of 5 s and no routine commits:
`go run ./test/fleet --workers 2000 --lease 5s --interval=-1s scale bin/stet NEW_DIR`

| | Time | The leader's cores |
|---|---|---|
| All workers join at once | 2.5 s | 1.8 |
| All actors are created | 138 s | 3.4 |
| Calm | | 0.9, and 0.5 for each other controller |
| A worker dies: from the end of its lease until all its actors run, five times | 35 to 61 ms | |
| 60 workers are drained | 4.8 s | 3.0 |
| The leader is killed: until the next knows where every actor runs | 4.9 s | 2.5 |
| All controllers stop for 10 s: until the same holds after that | 4.9 s | |
| A new gateway loads every route | 1.5 s | 2.1 |
| A listing: the first 500 actors, and all | 0.8 and 12 s | 3.3 |

No living worker ever had less than 3.2 s left of its lease.

## Storms of 150,000 actors: simulated

2,000 workers of 128 GiB are in three zones, with a lease of 5 s. A move is taken to need 8 s, a restore 2.3 s and an election 3 s. Links, the store and the leader have no limits here.
`go test ./test/sim -run '^$' -bench Storms -benchtime 1x -timeout 30m`

| Storm | The drain | Until the 50,000 lost actors ran: median and worst | Not on their followers |
|---|---|---|---|
| 60 workers with 4,500 actors drain | 84 s, with no loss | | |
| A zone is lost | | 6.4 and 7.6 s | 4% |
| A zone and the leader are lost in that drain | 84 s | 9.5 and 10.4 s | 7% |

Each survivor rebuilds 37 actors, so give it a disk that reads their 30 GB in the time that you can spare. The store sends about 4 TB: 0.8 GB for each actor that misses its follower, and 16 MiB for each other.
That is 60 GB/s for a minute, where it would be 670 GB/s without followers (extrapolated).

## A week: simulated

All 2,000 workers are replaced by the steps above. A worker dies once in twelve weeks and the leader once a day, and besides a source, a target
or the leader dies in each drain. A move is taken to need 8 s, and a cold restore 2.3 s. The calm stretches between events are skipped.
`go test ./test/sim -run '^$' -bench Week`

| | |
|---|---|
| Actors that ran twice, and living workers that were frozen | 0 and 0 |
| 33 drains | 81 s at the median, 83 s at worst |
| 197 deaths of workers: until the last actor ran again | 6.9 s at the median, 7.4 s at worst |
| Restores for each actor | 1.05 |
| The most on one worker, before and after | 76 and 79 actors; 10 and 5 hot ones |

## A slow store: emulated

With the store of 15,000 actors cut to a third of its speed for 30 s, a typical actor's age rose to 5.5 s at p99, no commit failed, and the usual age was back within 15 s.

## What the sizes rest on

- The controllers of 150,000 emulated actors together used 4.3 cores when calm, and each up to 2 GiB. The leader took 4 cores while actors were created.
- The store's 2,000 cores are 75 for 85,000 commits a second, 1,100 to write 200 GB/s and 180 to read half of that, and then half as much again for a lost zone. The commits assume that 40% of the actors work.
- A lost zone of 50,000 actors costs the leader 1 ms an actor, and the store 300,000 calls. The store sends 0.8 GB for each actor that misses its follower, and takes the 1.9 GB by which a hot one was ahead of it.
  Each survivor gets 13 typical actors and one or two hot ones, with 0.8 GB of memory each. A disk of 340 MB/s takes 35 s for those.

## The kinds of run

| Kind | What runs | Command |
|---|---|---|
| Measured | Real actors, on up to 169 virtual machines, of which 48 at most held the store | `fleet drain` |
| Emulated | Real nodes, whose 150,000 actors have no process | `fleet emulate`, `crowd`, `outlive` and `scale` |
| Simulated | The real lease and placement code, in simulated time | `go test ./test/sim -run '^$' -bench 'Storms\|Week' -benchtime 1x -timeout 30m` |

# One scheduler for each worker

## Problem

The second release decided who cuts and sends in about 37 mechanisms: a cadence, savings, an uplink with a reserve, one turn for hot actors, a gate with three
lanes, a valve, a semaphore for cuts, a queue for volumes, and compaction inside checkpoints. [The valve and the turn worked against each other](reference-worker.md):
hot actors lost 154 s. First checkpoints queued behind the byte budget, and labelled requests had a channel of their own that always won.
[bytes-and-cadence.md](bytes-and-cadence.md) and [congested-store.md](congested-store.md) describe what was replaced.

## Design

Two state machines. A `Plan` admits jobs: all waiting for the budget happens before a cut, and after it nothing waits but for the link. A `Window` admits transfers.
The simulator in `sim_test.go` drives both with what 13 agents' checkpoints stored after 0.6, 5 and 20 s (`testdata/loads.json`, recorded on 5cecbc3 with requested
checkpoints, the median of up to nine for each point). Its link is first come, first served, which is the worst case for small uploads.

### Who gets the bytes

| Oldest checkpoint | Equal shares | Earliest deadline |
|---|---|---|
| Simulated reference worker: idle and typical | 0.73 s | 23 to 24 s |
| Its hot actors | 49 s | 25 s |
| Sent, of a budget of 100 MB/s | 91 to 100 | 138: every actor ran up its debt. With one debt for the whole node, 100, and everybody was 39 to 40 s old |
| A running cluster: idle and typical | 0.72 s | 8.3 s |
| Its hot actor | 20 s | 7.0 s |
| Sent, of a budget of 2.5 MB/s | 2.6 | 3.1 |

The cluster ran `stet bench --workloads c,python --actors 25 --memory 24MiB --files 8MiB --bandwidth 2500000 --workers 2 --windows 0 --drains 0 --deaths 0 --settle 60s` once
with each policy, on a busy machine, at 04a06ed with the one word in `actor.OpenHost` changed.

Under earliest deadline a hot actor is always the most overdue, so everybody ends up equally old. Equal shares is max-min fairness, and also gives the most seconds saved for each
byte: whoever needs less than a share never waits. It was kept; `EarliestDeadline` stays for the test that compares them.

One rule was only reasoned about: admit a cut when its bytes over its age are under a price that rises with the node's debt. It is one formula, but one cut of 4 GB raises the price
for all the neighbours.

**Hot actors miss their 40 s, by arithmetic.** A typical agent stores 1.9 MB/s at a 0.6 s cadence and 1.7 at 5 s, so 27 of them and the idle ones leave 45 MB/s. The hot agent's cut is 660 MB, not 500.
Three of those take 44 s, before compaction and the restore. Only older neighbours would buy the rest. [The measured bytes](first-saves.md#why-40-s-is-out-of-reach-within-the-budget) say the same.

### What the simulator found

| Version | Result | Change |
|---|---|---|
| An overdraft was the node's debt, up to 5 s, and repaid with an equal share | Hot actors were 86 s old: they grow from 90 to 660 MB in three cuts, each unforeseen, and paid twice | A longer debt, repaid from a thirty-second of the budget and from what is left over |
| The node's debt, up to 15 s | Hot actors used it up, and a typical one was then 57 s old after one burst. After an outage of the store all were 33 to 39 s old | Each actor has its own debt |
| The first 4 MiB of every cut counted as small | On a 4 MB/s link, idle actors were 2.6 s old | Only a cut that is small as a whole; 1.6 s |
| One look for whether a large cut was a burst | A backlog took many rounds to shrink | Look again at twice the age, against the credit |

It missed one thing that a cluster showed: a hot actor's fork waited 101 s, for the debts of its routine checkpoints. A request now overdraws the account once.

### First checkpoints

With a cut every 0.6 s the first one holds almost nothing, and an actor that then fills its memory looks hot. So what is free is growth: the bytes by which the actor's stored
size passes its highest so far. The actor's limits bound that.

### The window

The valve paced the bodies of large uploads, because one pack of 8 MiB fills a narrow link's queue. Now the pack is a quarter of the window, so the window really is the most in flight,
and nothing is paced. Delay is measured against the quickest transfer plus 40 MB/s. A learnt rate was rejected: on a link that is congested from the start it learns the congestion.

### Compaction

It copies the live pages of its victims beside the commits, and the next generation takes the copies of those pages that still lie in a victim. No generation goes back to a frame,
so such a page cannot have changed. The rule is now a bound on dead bytes and not on each pack's fill.

| Dead bytes allowed, of the actor's size | Sent (MB/s) | Stored for each live byte, at its peak | Memory fetched for each live byte |
|---|---|---|---|
| A sixth | 18.1 | 3.80 | 1.8 |
| A third | 14.2 | 3.30 | 2.0 |
| Half | 12.1 | 3.00 | 2.5 |

That is `BenchmarkAgentHistory` at 300 ms, over 900 generations. We had guessed that compacting harder stores less. It stores more: history keeps each copy's original for a minute.
[Later](compaction.md) the choice of victims changed, and with it this bound. At first half was kept, but no more than five quarters of the stored size, since a restore of well-compressed memory pays for the dead bytes.

### Cadence

`--interval` had to keep its stored meaning for older workers, so the default is a flag beside it, `sooner`. An older node that rewrites the head drops the flag, which leaves the old 5 s.
The other way round, a flag for "exactly this interval", would have sped up existing actors on stores that charge for requests.

### A commit's own cost

Half of what a worker allocated was buffers that `sync.Pool` had dropped: 840 MB in 10 s for 8 MiB pack buffers alone, with 14 actors on 32 processors, and the collector took 15% of its time.
`base/pool` is one stack that is trimmed by time. Each commit also walked the whole index to weigh its packs, and now weighs only its change.

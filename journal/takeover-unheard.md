# A takeover that runs first and stores meanwhile

## Problem

In version 6 a follower's cut bore its generation's number and followed exactly one base. So each commit of the owner voided it, and early offers, a second spooling and a fallback cut patched that.
At a death the follower uploaded the cut's packs as they were, three tenths of them dead, and the actor stood still until the commit. A trace of one hot agent put 2.4 s of its 8.0 s there.
On a cloud's S3 every actor of a dead worker has such a cut. [The instance's side](unheard-instances.md) has its own entry.

## Which cut counts

A cut may be adopted if it is later than the head's newest generation, and no other instance has been heard since. Its number is given at the claim.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is "later" known? | By its sequence, or because it was built on that very generation | The sequence alone: version 6 drops it at any swap, and a generation of an earlier epoch has none to compare. Clocks: they differ |
| Whose cut? | That of the instance which the head names, or which its last loss names while nothing has run or been committed since | The named instance alone, as before: a takeover that was cut short had then voided its own cut. A new field for that: version 6 would drop it, and the loss says as much |
| What does the claim write? | `unrun`, which the commit clears | An ordinary claim: a successor that gave up unheard would record a second loss that nobody had seen |
| What goes up? | An ordinary upload on the head's newest generation, which copies the live pages of every pack that this does not read | The packs as they are: a later commit may have left some of the base's, and what a head has left must never be reached again |
| What does the instance read after the commit? | The cut, until a read fails, and then the committed generation | Pinning the copy until the volume is loaded: a full disk must be able to take it, and a restart clears it |

Two things are given up. The follower needs the actor's key, as it makes new packs. And it keeps no earlier cut for the case that a new host file cannot be stored in time.

## What each change gains

**Only live pages.** One process stored a spool of 111 MB in memory, from 40 cuts of random chunks. Each row is the median of three runs.

| Frames that are copied as they are | Uploaded | Processor time |
|---|---|---|
| All that have a live page | 108.9 MB | 0.21 s |
| Those that are half live, as for a requested checkpoint (`87d64be6`) | 100.4 MB | 0.21 s |
| **Only whole ones (`0de6fef0`)** | 80.0 MB | 0.28 s |

The last wins on any link slower than 290 MB/s for each processor that merges, and a store pays for each byte thrice. A hot agent's real spool had the same shares: 284 MB, of which 204 were live, and 243 by the middle row.

**Running first.** A hot agent at half size lost its host 18 times under each release, on a quiet machine. This compares the whole save path with version 6, and not this change alone.

| | Death to 90% of its rate, mean | Death to its first answer, median | Seconds lost, median |
|---|---|---|---|
| Version 6 | 2.98 s | 1.63 s | 5.2 |
| One save path | 1.99 s | 1.75 s | 3.3 |

At full size, with 1 GiB of files, 8 cores and `--as-s3`, it ran 1.7 s after the death and was heard after 6.9 s, as its upload of 1 GB took about 5 s.

**Beginning at the first missed heartbeat was not kept.** A prototype began the upload beside the standby's rebuild, but its one comparison was void (see below), and no second was finished. So this rests on arithmetic.
It can have the actor heard 0.9 s sooner at most, of those 6.9 s, and cannot have it run sooner. It would take processors from the rebuild, and each false alarm would send the store gigabytes. Stet's own store would also have to let a worker write a living owner's actor.

Nor is it known how much the upload slows the actor. It may use eight processors, or half the worker's, and the run with two was void too.

**A window of its own, smallest first (`e1ee9467`).** In a fleet of 16 workers with an overloaded store, 20 of 68 uploads met their deadline while they still advanced. They had shared a window that routine commits had shrunk to 2 MiB.
That run was not repeated for this change alone. The order was timed in simulated time, for 27 cuts of 20 to 124 MiB and three of 1,000 MiB on a link of 100 MiB/s:

| | Median | Stored within 10 s | Last |
|---|---|---|---|
| Even shares | 18.8 s | 4 or 5 | 49.4 s |
| **Smallest first** | 8.3 s | 17 | 49.4 s |

A fixed window of 32 MiB was rejected: on a slow link its queue would outlast the successor's lease. So was a deadline that grows while the upload advances, as the actor must run within a minute. And so was giving up early by the upload's rate, which a passing stall would trigger.
The upload also no longer counts as a restore, for which its neighbours' cuts had waited.

## Cuts that were passed over

The simulator let the store come and go eight times after a death. Version 6 lost the cut in 6 of 200 seeds, for a cause that was not known.

| After this change | Seeds that lost the cut |
|---|---|
| The new rule, and uploads repeated until the deadline | 41 of 4,000 |
| The leader repeats a salvage that has outlasted its patience, where it had sent a stop and then revoked the lease of a worker that could not answer for want of the store. It also probes a holder without a lease | 1 of 4,000 |
| An outage that the leader meets also excuses the holder's round before it | 0 of 10,000 |

- **A holder that stalls** looks dead once its lease has ended. To wait for each would have cost every double failure 15 s. But a stalled process's kernel still accepts a connection, so the leader tries one, which costs 0.3 s if the host is dead. A host that is cut off for that long still loses its cut.
- **The leader did not know the holder** in 4 of 102 failovers of the checker's, always after the first cut to a new follower. Only owners reported it, and those had died first. Holders now report too, which also covers a lost index.
- **A late offer** of a hung owner replaced the cut during its salvage, and both were given up. That was found by reading.
- **An outage that ended just before the deadline** was not credited, since the upload had waited it out and no read had failed. The head is now read beside the upload.

## What is worse

On one machine with one disk for workers and store, six bursting agents stalled that store. Four of them waited out their deadlines, and first ran after 15 to 24 s from the generation that version 6 had run after 3 s.
Their neighbours' silence rose from about 3 s to 3.7 s, as each now needed a commit. That run was before the window and the last row of the first table.

## Wrong guesses

- We expected the deadline's swap to be needless, as the swap that precedes any run also rules out a late commit. But the instance has by then been rebuilt from the older generation. The planted bug shows that, though only once its test forced the order: 150 random delays never hit it.
- A cut that survives a release also survived its own deadline, so one actor waited twice, for 63 s. The follower now forgets a cut that it has given up.
- Our first comparison of six variants chose them by environment variables, which a local cluster does not pass to its nodes. So all six were one build. Their medians of the time to 90% ranged from 2.0 to 4.2 s, which is the noise of 11 deaths.

## Checks

`test/sim` has 23 faults of the owner, the follower, the leader and the store at each of eight steps of a takeover, with the real saving machine, and catches ten planted bugs in these rules.
One run by hand held back the load of an adopted volume, and then removed the follower's copy or restarted its worker. The files were right both times. Only the first has a test, below the worker.

# A drain that did not return

**How it showed.** With [2,016 emulated workers](../many-machines.md#150000-emulated-actors), 60 draining and the leader's zone paused, the call had not returned after two minutes, and no worker was listed as draining.
The driver had logged no progress, so we cannot prove which of three causes it was. Each gives that picture.

| Cause | Evidence | Fix |
|---|---|---|
| Once its workers are empty, a drain reads the head of each of its 4,500 actors, and did so 64 at a time. | The likeliest. In both runs in which the drain did not end, the store was also too slow for the last check of the heads. With 1.4 s for each read, the test took 99 s of simulated time. | One more read begins whenever none has ended for 2 ms, up to 1,024. A quick store still gets 64. |
| Before its cordon, a drain read the heads of all actors that were failing over, or of all actors if the call was older than the leader. One failed read began that again. | In the test, one refused head kept a healthy worker from ever being cordoned. One read in 600 had failed in the second run. | The cordon comes first, under a mark of its own. A read is repeated for as long as the store answers any. |
| The driver counted the running actors, and began its drain only when a second count was the same. | From reading. That run had 142,929 actors, so some may still have been starting. | It drains at once, and logs the progress. |

The old order also missed a loss that began after the reads and was over before the cordon.

| Also weighed | Outcome |
|---|---|
| Read no head of an actor that the leader has seen handed over | Not built. A new leader has seen none, and a dead worker's actors need theirs all the same. |
| Always read 1,024 at a time | Not built. Their handshakes and decoding would take a leader's processors from the failover. |
| A call on a connection to the paused controller, or passed on to it | A wrong guess. Pings end the first, and the news of a new leader the second. |

**Its error** had named every lost actor, in 150 KB on one line. It now names ten. The last message has them all, and `stet node drain` prints each on a line.

The tests are `TestALargeDrainsHeadsAreReadSoonFromAnOverloadedStore`, `TestADrainMovesActorsWhileItLooksForEarlierLosses` and `TestADrainsErrorIsShortAndItsLastMessageIsWhole`.

## Attempt to break it, by a model that had not written it

It held on a local cluster. In three drains, of 12, 4 and 6 actors, the leader was killed once the worker was listed as draining. Each call succeeded, every counter was exact, and each actor had one `drain` record in the feed.
The checker is as strict as it was: it adds the last message's losses only to an error, so a drain that succeeds still excuses none.

## A later search for another cause

It found none. `TestADrainEndsAlthoughAZoneIsLost` kills or pauses a zone, with the leader, some drained workers and some targets, at a random moment of a drain. In 300 seeds every worker was empty within a minute.
With real controllers and 60 emulated workers on one machine, the call returned after 7 and 8 s in the two runs that got that far. With 150, five shared cores could not keep the leases up to the fault.

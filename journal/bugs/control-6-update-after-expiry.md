# An update succeeded, and the actor was deleted all the same

**How it showed.** A lifetime ended during a stall of the store, `update --lifetime 1h` exited with 0, and the actor was gone.

**Cause.** The expiry only marked the actor as removing and gave up the head's turn. The update then swapped the head before the tombstone did, and never looked at the phase.

**Fix.** An update checks the phase while it holds the turn, which the expiry needs too. An actor whose removal is decided gives `not_found`. An update whose swap was never answered has the head read again 10 s later, so the index learns of a lifetime that did land.

**Cost.** One more read of the head and one more write to etcd for each update.

**Test.** `TestAnActorThatHasExpiredTakesNoUpdate` holds the tombstone's write. It fails on 3e6ac60. The case fails there and passes now.

**Attempt to break it.** A second look read the orders of an update, an expiry and a change of leader, and found none in which a success is overtaken: an answer needs a write to etcd after the swap, and the expiry reads the head under the same turn. The case passes. Its tests passed five times on two cores beside busy loops.

# A full store could not change a template with over 6,000 forks

**Cause.** Each fork's pin takes 165 bytes of its parent's head. A head of 1 MiB or more is stored as a large blob, which a full store refuses, so not even a fork's removal could be finished.

**Fix.** Once a head has 64 pins, further pins of a generation that it pins already go to a relay: a tombstone with up to 1,000 of them, which is pinned as one fork. That is the shape of a removed fork with forks of its own,
so the last release collects and checks it as it is. A relay that has had no pins takes no more, as it may have given up its own. A fork whose parent's head a recovery has lost can now be removed, too.

**Not chosen.** A shorter encoding of the pins. The last release would drop what it does not know, and then delete what forks need.

**Cost.** A read or two more for a fork of such a head, which is no longer swapped for each. A head that has thousands of pins already keeps them until those forks go, and one that is forked at thousands of different generations still grows.

**Tests.** `TestATemplatesHeadStaysSmallHoweverManyForksItHas` fails without the fix. `fork_test.go` also has a relay's end, a fork that never came and a recovery in between.

**Attempt to break it.** Someone who did not write it ran 120 random histories with 2 direct pins and relays of 3: racing forks, forks of forks, removals and sweeps, with calls cut short, replies lost, stalls of two hours,
and 863 relays lost or taken back by recoveries. All 16,634 checks of a living fork found it whole and pinned, and nothing was left once all were removed.
On a cluster, 3e6ac60 removed a template and 67 of its 68 forks; the relayed one that was left passed its `fsck`, and then restored whole on an empty worker of this release. `TestKnownForksOfManyGenerationsMakeALargeHead` shows what remains.

## A head that is large all the same

Found by the reader above: forks of many different generations, and forks of 3e6ac60, get no relay.

**Fix.** The head is left as it is, and the store takes it. A put with `If-Match` of up to 16 MiB may go five eighths into the reserve, one more than repairs, which may have used all of theirs.
It replaces an object, so the room comes back after 3 s. That also serves the heads that exist already.

**Cost.** One optional field between nodes, which 3e6ac60 ignores, so two of a head's three nodes must be upgraded. Metadata is sure of three eighths of the reserve, where it had half.
The eighth is 32 MiB, or about twenty swaps of a head with 10,000 pins in 3 s. Further ones are refused until their predecessors are deleted. A head of over 16 MiB, which takes 100,000 such forks, is still refused by a full store (`TestKnownAFullStoreRefusesAVeryLargeHead`).

**Test.** `TestAFullStoreSwapsALargeHead` fails without it. It replaces `TestKnownForksOfManyGenerationsMakeALargeHead`, which measured the head's size and tried no store.

**Attempt to break it,** by an independent tester. It held. Three real store nodes on small disks were filled until they took no blob. They refused a plain put of 2 MiB and a swap of 17 MiB, and took 40 swaps of 2 MiB in a row, each read back whole. That ran twice.
Swaps with a wrong tag take the eighth too, for some seconds: after twelve of 8 MiB, further ones were refused as full.
Another tester saw the same, and 40 right swaps succeed 5 s later. It was left, as right swaps take that room for as long.

## A bound

A fork that would be a head's 40,001st pin is refused, which keeps the head under 8 MiB, half of what a full store swaps. Pins are counted and not bytes, so that the limit can be told and no fork encodes the head twice.
A repetition still succeeds, as does a fork that joins an open relay. A head that is larger already stays so until its forks go. `TestAHeadStaysSmallEnoughForAFullStoreHoweverManyGenerationsAreForked` replaces the known test, which put 17 MiB into the store directly.

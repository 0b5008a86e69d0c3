# inventory A11: an errand can outlast the shield

**Open.** If the worker dies during an errand, the actor [sleeps for one second](shielding-errands.md), however long the errand takes to put its queue back. An errand that is killed with the worker puts nothing back.

**Considered, not tried.** A longer sleep stalls every actor whose worker dies in an errand, and bounds nothing. A word that the errand sets would allow a long limit at no such cost, but does not help if the errand is killed.

**Test.** `TestKnownASlowErrandOutlastsTheShield` shows that the program runs again after about a second. It has no real errand, and no real queue was seen damaged.

# A second store with a slow clock passed for the first

Found by a model, by reading. A test of whole nodes then showed the first store refusing its clients.

**Cause.** The two were ordered by the dates that their founders' clocks had shown.

**Fix** (`member/age.go`). Each node knows its store's age, from the monotonic clock while it runs and from its own wall clock for the time that it was down. Greetings carry that age. A node of version 5 sends none, and the dates decide as before.

**Not chosen.** Going by which store the clients name: those that have met the second name that.

**Limit.** A clock that is set forward while its node is down, or a virtual machine that is paused, gives a wrong age. The first leaves the node exactly what a longer absence would, so nothing can tell. The error must exceed the first store's whole age at the second's founding.

**Cost.** One synced write an hour. **Test.** `TestASecondStoreWithASlowClockIsStillTheSecond`.

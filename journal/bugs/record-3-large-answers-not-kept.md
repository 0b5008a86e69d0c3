# record-3: a large actor's repeated call did not get its first answer

**Found by** an independent tester who checked a record against the promises.

**How it showed.** For an actor with a command line of 2 KB, the repetition of a `Suspend` that had succeeded got `aborted`. Forks and resumptions failed likewise. Nothing was done twice.

**Cause.** An answer of over 2 KiB was not kept, nor was the fact that the call had succeeded.

**Fix.** Such an answer is kept without the actor's arguments, labels, outbound ranges and URLs, and a repetition takes those from the actor. The reports of `Halt` and `Wake`, which only admins call, are kept up to 256 KiB.
Keeping all whole would let one tenant put 50,000 times 128 KiB into etcd.

**Cost.** If the actor has been removed, the repetition's answer lacks those parts. So does one from a controller of 3e6ac60 during an upgrade.

**Test.** `TestALargeActorsCallsGetTheirFirstAnswers` fails without the fix.

**Attempt to break it,** by an independent tester. The case passes. By reading, no `Update` changes a part that is taken from the actor, other than its ports, which are filtered.

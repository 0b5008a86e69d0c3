# A fork or rollback of a damaged generation had the code `unknown`

It was left over from an earlier check. Who found it is not recorded.

**Cause.** Only a store that does not answer was given a code. Its answer that an object is missing, and a failed checksum, came through bare. Such a failure was also not kept for a repetition with the same request id.

**Fix.** Both calls give `failed_precondition`, as a checkpoint of a damaged actor and a fork that cannot start already did, and name the generation. They first read the head again: a generation that was retired meanwhile gives `not_found`,
and a fork that a recovery has undone gives `aborted`. Any other call that meets damaged data, such as `History` of a damaged head or `Logs` of a damaged generation, gets `failed_precondition` too.

**Cost.** One read of the head for each such failure.

**Test.** `TestDamageIsRefusedWithACode` failed before, with missing and with altered packs.

## A false report of damage

Found by an independent tester's **attempt to break it**, who raced `logs`, `fork`, `rollback`, `history` and `cp` of suspended actors with `resume` and `rm`. The others held.
In 34 rounds of six readers each, `logs` said 55 times that stored data is damaged, though nothing was.

**Cause.** It reads the newest generation, which nothing keeps for it. A missing pack was taken for damage. Before the fix above, that call failed too, as `unknown`.

**Fix.** It reads the head again. If the actor has a newer generation, the log goes on from its cursor, wherever the actor now is. If it was removed, a follower ends, and any other reader gets `not_found`.

**Cost.** One read of the head for each such failure.

**Test.** `TestALogThatIsCollectedUnderItsReaderIsNotDamaged` fails without it. The race now gave no such report in 29 rounds.

**Attempt to break it,** by another independent tester. It held. 168 readers of numbered lines, half of them slow and a third following, raced `resume`, a second `suspend` and `rm` in 28 rounds.
None heard of damage, or got a line twice or out of order. Without `-f`, each that was cut short failed, and said that the actor was gone.

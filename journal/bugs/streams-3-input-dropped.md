# `send_stdin` returned, and the input was dropped

**How it showed.** `keep ` and `do not delete` arrived as `keep t delete`.

**Cause.** Each handle counted the offset by itself, and the worker took any bytes below its count for a repetition.

**Fix.** `WriteCommand` has a `request_id`. The command's notes record how much of each request it has taken, so a repetition adds only the rest, even after another's input. With an id, `offset` is only the least that the command must have, which still reveals a failover. Python's handle has a lock. A write by offset alone, as from a client of 3e6ac60, is compared with the last 16 KiB of input, and refused with `aborted` if it differs.

Such an old client is still not told if its bytes equal those at that place, or if they all lie before the last 16 KiB; after a change of worker, before the last 64 bytes. A worker of 3e6ac60 ignores the id, and behaves as before.

**Cost.** A field in the protocol and one in the notes, which older readers ignore. The last 1,024 requests are remembered.

**Tests.** `TestOnlyARequestsRepetitionIsLeftOut`, `TestTheRestOfARequestFollowsAnother`, `TestOtherInputForAPlaceThatIsTakenIsRefused`, and "all input arrives" in both packages; each fails without the fix. The case passes, and so do the `sdk` tests of 3e6ac60 on the new binary.

**Tried.** Only reasoned about: keeping the ids in the actor's log of past requests. Keystrokes would push out the exit codes of commands.

**Attempt to break it.** A second look found two ways to double input, both with success.
A worker of 3e6ac60 ignores the id, so its successor gave a half-written request again from its start: 365,536 bytes for 300,000, after a move and after an upgrade in place. Notes now say up to where input was taken without ids, and a write that may be a repetition is placed there by its offset. The controller marks first attempts, which are never treated so. `TestInputUnderWayArrivesOnceThroughAnUpgrade` with `-old` failed before. A handle that shares its command with other writers, and whose write is under way in the upgrade, can still lose bytes as it did in 3e6ac60.
And only 48 requests outlived 22 MiB of output and a move. All 1,024 are now listed again every 4 MiB, and a repetition after more is refused if it has an offset, as the packages' have (`TestARepetitionThatComesTooLateIsRefused`, which failed before). Without one it was still doubled. The case passes.

A third look closed that. The controller tells the worker the age of a call that its caller may have repeated, and the worker refuses it if all 1,024 writes that it remembers are younger (`TestARepetitionWithoutAnOffsetThatComesTooLateIsRefused`, and by hand through the API).
A new worker counts them all as young, so it may refuse a repetition that had not arrived.

That still took a call for a first attempt if it was under a second old or had no `Stet-Waited`, and doubled it. Now a command that has forgotten any write takes an unknown id only with evidence: an offset or an age that is newer than all that it has forgotten, or the client's `Stet-Attempt: 1`.
`TestAWriteThatTheCommandHasForgottenIsNotDoubled` failed before. The cost is `aborted` for a caller that gives an id and none of the three, after 1,024 writes. No such caller follows 3e6ac60, which had no id there.
Remembering more would only move the bound.

A write without an offset failed if its worker was killed, because the next might ignore ids. The controller now repeats it with an offset that such a worker refuses, and that a newer one takes for none. That one refuses it too if the command has taken input without ids.
`TestAWriteWithoutAnOffsetOutlastsItsWorker` failed before, and with `-old` expects the refusal.

A fourth look found two wrong answers, both with success.
An attempt that was held up until its own repetition and 1,024 more writes had arrived was doubled, since all its evidence says that it is new. Only a write that has come as a repetition can have such an attempt, so the last 1,024 of those are kept besides (`TestAnAttemptThatItsRepetitionHasOvertakenIsNotDoubled`). Any finite memory has a bound; this one takes 1,024 more repeated writes to pass.
And after any change of worker, a second handle of 3e6ac60 gave `keep t delete` again. Each note now has the last 64 bytes of the input (`TestOtherInputForAPlaceThatIsTakenIsRefusedByTheNextWorker`). Refusing all that cannot be compared would break the repetitions that the manual of 3e6ac60 allows. Both tests failed before.

Someone who did not write that read the order of the remembered writes through their listing and recall, and the tail through a killed write and a worker of 3e6ac60, and found nothing new. Its two limits stay, and now have tests.
The first is mended below: the late attempt has no offset, says that it is the first, and carries the age that it had when sent. It is the same as a new write in all but its id, which a finite memory must forget.
`TestKnownTwoHandlesWithoutRequestIDsLoseBytes`: the same bytes at the same offset are exactly the repetition that 3e6ac60 promises to leave out. Other bytes are noticed only within the tail.

**The overtaken attempt is now refused.** The bound was found by someone who did not write the fix, as above. A finite memory must forget ids, but it can err to one side only: a repeated write that leaves the list goes into a Bloom filter of 64 KiB, which is listed in the log with the others.
An unknown id that the filter may have gets `aborted`, unless its offset shows it to be newer than all that is forgotten. The packages always give one.
The fix's author also found that a caller who sends `Stet-Waited` without `Stet-Attempt` never had a write marked as repeated, so that 1,024 later ones were enough. All of its writes now count as repeated.
The cost is a needless `aborted` for a write without an offset: one in 5 million after 10,000 forgotten repetitions at one command, one in 3,000 after 30,000, and one in 7 after 100,000.
`TestAnOvertakenAttemptIsRefusedOnceItsRepetitionIsForgotten` failed before, and replaces the known test. In `TestARepetitionWithoutAnOffsetThatComesTooLateIsRefused` the first attempt now says that it is one, so that it is still forgotten.
That left a caller that repeats an id under `Stet-Attempt: 1`, over 1,024 writes later, as a program does that passes its own id to two calls of the Go client.
That client now marks such an id with `Stet-Reusable`, and the write is remembered as a repeated one, at the cost above. `TestAnIDThatIsPassedToTwoCallsDoublesNoWrite` fails without it.

**Attempt to break it,** by an independent tester. The filter was read, and not run on a cluster. Its listing, its recall and the order of the checks gave no lead.
`TestARepetitionWithoutAnOffsetThatComesTooLateIsRefused` is as strict: its first attempt would now be kept as a repeated one, and only as a first attempt does it still reach the refusal by age.

**Another attempt,** by a second independent tester. For `Stet-Reusable`, its test passed five times, and reading the change found nothing.

## A write with only an offset is refused if it overlaps

The same bytes at the same offset are either a repetition or a second writer's, and nothing tells which. So the answer is now `aborted`. The controller gives such a write a name of its own in `Stet-Call`, so that its own repetitions at the next worker still go on where they stopped.

**Wrong guess.** The study would delete the comparison of tails, and refuse every overlap at the worker. But uploads are written by place, also by controllers of 235eed42, and a repeated `PUT` begins again at 0. They would have failed at each move.
The tail also still tells a repeated upload from one with another body, and places a write that a worker of 235eed42 has begun. So it stays, for those alone.

**Not chosen.** Making up a request id for the write: a worker of 235eed42 would then append an overlap, and double it.

**Cost.** A caller that repeats by offset gets `aborted` after a lost answer, and must give a `request_id`. The packages have done so since 235eed42.

**Tests.** `TestAWriteWithOnlyAnOffsetIsNeverLeftOutForAnothers` replaces the known test. `TestAWriteWithOnlyAnOffsetIsRefusedIfItOverlaps` fails on 235eed42.

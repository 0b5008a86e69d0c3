# `send_stdin` returned, and the input was dropped

**How it showed.** `keep ` and `do not delete` arrived as `keep t delete`.

**Cause.** Each handle counted the offset by itself, and the worker took any bytes below its count for a repetition.

**Fix.** `WriteCommand` has a `request_id`. The command's notes record how much of each request it has taken, so a repetition adds only the rest, even after another's input. With an id, `offset` is only the least that the command must have, which still reveals a failover. Python's handle has a lock. A write by offset alone, as from a client of 3e6ac60, is compared with the last 16 KiB of input, and refused with `aborted` if it differs.

Such an old client is still not told if its bytes equal those at that place, or if the actor has changed workers since. A worker of 3e6ac60 ignores the id, and behaves as before. So the controller still answers `aborted` if it loses the worker during a write without an offset.

**Cost.** A field in the protocol and one in the notes, which older readers ignore. The last 1,024 requests are remembered, and 48 once the log has dropped their notes.

**Tests.** `TestOnlyARequestsRepetitionIsLeftOut`, `TestTheRestOfARequestFollowsAnother`, `TestOtherInputForAPlaceThatIsTakenIsRefused`, and "all input arrives" in both packages; each fails without the fix. The case passes, and so do the `sdk` tests of 3e6ac60 on the new binary.

**Tried.** Only reasoned about: keeping the ids in the actor's log of past requests. Keystrokes would push out the exit codes of commands.

# Paused sandboxes were deleted, and resumed ones never expired

**Found by** models as testers of the clients, the calls and upgrades.

**How it showed.**

- A paused sandbox was deleted at its timeout: after a `setTimeout` beside the pause, after a host or controller died in the pause, when the pause outlasted the timeout, and always with Stet's own packages.
- A `connect` beside a pause lost its timeout, and one whose controller died left the sandbox with none. Two at once rebooted it twice.
- Requests woke an actor with `--idle-after` that its expiry had suspended. E2B's service took sleep for a pause.
- A leader of version 4 removed an actor that `--suspend-at-expiry` had suspended.

**Cause.** "Suspended", "does not expire" and "no timer wakes it" were separate writes, which a caller made one after another. Heads were stamped for version 4 whatever their spec held.

**Fix.** A suspension has a reason (`spec.Rest`). It is in the index with the wish, so the reaper leaves a pausing actor alone and any leader finishes the pause. The swap that suspends stores it, and clears `wake_at` and, for a pause, `expires`.
A lifetime without an end is stopped, and an update keeps it so. The reaper starts it when it sees the actor run, whichever call caused that. Reboots share a request id. A head is stamped by what its spec needs.

**Not chosen.** A flag in the spec, "expires only while it runs". An older leader would ignore it, so it needed a new stamp and could not be used during an upgrade. And each way out of a suspension would have had to renew the lifetime, or lose the actor at once.

**What failed.** At first a resumed actor showed no end until the reaper had come by, and E2B's `endAt` lay in the past. It now shows the earliest end.
A model that tried to break the fix found that a plain suspension before the reaper's next look left the lifetime stopped. That swap now starts it (`TestASuspensionJustAfterAResumptionStartsTheLifetime`).

**Cost.** One more swap after a resumption. No use wakes a paused sandbox that has a timeout. Under a leader that is not upgraded, `pause` still takes two writes, and ends the lifetime.

**Tests.** `TestAPauseStopsTheLifetimeUntilTheActorRunsAgain`, `TestAnInterruptedPauseStopsTheLifetime` and `TestNoUseEndsAnExpiryOrAPause`.

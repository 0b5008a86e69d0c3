# E2B's calls that meet each other

**Found** by a model as tester, with no fault. E2B's service decided from an actor that it had read earlier.

| How it showed | Fix | Test |
|---|---|---|
| `connect` beside `setTimeout(1 h)` left the shorter timeout, and the sandbox was deleted | An update can name the expiry that it has seen, and then shortens no other. The head's swap decides. A resumption's two updates do the same | `TestAnUpdateShortensOnlyTheLifetimeThatItHasSeen` |
| A command and a request to a port rebooted a paused sandbox twice, since request ids are kept for each tenant and a port's call has none | A restart can name the generation in which the actor must still be suspended | `TestOneSuspensionHasOneRestart` |
| With `autoResume`, the call that met the timeout's pause was told that the sandbox had been killed | A use within a second of the timeout, or after it, gets the new timeout at once | `TestProtocol/together/busy` |

To repeat the third call after a resumption was rejected: it has several steps, of which one may have acted.

**A wrong guess.** I took it that an earlier leader ignores the new field. It refuses such an update, so no sandbox resumed during an upgrade, as a tester showed. The field is now sent only from version 6 (`TestAnEarlierLeaderIsSentNoSeenExpiry`).

**Left.** Neither condition holds until the upgrade is over. A call still fails if it meets an explicit `pause`, or if a later step of it meets the timeout.

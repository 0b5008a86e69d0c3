# sdk-8: attaching again left out what a dead connection had swallowed

**Found by** an independent tester of the clients.

**How it showed.** The connection of `exec --session` fell silent, and the user attached from elsewhere. Lines 11 to 28 of 100 were printed by neither, with no warning.

**Cause.** Output counted as had once the worker had sent it.

**Fix.** The client of a named session confirms each piece after it has written it. A new caller begins after the last confirmed one. One that displaces another first waits up to a second for that one's confirmations. The place is saved with the command.

**Cost.** A small message for each piece. What a caller had written and not yet confirmed comes again: no protocol can avoid both that and a loss. New fields in the protocol and in a command's notes, which earlier releases pass over: with an earlier client or worker the bug stays.

**Test.** `TestASessionGoesOnWithOutputThatWasSentAndNeverArrived` fails without the fix.

**Attempt to break it,** by an independent tester. The first case passed. An `exec` was stopped for half a second and killed, and the next gave the rest: 40 lines of 40, none twice, also through controllers of 3e6ac60. With that release's client or worker about ten were missing, as said above. It held.

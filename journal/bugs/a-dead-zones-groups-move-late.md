# A dead zone's groups moved after 12.5 minutes

**Found by** a model as tester. The manual says 10.

**Cause.** Each store node looked for long silent members every 2.5 minutes from its start. Nodes that have started together all look at once.

**Fix.** They look every 15 s, in their own memory.

**Test.** `TestAMemberIsFoundAwayAfterAboutTenMinutes` checks only the sum of the two periods. On a local cluster of six store nodes, the roster changed 10 minutes and 6 s after a zone's death.

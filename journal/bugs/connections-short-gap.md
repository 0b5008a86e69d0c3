# A gap of 2 s to an egress node reset connections

**How it showed.** An egress node's host was cut off for 4 s, and a connection through it was reset, although the node would have waited.

**Cause.** The worker gave up on a silent host after 2 s, and the forwarder on the worker after 5.5 s.

**Fix.** Both wait 5.5 s. The worker sends a new first packet every 0.5 s, as TCP's own repetitions could miss the end of the gap.

**Cost.** An actor hears of a forwarder's death after about 5.5 s, not 2.

**What is left.** A gap of over 4.5 s can still reset. An egress node cannot tell a gap from a worker's death, after which it must reset the far end within 6 s.

**Test.** `TestAConnectionOutlastsAShortGap`, on a simulated clock, fails with the old limit. The script with a gap of 4 s on a cluster passed with the fix, and was removed, as it depends on timing.

**Attempt to break it.** Someone who did not write it read both sides' limits, and ran the test 20 times. It held.

# A long partition reset a durable connection that had carried no byte

**Found by** a model as tester, with a gateway that was cut off for 170 s.

**Cause.** [An earlier fix](four-more-resets-of-durable-connections.md) took every stream without bytes for one whose opening the gateway had given up.

**Fix.** A gateway that gives up hangs up. A session that has timed out waits like any durable one.

**Test.** `TestADurableConnectionThatWasNeverUsedOutlastsAPartition`.

# Two nodes of one name (open)

An independent tester gave the lead. Both cases need an operator to issue a name that is in use, which `stet issue` allows so that a machine can be replaced.

| Case | What happens | Test |
|---|---|---|
| A second worker starts under a live worker's name | It takes the name, and the first stops with "another worker has taken the name". The first's actors fail over and lose their unsaved work, which `last_loss` reports. | `TestKnownASecondWorkerOfOneNameEndsTheFirstsLease` |
| A gateway has a controller's name | `node ls` shows whichever announced itself last. | `TestKnownAGatewayHidesAControllerOfItsName` |

**Cause:** a worker's lease record, and the index's record of a controller or gateway, are kept by name alone.

**Why it is open:** both were reproduced on real nodes, and no fix was built. Refusing the second worker changes how a lease is taken over, on which every restart and replacement rests. Keeping members by role changes the index's keys, which the previous release reads.

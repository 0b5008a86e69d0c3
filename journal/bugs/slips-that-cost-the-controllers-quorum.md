# Two slips that cost the controllers their quorum

**Found by** a model as tester, who made one slip in each of the operator's procedures.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a change of key, one controller's bundle was started on another's machine. The live one lost its vote and exited, and no call was answered | The directory goes by the name, so it was empty. A rejoin replaced the member at that address without asking whether it ran | A controller asks for no vote while another etcd answers at its own address | `TestAControllersBundleOnASecondMachineAsksForNoVote` |
| Two of three controllers were revoked. An outage of the store alone then froze every actor. A regression | `revoke` counted only those still listed, but a worker's lease counts those in its bundle | It refuses to leave under a majority of the bundle's | `TestASecondOfThreeControllersCannotBeRevoked` |

**Rejected.** Having the others probe the member. Those of an earlier release would not.

**Cost.** One request before a rejoin. To revoke a second controller that is up, its successor must be added first.

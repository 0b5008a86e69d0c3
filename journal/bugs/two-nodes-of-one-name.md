# Two nodes of one name

An independent tester suspected it. Both cases need an operator to issue a name that is in use, which `stet issue` allows so that a machine can be replaced.

## A second worker

**How it showed.** It took the name, and the first stopped with "another worker has taken the name". The first's actors lost their unsaved work. Under systemd the two would take turns for ever.

**Cause.** Opening a lease replaced any of that name, since that is how a restart works.

**Fix.** The lease's record names its *home*: the kernel's boot id, and the device and inode of the worker's directory. The directory's lock shows that a predecessor in the same home is gone, so a restart opens at once, as before.
From any other home, the newcomer waits, and asks the leader with `Contest`:

| The lease | The newcomer |
|---|---|
| Has ended, by the leader's word | Opens |
| Has been seen sealed for a whole grant | Opens. This serves under a leader of 235eed42 |
| Is heard a whole grant after the newcomer came | Exits, and names the other's address |

`Contest` also makes the leader watch a lease that it did not know, as after a lost index, and exempts a silent one from the limit on failovers. Otherwise 2,000 rebooted workers would take 100 s to return.
A record of 235eed42 has no home, and its address stands in. A lease that the fence's note names is always the process's own.

**Options, on paper.**

| Option | Why not |
|---|---|
| Wait until the record stops changing | My first thought. A healthy worker renews with the leader and never writes its record. |
| Wait for a seal alone | No leader seals a lease that it does not know. And a live worker's lease is sealed now and then, after which the two would race for it. |
| Call the other's address | A partition looks like a death. |
| Go by the address alone | A copied configuration has the same one. |
| A random id in the directory | A cloned disk has it too, and a full disk cannot write it. |

**Cost.** A worker that has rebooted needs a leader before it opens a lease; it could be given no actor without one anyway. If its machine is back in under 5 s, it waits out the rest.
Under a leader of 235eed42 that has lost its index, a rebooted worker that no head names waits until the controllers are upgraded. A newcomer of 235eed42 still takes a name by force.

**Tests.** `TestASecondWorkerOfOneNameIsRefused` and `TestAnotherMachineTakesADeadWorkersName`. In the simulator, `TestANamesakeEndsNoLiveLease`, `TestRebootedWorkersAreSoonBack` and `TestRandomFaultsWithRebootsAndPlannedRestarts`.

**Run** on a local cluster, with one worker's identity copied to another machine: the copy exited after 6 s, again and again, and the first's actor kept its epoch. When the first host was killed, the copy was ready under its name in 1 s.

## A gateway with a controller's name

`node ls` showed whichever had announced itself last, as members are kept by name. The controller now wins; the gateway's announcement is refused, and it logs that. It goes on serving, so that an upgrade stops no traffic.
Keys by role would list both, but 235eed42 could not delete them, and `node rm NAME` would be ambiguous. The test is `TestAGatewayHidesNoControllerOfItsName`.

# inventory A3: a restore on the same kernel gets other device numbers

**Showed** once in `TestKinds/numbers`, beside many other tests and clusters. `/usr` had the first of a spare set, so its own number was not in the pool at the restore. Two causes fit, and the log does not tell which it was.

**Causes.**

- A sandbox's end kept the machine's lock for at most 50 ms while its overlays had other users, probably children that had yet to close their copies of descriptors. With twelve tests at once on four busy cores, 2 of 468 ends gave up. The number then comes free beside other starts, and any of their mounts may get it.
- Clusters on one machine do not know of each other's slots. A new actor of one could take the numbers of another's that was between two sandboxes.

**Fix.** The end waits for up to a second, and no longer keeps the worker from forking meanwhile. Of 545 ends under the same load, the slowest took 262 ms.
The pool notes which worker took each number. For a minute after it comes free, another worker takes it only for an actor that had it.

**Cost.** An overlay that stays in use delays a machine's other starts for a second. With several workers on a machine, a new actor more often gets a spare set.

**Left.** Other software can still mount in the moment in which a number is free, and a killed worker's numbers still come free outside the lock. There is no test of either.

**Tests.** `TestCloseWaitsForAnOverlaysLateUser` and `TestAStrangerLeavesTheNumbersOfAnActorThatIsBetweenSandboxes` each fail without their fix.

**Attempt to break it.** A second look timed the wait on a busy machine, while four actors with open host files were moved, suspended and removed at once. Of 33 ends of a sandbox, the slowest waited 6 ms, and none left a number behind.

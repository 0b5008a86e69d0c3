# A worker whose link to the pool of device numbers was removed started nothing

**How it showed.** A tester ran a worker in a pid namespace of its own with the host's `/run`. It and the host's workers removed each other's links, and then every start failed with "no process holds the pool". I read the cause, and did not repeat that on a shared machine.

**Causes.** A holder made its link once, and the builder, which is another process, finds the pool only through a link. And a link through `/proc/PID` looks stale from any other pid namespace.

**Fix.**

- `Hold`, which each start calls, checks that others can find the pool and links again if not. So does the holder's watch, each second.
- A link's name has its pid namespace, and only that namespace judges it. The previous release reads the first two numbers of a name, so it follows the new links. It still removes foreign ones, which then come back.
- Putting the link back is not enough: a worker that started meanwhile has made a second pool, which is empty, and builders would use whichever link sorts first. So all holders go over to that one, and the other ends and frees its numbers.

**Not chosen.** A bind mount of the namespace would need no pids, but outlives the last worker. A socket that passes the descriptor would hang behind a stopped holder.

**Left.** Workers in different pid namespaces keep a pool each, and the later one gets few numbers. Its actors start, under other numbers. The links of a pid namespace that has ended stay until `/run` is cleared.

**Tests.** `TestHoldPutsItsLinkBack`, `TestAPoolThatWasMadeWhileTheLinksWereGoneJoinsTheOther`, `TestOnlyStaleLinksOfThisPidNamespaceAreRemoved`.

# check-20: a move failed half a minute after a fault

**Found by** the check of the promises at b960b87, seed 15012, which someone who wrote none of the product ran.

**How it showed.** A move failed with "block server ended", 28 s after all block servers of its target had been killed. The actor ran on at its source, and lost nothing.

**Cause.** A worker launches the block server and the sandbox's builder ahead, for an actor that may come. The fault had killed such a server too, and the next start used it.

**Fix.** If either cannot be given its orders, it has done nothing, and a new one is launched.

**Cost.** None.

**Tests.** `TestAServerThatDiedBeforeItsUseIsReplaced` and `TestABuilderThatDiedBeforeItsUseIsReplaced` fail without the fix.

**Attempt to break it,** by the tester who found it. At b960b87, five episodes of `block-servers-die` left ten lines of "open volume: block server ended" without "context canceled" in the workers' logs, from six failed rebuilds.
At ef27f59, sixteen episodes left none, and broke no rule: twelve in a row in seed 15034, and one in each of seeds 15030 to 15033. That story kills no waiting builder.

# operator-8: `down` named no loss if no worker was alive

**Found by** an independent tester of the operator's tools.

**How it showed.** After the only worker had been killed, `stet down` succeeded. Its actor came back from an earlier checkpoint.

**Cause.** With no worker's process left, `down` asked the controllers nothing.

**Fix.** It always asks.

**Cost.** It then starts the stores and controllers that are down, as it does beside a live worker. `--no-save` skips that.

**Test.** `TestDownNamesWhatTheLastWorkerHasLost` fails without the fix.

**Attempt to break it,** by an independent tester. The case passes. With only suspended and exited actors, `down` named no loss and took seconds, with all workers dead and with all stores and controllers dead too.

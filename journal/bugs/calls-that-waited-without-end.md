# Durable calls hung while the store was down, and listings beside paused sandboxes

**Found by** a model as tester of the clients.

**How it showed.** With two store nodes down, `files.write` gave no answer in 150 s. After two sandboxes had been paused in large listings, every other large listing of their tenant hung.

**Cause.** The wait for the checkpoint had no bound. A listing waited out a suspension while it held one of its tenant's two places.

**Fix.** That wait ends after 70 s, and a second more for each 50 MiB of memory, with `aborted`. A listing fails when its actor is suspended, as one that begins a moment later does.

**Cost.** A store that is slower than that fails durable calls, which have taken effect. A package's kill after a timeout stays durable, so that no failover revives the command, and can take as long.

**Test.** `TestADurableCallEndsWhileTheStoreIsDown` and `TestAListingDoesNotWaitOutASuspension`.

# Routine commits were acknowledged on a lost pack for 3 s

Left open by the model that had made the store note its losses.

**Cause.** A routine commit went by the worker's last poll of the notice.

**Fix.** The node that notes a loss alerts all others, and each says so in its next answer on every commit stream. The worker then reads the notice before it acknowledges that very commit, and refuses it if it needs the lost pack.
Reading the notice for each commit would send one group 25,000 reads a second in a fleet of 2,000 workers.

**Cost.** None without a loss. With one, a read for each stream and alert.

**Left.** A node that restarts or is cut off just then misses the alert, and its clients go by their poll. Damage that nobody has met is unknown in any case.

**Tests.** `TestARoutineCommitHeedsTheAlertInItsOwnAnswer` and `TestEveryNodeAnswersACommitWithAnAlertAfterALoss`.

# An actor that could not be restored was not shown as at risk

**Found by** a model as tester. `status` said "Work at risk 0s" for an actor whose every restore failed.

**Cause.** Only running and unreachable actors were counted. The alert on pending actors needs two minutes without a break, and such an actor is `starting` during each try. One whose restore blocks is `starting` nearly always, and `cp` waited for each try too.

**Fix.** The scheduler counts the starts that have failed since an actor last ran. From the second on it is unrestorable, in `status`, on the page, in `stet_actors_unrestorable` and in an alert, and `cp` and `logs` read what is saved at once. `export` and `restart` worked already.

**Test.** `TestAFollowerThatFailsEveryRebuildStillCommitsItsCut`.

**Left.** A restore that blocks takes over two minutes to fail, and a `restart` waits for that. A new leader counts from zero. A suspended actor is counted only once its resumption has failed.

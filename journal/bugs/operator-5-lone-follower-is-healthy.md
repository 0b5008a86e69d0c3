# operator-5: a controller without a quorum called itself healthy

**Found by** an independent tester of the operator's tools.

**How it showed.** With the leader and one more controller dead, the third answered `/healthz` with 200 for as long as it was alone.

**Cause.** The embedded etcd tells only of a new leader, and a watch inside its process goes on without any. So the dead leader's address stayed.

**Fix.** A controller forgets its leader once its etcd has had none for 3 s. A shorter gap, as in an election on a busy host, breaks no call that it passes on.

**Test.** `TestAFollowerThatIsLeftAloneIsNotHealthy` fails without the fix.

**Attempt to break it,** by an independent tester. The case passes. Twice, the leader and one more were stopped for 12 s. The third said that it had no leader, was healthy within 2 s of a quorum's return, and an `exec` lost no output.

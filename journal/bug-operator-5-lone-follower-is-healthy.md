# operator-5: a controller without a quorum called itself healthy

**Found by** an independent tester of the operator's tools.

**How it showed.** With the leader and one more controller dead, the third answered `/healthz` with 200 for as long as it was alone.

**Cause.** The embedded etcd tells only of a new leader, and a watch inside its process goes on without any. So the dead leader's address stayed.

**Fix.** A controller forgets its leader once its etcd has had none for 3 s. A shorter gap, as in an election on a busy host, breaks no call that it passes on.

**Test.** `TestAFollowerThatIsLeftAloneIsNotHealthy` fails without the fix.

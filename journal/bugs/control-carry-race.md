# A thaw raced with a routine cut

**How it showed.** As the one report of [a cluster under the race detector](../whole-cluster-checks.md).

**Cause.** Every thaw told the instance to carry no connections, which is allowed only between cuts. The thaw after a change of lease can come during one. It wrote nil over nil, so no harm is known.

**Fix.** The worker passes on only a change. That costs nothing.

**Test.** The fake instance of `test/clustertest` ends if it is told outside a handover, so no actor starts there without the fix.

**Attempt to break it.** By reading, a change is passed on only at a last cut and at the thaw that undoes one, where no routine cut runs. A further run of `test/clustertest` under the detector reported no race.

# `stet down` in a copy of a local cluster's directory killed the original's actors

Found by an independent tester of the operator's tools.

**How it showed.** After `cp -a` of a running cluster's directory, `down` or `up` in the copy ended the original's actors, which lost their unsaved work.

**Cause.** The copy had a cgroup of its own, but its `sandbox.json` files named the original's, and powering a node off destroys what those name.

**Fix.** Before that, it deletes each such file whose cgroup is not below the cluster's own. So the copy's workers do not find them either. A volume's server was already checked by its directory.

**Cost.** If a cluster's directory is moved without a `down`, its actors' cgroups stay, as those of its nodes always did.

**Test.** `TestACopyOfTheDirectoryLeavesTheOriginalsActorsAlone` fails without it. The tester's script passes, with `down` and with `up`.

**Attempt to break it,** by an independent tester. The first script passes, and the test did 12 times. By reading, 3e6ac60 gives a cluster the same cgroup, also through a link to its directory, so its actors are not taken for those of a copy.

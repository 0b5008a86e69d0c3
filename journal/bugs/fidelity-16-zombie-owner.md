# fidelity-16: a zombie came back as root's

**Cause.** No credentials were saved for it. A first thread that had exited got those of another thread.

**Fix.** The cut reads the user and group ids of both from `/proc`, and the restore applies them before the exit. The field is new.

**Not fixed.** The core flag of its status: only a real dump sets it, and that would go wherever the host's `core_pattern` says.

**Test.** `testdata/state/zombie_owners.c` failed without the fix. `zombie-owner.sh` passes.

**Attempt to break it.** A second look read the change, reran the case, and ran CRIU's suite, whose tests of zombies pass. It found nothing.

**Earlier workers.** 3e6ac60 would restore it as root's, so a zombie with other ids needs format 4. So does a thread in a `vfork` under `RLIMIT_AS` or `RLIMIT_DATA`, for which it may lack room.

**Attempt to break it,** by an independent tester, among workers of both releases and under controllers of each: such a zombie and such a `vfork` were kept from the earlier worker, and came back right on an upgraded one. But [so is every actor kept](placement-ignores-the-gates.md), so that says nothing of the gate.

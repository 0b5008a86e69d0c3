# A sandbox's root could not inspect an undumpable process after a restore

**Found by** a model as tester. Under `unshare -Ur`, `readlink /proc/PID/cwd` of a process like `ssh-agent` gave `EACCES`.

**Cause.** The kernel judges an undumpable process by the user namespace of its last exec. A restored process is a fork of init, and entered its own namespace later.

**Fix.** A cut notes that such a process has executed in the namespace that it is in. The restore then has it enter that at birth, and execute init's program there.
One that had executed outside stays closed. If entering early leaves no order of forks, the earlier routes are used.

**Cost.** A few readings of the kernel in a pause, and one exec in a restore, for each undumpable process in a sandbox.

**Test.** `TestProcesses/undumpable` failed before.

**Left,** in `sandbox-root-loses-undumpable-process.sh`. An exec would unshare the pages of a fork. And for those that become undumpable only later, every process of every sandbox would need one. Both err towards less access.

**An exec for every such process** was then built, by noting the namespace for dumpable ones too. The script and the tests of package `nest` passed.
But a restored child has its parent's namespace for this. A helper that had been forked before its parent's exec, and had made itself undumpable, could be inspected by the sandbox after a restore. Without the change it stays closed.
That errs towards more access, so it was undone. It would need an order of forks in which each exec falls between the right children.

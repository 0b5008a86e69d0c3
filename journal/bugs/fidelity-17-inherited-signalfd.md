# fidelity-17: a signalfd in an inherited epoll set never woke

**Cause.** Such an entry listens to the signals of the process that added it, and the first holder of the instance added all.

**Fix.** The cut reads whose wait queue the entry is on, and that process adds it. Without BTF, or in a stored generation, it is the first that holds the signalfd.

**Test.** `TestAFileIsItsInode/signalfd_of_a_child` failed on 3e6ac60, but only once the child first emptied the list of ready entries. `signalfd-in-inherited-epoll.sh` passes.

**Attempt to break it.** A second look had one adder close both descriptors, and another end (`signalfd_of_a_stranger`). Both entries came back, and the case passes.

# cut-6: a program with no free descriptor was never saved

**Cause.** Tracking needs a `userfaultfd` call in the address space, which failed with `EMFILE`. An untracked space is copied whole in the pause, and that was given up.

**Fix.** After `EMFILE` the call is made in a child that shares the memory and has an empty table of descriptors. A process whose limit is 0 stays untracked, and gets the [last-resort pause](cut-4-fork-for-each-task.md).
Raising the child's limit from the worker was tried, and is not permitted without `CAP_SYS_RESOURCE`.

**Cost.** The child uses a pid. A worker's death in that moment [left a zombie](what-a-killed-worker-leaves-in-an-actor.md).

**Test.** `TestAProgramWithNoFreeDescriptorIsTracked` failed without the child. `no-free-descriptor.sh` passes.

**Attempt to break it.** A second look reran the case, and the test on two cores, and read what the child could take from the program, such as its POSIX locks. It found nothing. The generator cuts programs at their limit of descriptors.

# inventory A10: wrong answers on a kernel without BTF

**Showed** by reading. Without BTF a mapping of an overwritten host file comes back on the new bytes, a closed client behind a full backlog and half a datagram are lost, a half-read system directory skips names, and a full terminal can echo twice. `stet doctor` called BTF optional.

**Cause.** No system call shows that state. For most of it a cut cannot even tell that it is there, and so cannot refuse it by name.

**Fix.** A worker, `stet up` and `stet doctor` refuse a kernel that cannot be read. That includes one whose overlay module has no types, which the doctor did not check. `STET_WITHOUT_BTF=1` overrides it.

**Cost.** Such a host needs that variable before its upgrade, or its worker does not start. A worker reads the kernel's types before its other work, and no longer beside it.

**Test.** `TestAHostWithoutBTFTakesNoActorsUnlessItIsTold` hides the types from a worker and the doctor. It failed before.

**Attempt to break it.** Someone who did not write it checked that the overlay module is loaded before its types are first read, and that a local cluster's workers inherit the variable.
A cluster that 3e6ac60 had run came up under this check. No kernel with that module, or without BTF, was at hand.

# inventory E1: some ordinary states are refused

**Open.** An actor in such a state runs on unsaved and cannot be moved. The error names the state, and the manual [lists them](../docs/fidelity.md#refused-by-name). Each needs a capture and a restore of its own, and none of those below was attempted.

**Test.** `TestKnownSomeOrdinaryStatesAreNotSaved` shows an open `/proc/self/fdinfo/0`, a thread with its own descriptor table, and `strace --seccomp-bpf`.

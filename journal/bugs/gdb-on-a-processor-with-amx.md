# A test failed on a processor with AMX

**How it showed.** On a Xeon with AMX, the step `print twice(21)` of `TestGDBKeepsItsProgramThroughMoves` failed with "Couldn't write extended state status". It fails likewise outside Stet:
gdb 13 writes back a register area of a size that it has fixed, and the kernel takes only the whole.

| Option | Verdict |
|---|---|
| A newer gdb | Debian 12 has none, and the set-up would need a second source of packages for one test |
| Skip the step where gdb cannot do it | Less strict on exactly those hosts |
| **Make the call by hand, and test the extended registers apart** | Chosen |

The test now sets the stack, the argument and the program counter itself, and is moved in the middle of the called function, which it was not before.
`TestATracerWritesExtendedRegisters` has a tracer write the whole area between two restores, with the size that the kernel gives.

**Checked** with `strace` on a host without AMX: the old steps make 121 `PTRACE_SETREGSET` calls, and the new ones none. It was not run on a Xeon.

**Attempt to break it, by a model that had not written the fix.** I compared the steps. The old one wrote general registers, memory and the extended registers through a restored gdb; the new pair does all three, and adds a move in mid-call. It is as strict. It passed in five runs of the suite under load, again without AMX.

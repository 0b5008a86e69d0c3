# An executable and its mappings were two files

**Found by** `TestProgramsLoadLibrariesOnARicherProcessor/through_ld` and `TestAUseThatItsMountHasSinceForbiddenIsRefused/noexec`, which failed every time on Linux 6.18.44.

**Cause.** The host's directories reach an actor through two overlays. That kernel names a mapping of such a file by the lower overlay, and `/proc/PID/exe` by the mount that the process used. A cut so has two entries for one file. Four places took them for one:

| Place | Effect |
|---|---|
| The loader of a process without an interpreter | Its trampolines were not widened, and it died on a processor with more registers |
| The test for a static program | A static program of the host saw its processor time go back after a restore. Nobody had noticed |
| The search for Go's system calls | The same, by reading, for a Go program of the host |
| The refusal of code on a mount that has become `noexec` | The mapping showed no mount, so the cut passed, and only its trial restore failed |

On any kernel, the two also differ once the actor has changed the mode of a host's program that runs.

**Fix.** `AddressSpace.Program` finds the executable's mapping by the address of its code. The refusal also asks for the executable's own mount, which is what a restore needs for `PR_SET_MM`.

**Wrong guess.** AVX-512 seemed to matter, since the first test is skipped without it. Giving both entries one number was considered, but a changed file and its mapping really are two.

**Tests.** Those two, and `TestProcessorTimeGoesOnInAStaticProgramOfTheHost`, which fails without the fix on that kernel.

# kernel-1: a restore killed a program whose `libcrypto.so` was being loaded

Found by an independent tester of the kernel's state. 3e6ac60 reseeded only forks, so for moves and failovers it was new.

**How it showed.** A program that was started in a loop died of `SIGSEGV` by the third move. Its library was linked with lazy binding.

**Cause.** A restore writes an address into the library's slot for `getpid`. If the loader had yet to relocate that slot, it then added its base to the address.

**Fix.** A slot that still has the file's value is left alone. Such a library has drawn nothing, so it has nothing to repeat.

**Cost.** One read of 8 bytes for each process with that library.

**Test.** `TestALibcryptoThatIsBeingLoadedSurvivesARestore` is cut inside the loader. It died without the fix.

**Attempt to break it,** by an independent tester: it held. The first case went through 40 moves, and the test passed 40 times.

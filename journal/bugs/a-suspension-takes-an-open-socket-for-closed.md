# A suspension took an open socket for a closed one, and failed the exit

**Found by** a model as tester. An actor that was suspended in the middle of a request exited with 74, although it had been told of the reset.

**Cause.** A suspension's cut saves a socket to an egress node as a direct one, and the list of sockets that the program holds left those out.

**Fix.** It has them.

**Cost.** The mistake also failed a program that never reads that error. Its loss now [goes unnoticed](two-edges-of-the-exit-code-for-last-bytes.md), as after a failover.

**Test.** `TestASuspensionFailsNoExitForASocketThatWasOpen`.

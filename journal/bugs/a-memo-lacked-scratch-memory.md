# A cut's list of mappings lacked one

**Found by** `TestFreezeDuringACut`, once, in a full run on a loaded machine. It then passed 105 times, as it did on d18bb8b5.

**How it showed.** The cross-check read a process's mappings again, and found 1 MiB of executable memory at the address of Stet's scratch memory, which the cut did not have.

**Cause, by reading.** A cut reuses the last list of mappings while the kernel's count of changes stands. That list leaves out the scratch memory, whose removal raises the count.
If a freeze fails the removal, and the count was read after the memory had been mapped, the next cut takes the old list for current. The program does not use that memory, so no restore was wrong.

**Fix.** A list that was read beside scratch memory is never reused. It never was after a removal that worked, so this costs nothing.

**Not shown.** No test forces that order, so the cause is unconfirmed. The megabyte stays mapped, and is then saved like the program's own.

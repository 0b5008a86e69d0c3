# core-10: a reading of the monotonic clock can mix two hosts

Found by an independent tester of the core. The last section has the present state.

**How it showed.** Of about 80 children that each held a `clock_gettime` under a handler at another instruction, one or two read a time 5.9 s in the past after a suspension of 5 s.

**Cause.** In a time namespace the vDSO reads the host's clock, checks its sequence count, and only then adds the namespace's offset. Between the last two, a restore gives an old reading the new offset.
A thread that a routine cut [leaves inside the vDSO](known-4-clock-reader.md) has the same few instructions, and so has a stopped job.

**Fix, for threads.** A restore finds those instructions in the saved image of the vDSO, and sends a thread that is at one back into the loop, as if the count had changed (`memory/readings.go`).
That needs no arguments and nothing new in a generation, so older ones gain too. It passes over a thread that a debugger traces.

**Cost.** One pass over the image in each restore.

**Test.** `TestAClockReadingThatARestoreInterruptsIsOfOneHost` stops a child at each instruction of a fine and of a coarse reading. Both failed in five runs of five without the fix.

**Other builds.** Only one form is accepted, that of the Linux 7.3 on which this ran. The vDSO of Debian's 6.12 was read too. It works out the offset's address after the check, in the coarse reading in a register that the loop still needs,
so going back would be wrong there. Nothing is changed on such a kernel.

**Why it stays under a handler.** The frame can be anywhere in memory. These were only reasoned about.

| Remedy | Obstacle |
|---|---|
| Start the call again, or correct its result | Its arguments are in registers that differ with each build of the vDSO, and a handler's frame can be anywhere in memory |
| Keep the old offset readable | Both calls read it from one page of the kernel's, which a namespace cannot change |
| Leave a stand-in with the old offset at the vDSO's address, as for another kernel's | The frame may be anywhere, so each restore of each process would add a copy and a jump, and a stand-in takes no thread that is inside |
| Have the replacement of `clock_gettime` check for a restore, as for processor time | It is put in by the first restore, after the call began |
| Rewrite the vDSO so that those instructions lead back, and new calls add the offset inside the loop | Each process gets a private page of code that no cut saves or recognises, and a frame can outlast the next restore in that too |
| Step the thread out at the cut | A tracer's death would then kill the program, and it does not reach a handler's frame |

**Test of the rest.** `TestKnownAnInterruptedClockReadingMixesTwoHosts` holds a call at each instruction.

**Attempt to break it,** by an independent tester: it held. In this kernel's code each of the twelve places leads to a loop that sets both sums anew. The test passed 20 times, and the first case, which is under a handler, still fails.
On a kernel with another form that test would have failed, although a restore changes nothing there. It is now skipped with that reason, and `TestOnlyOneFormOfAClockReadingIsRepeated` checks the forms on every kernel.

Another tester checked the skip. The test still runs on this kernel. It is less strict in one way: a fault that hides this kernel's form now skips it. Of three faults put into the matcher one did that, and the test of the forms failed for it. Neither test noticed the other two, which this kernel's readings do not meet.

## Under a handler, and on every kernel

**Frames anywhere.** "The frame can be anywhere" was taken to mean a search that ends loads on demand. But every page passes through the worker on its way in, whenever that is. The kernel aligns a frame so that its RIP and segments
lie at fixed places of one cache line, so the search is one comparison for 64 bytes. The restore's source of pages now sends such frames back (`memory/frames.go`). The page does not count as changed: going back is the same at every restore.
The search ran at 20 GB/s from memory and 68 GB/s from the cache on an AMD EPYC, so it adds 15 to 50 ms of processor time for each GB, spread over the loaders. A frame that is left over from a handler that has returned is changed too, which nothing reads.

**Unknown forms.** Debian's 6.12 was disassembled again. Its coarse reading overwrites two registers that the loop needs, so no going back works. Instead the call is finished with the old data: a cut records the namespace's offsets and where
its kernel keeps the clocks, which it finds by looking for the present time in its own data. If a thread, or a frame in the top 64 KiB of its stack, is inside a vDSO of unknown form, the restore leaves a stand-in with that data, as for another kernel's.
The stand-in's count is 0, so a reading that has yet to check it starts again and ends in the system call. One that is past the check adds the old offset to the old time.

| Option | Verdict |
|---|---|
| Refuse a cut with a thread inside an unknown form | A stopped job would go unsaved for as long as it is stopped. |
| Emulate the last instructions with the old offset | It suits any form, but the result depends on the restore, so the page would have to count as changed, also in a load on demand. Only reasoned about. |
| A stand-in for every thread that is inside, on every kernel | One mechanism less. But each costs 24 KiB and two jumps for good, and generations of the release before have no data. |
| A stand-in at every restore on such kernels | It would cover frames anywhere, and grow without bound in an actor that is often resumed. |

**Tests.** `TestAClockReadingThatARestoreInterruptsIsOfOneHost` no longer skips. `TestAClockReadingOfAnUnknownFormIsFinishedWithTheOldData` takes the other way on any kernel, for four clocks, in stopped jobs and under handlers.
The former known test is `TestAClockReadingThatAHandlerHoldsOnAnotherStackIsOfOneHost`. No 6.12 was booted: its image was only given to the matcher and to the search for detours.

**Open:** an unknown form together with a frame on a stack that no thread is on. That frame is seen only as its page loads, when the vDSO has its place. The former known test skips on such a kernel, and
`TestKnownAClockReadingOfAnUnknownFormOnAnotherStackMixesTwoHosts` shows the bug on all. The next thing to try is to put the stand-in in after a load that is not on demand.

## Traced threads, and frames that are seen as they load

**Attempt to break it, by a model that had not written the fix.** A debugger stepped a child to each instruction of a reading, and two read a wrong time after a restore. Such a thread cannot be sent back, so its process now gets the stand-in with the old data,
but only if it is at one of the instructions in question. `TestAClockReadingOfATracedThreadIsOfOneHost` also checks that each stays where it was.

**Unknown forms.** The restore notes the frames inside the vDSO as their pages pass, and puts the stand-in in after the load. Forks share pages that only one of them loads, so there is one list for all. It is the same search as for the known form, which such a kernel did not make before.
A frame that a handler has left behind costs a stand-in too, once. The former known test passes as `TestAClockReadingOfAnUnknownFormIsFinishedOnAnotherStack`, and its sibling skips on no kernel.

**Still open:** that frame in memory which is loaded on demand, since the program runs by then. The known test now loads so. These were only reasoned about.

| Remedy | Obstacle |
|---|---|
| Load nothing on demand on such a kernel | Only one build is known to have the known form, so most hosts would lose that for every large actor. |
| A stand-in at each such restore | Three mappings and two jumps more for each reading, for good. An actor that is woken often reaches its limit on mappings. |
| Map a spare copy with the old data, move a late frame and its pointers to that, and unmap it after the load if unused | That page must then count as changed, which the loader cannot express. It is the next thing to try. |

## Frames are seen on their way out

By a third model. Each page passes through the worker when it is staged too, long before any restore. On a kernel of unknown form the same search now runs there, and a cut lists the pages that have had a frame inside a vDSO.
A restore reads those first, from every space, so the stand-in is decided as for a whole load. The list has addresses and not the frames themselves: one that has since been overwritten, as Go's soon are, would otherwise cost a stand-in at every restore.

**Cost.** Nothing on a kernel of the known form. Elsewhere the 15 to 50 ms for each GB that were measured above, and one more fetch before the program runs if the list is not empty. Neither was measured again.
A generation that 235eed42 has saved has no list, and so is as before until those pages change.

**Test.** `TestAClockReadingOfAnUnknownFormIsFinishedOnAnotherStack` now also loads on demand, as the known test did. No 6.12 was booted.

**Judged by a model that had not written the fix.** With the list taken out of a cut, as 235eed42 would have saved it, the clock went back in 3 of 3 runs. That is a wrong answer, so the row is back for such generations.

## Generations of version 4

**Open:** `TestKnownAClockReadingThatThePreviousReleaseSavedMixesTwoHosts`. To load such a generation at once made that test pass in 3 of 3 runs, and fixes nothing. The test had only taken out the list, but 235eed42 saves no offsets either, so no stand-in is ever made for it.
Without both, a stopped job and a handler on its own stack each read a wrong time in 3 of 3 runs, with nothing loaded on demand. The test and the row now say so. That release's own restores do the same.

The reading is the old host's time, in registers that differ with the build, plus an offset that was not saved. So its true value is lost. Any time up to the restore would do in its place, but to give one means finding those registers.
That takes an emulator for the rest of the function, or a matcher for each build. Neither was built.

**To start the call again, or to replace its result at the return,** was tried by a fourth model. Both need the call's arguments. A program stepped through a reading in a time namespace on Linux 7.3, and looked for them in the registers.

| Clock | Instructions | With the result's address in some register | With the clock's number | Either at the return |
|---|---|---|---|---|
| `CLOCK_MONOTONIC_COARSE` | 65 | 60 | 21 | No |
| `CLOCK_BOOTTIME` | 116 | 111 | 109 | No |

No register held either throughout, so both ways need to know the build after all.

**Left to try,** and only reasoned about: step a fork through the rest of the call, under a stand-in whose offsets are marks. The marked register shows the old host's time, and with the cut's that gives an offset that is large enough.
But frames are found only by loading everything first. So every generation of version 4 on such a kernel would lose its load on demand, and a stale frame from an earlier host would give a wrong offset.

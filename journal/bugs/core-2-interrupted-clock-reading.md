# core-2: a handler that had interrupted `getrusage` crashed after a restore

Found by an independent tester of the core.

**How it showed.** Five of six children that called `getrusage` under a slow `SIGALRM` handler died of `SIGSEGV` in their first restore.

**Cause.** A restore overwrote the first 12 bytes of the function with a jump. The signal's frame led back to byte 7, in the middle of its address.

**Fix.** No search finds every frame, since a handler can switch to a stack anywhere in memory. So only the first instruction is replaced, by a jump of 5 bytes to a long one in the unused end of the library's last page of code.
Every other instruction stays where it was. That needs a first instruction of 5 bytes or more, as glibc's have, and 64 unused bytes.
Otherwise the top 64 KiB of each thread's stack are searched, and a function that a frame leads into waits for the next restore.

**Beside it.** The same tester read that ThreadSanitizer reserves the replacements' address, so that processor time started afresh. They now have a second place, just below position-independent programs.

**Cost.** One more private page in such a process. A worker of the release before keeps a short jump or overwrites it, and leaves a table in the second place as it is.

**Test.** `TestAHandlerReturnsIntoAFunctionThatReadsAClock` holds a handler at each of the first four instructions of the three functions. All five forms failed without the fix.

**Left.** The search misses a frame on a stack that no thread is on, where a library has short first instructions. `TestKnownAHandlerOnAnotherStackReturnsIntoAJump` shows the crash. Replacing a single short instruction has no room for a jump, and reading all memory would end loads on demand.

**Attempt to break it,** by an independent tester. Three processes of two threads read six clocks, two of them under a slow handler, through six restores each: dynamic, static, and under ThreadSanitizer and AddressSanitizer. The dynamic and static ones also came from a worker of 3e6ac60 that had put in its own jumps, and the dynamic one and a Go program went through failovers. No reading went back and nothing crashed. The way back to such a worker was not tried, since [placement refuses it](format-4-states-without-a-gate.md). The tests passed 10 times.

## Never more than one instruction

"A single short instruction has no room" is true, but it need not be the first. A prologue only pushes, moves the stack pointer and copies arguments, and all that can be undone. Package `detour` finds the first instruction of 5 bytes or more, and returns
the code that undoes what comes before. A frame before that instruction runs into it, and one behind it runs the old code to its end. So the search of stacks is gone, except for Go's function, whose handlers stay on their signal stacks.
A library with no spare bytes gets a page for the long jump, within reach of the short one. A function whose prologue is unknown is left alone.

| Option | Verdict |
|---|---|
| Redirect the imports | A static program has none, and would lose the time that it keeps today. |
| Overwrite only the first byte, and take the next four as the distance | In the test's function those lead into its own code. |
| Mend frames as pages load, as for the vDSO | The old instructions would have to be copied elsewhere, and a second restore would meet the stored frame again. |

Disassembling Debian's musl showed that its `times` has 8 bytes, and was too short for the old jump. The whole library was passed over for that, against what the manual said.

**Tests.** The known test is the case `short and switched`, and `no spare bytes` is new. `short instructions` no longer gets a second restore to catch up.

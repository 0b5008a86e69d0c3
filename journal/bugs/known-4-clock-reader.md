# known-4: a program that reads the clock goes unsaved

**Showed** on two busy processors: in 45 s such an actor was saved 5 times against 71, with pauses of up to 402 ms.

**Cause.** A thread inside the vDSO was let go up to 128 times for 40 µs. On a busy host it had not run by the next interrupt, each nudge cost a wait for a processor, and the stop ran out of time with ever longer limits.

**Fix.** Nudges are bounded by time (`Options.Nudging`), and only the stop for a capture makes any. A nudge that left the registers unchanged is followed by a longer one. A routine cut nudges for 10 ms and is then taken inside the vDSO. A requested one repeats such short stops for 1.5 s, and a move nudges for up to 8 s. The case then gave 65 cuts against 79, and 60 ms.

**Cost.** On a busy host more routine generations of such a program need the same vDSO at their restore.

**Test.** `TestSlowNudgesDoNotUseUpTheLimitOfAStop` fails if the bound is taken out. `TestACutLetsThreadsLeaveTheVDSO` is unchanged, and passed twice beside 8 busy loops on two cores of a machine at a load of about 70.

**Tried.** With 1.5 s for moves too, and nudges that fell back to 40 µs after each success, that test failed beside 16 loops: 10 of 40 held cuts were inside. The final code was not run beside 16. Single steps and breakpoints were not tried: either kills the program if its tracer dies.

**Attempt to break it.** Beside 16 busy loops on two cores `TestACutLetsThreadsLeaveTheVDSO` failed, with 25 of 40 cuts inside. Only 3% of nudges end outside, each took 24 ms, and a requested cut's 10 ms allowed none. Such a cut now first nudges the thread that was inside, for up to 400 ms, while the others run (`Options.Lead`; commands' streams wait). With only that the test failed once in three runs. The nudging thread now also has a tracer's priority, which made a nudge 13 ms, and three runs of three passed. It is still a matter of chance on a starved host, and with several such threads only one is helped. `TestALeadLeavesTheVDSOWithoutNudgesInThePause` fails without the lead.

**Brakes.** The chance lay in the 3%. From its second nudge, a thread of a requested or held cut now has a counting hardware breakpoint (`perf_event_open`) at the address that its call returns to. It then spends most of its time in the kernel at that address, and a nudge that gets a processor nearly always ends outside: 5 of 19 needed a second at a load of 170. Such a breakpoint raises no signal and ends with the worker. Beside 16 loops on two cores the test took 17 and 19 s against 45 s. The first brake on a host waits for an RCU grace period, 19 ms here, so routine cuts use none. Without hardware breakpoints, or frame pointers in the vDSO, nudges are as before. `TestAThreadThatLeavesTheVDSOMeetsItsBrake` checks the place.

**Attempt to break the brakes.** A reading found no harm to a program: they are released on every way out of a stop, and a thread that a debugger traces is never nudged.

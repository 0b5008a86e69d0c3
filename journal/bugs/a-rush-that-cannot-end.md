# A rush that could not end had busy workers taken for dead

**Found by** a model that measured a fleet of 16 workers with 8 cores each: 11 lost their leases in 10 minutes, and their actors were failed over. Version 6 has the same code.

**A wrong guess** was that heartbeats waited behind bulk traffic. But the links were nearly idle then. The worker held most cores, every ordinary task on the host stood still for 1.5 to 10 s, and each time a pause had spent all that time in its last step.

**Cause.** On a contended host, a pause makes all of the worker's threads real-time. They were made ordinary again in the order of their ids, and the calling thread was one of them. If as many others as there are cores were still real-time and busy, it could not run on, and held the lock that any other end of the rush needs. A breather, and the start after it, had the same inversion.

**Fix.** The thread that switches the others takes a higher real-time priority first, and switches itself last. That left stalls of 0.6 s, because Go preempts goroutines from a monitor thread, which waited for the 100 ms slices of its equals. So that thread outranks the rush too. Go does not name it, but starts it first. If that ever changes, the stalls of the middle row return.

Rushes of 20 ms for 5 s on 4 cores, beside goroutines that compute and read `/dev/urandom`, on a machine with a load of about 100. The range is over three to five runs, in ms:

| Build | The longest rush, with 4 and 12 goroutines | An ordinary process's longest wait |
|---|---|---|
| Before | 886 to 1,130, and 1,057 to 1,975 | 144 to 968, and 947 to 955 |
| The switching thread outranks | 38 to 199, and 293 to 626 | 71 to 305, and 315 to 609 |
| **The monitor too** | 34 to 73, and 97 to 254 | 62 to 98, and 125 to 188 |

In a trial of the last, one rush took 641 ms, with a longest wait of 138.

Not built: having a worker that has been late keep longer leases from the store. It would cover any cause of a stall, but a real death of that worker would then be noticed 3.5 s later.

A model that read the fix found that the monitor was made ordinary early in a switch. It now comes last but one. The figures are from before that.

**Test.** `TestTheThreadThatEndsARushOutranksAllThatAreStillInIt` checks the priorities during a switch.

With the fix, [two runs](../where-the-time-went.md) of 18 such workers with fewer actors had one false death and eight. None of the five that we looked at had a worker that held every core.

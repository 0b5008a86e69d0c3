# A processor clock went back in a sandbox

**Showed as** a span of -2 s of processor time after a move, in a pid namespace or under any seccomp filter.

**Cause.** A restore passed over both kinds of process. The [replacements](../what-programs-read-of-themselves.md) knew tasks by the actor's ids, and make calls that a filter might forbid.

**Fix.**

- The table has the ids of the process's own pid namespace. A fork into a new one can have its parent's id as well as its table, so there the page that a fork wipes tells whose table it is. A fork of the whole actor no longer wipes that page.
- The restore runs the filters on the two further calls. If `gettid` is forbidden, two bytes of the replacements change, and a thread in doubt counts as a new one. If a child's clock is, the time that unreaped children had used is left out. The process's own clocks go on either way.
- A filter that judges those calls by their address still has the process passed over.

To pass over every process whose filter forbids either call would have been simpler, but a strict list of allowed calls is the usual filter of a sandbox.

**Cost.** The 24 KiB of the replacements, in each such process that can read processor time.

**Test.** `TestProcessorTimeGoesOnInASandbox` runs the programs of the other tests in a pid namespace and under filters that kill.

# Loading memory on demand

## Problem

Filling 1 GiB took 190 to 300 ms on an 8-core machine that had just freed as much, and 730 ms on pages that its host had yet to back.
Everything else in a restore took about 120. So a resume within 300 ms and a fork within 500 were out of reach, and filling was most of a move's blackout.

## Keeping it right

A missing page waits at a userfaultfd until the worker copies it in. The hard part is a program that changes its address space meanwhile.

| Option | Verdict |
|---|---|
| Follow the userfaultfd's events for fork, `mremap` and discards | Reasoned only. A child gets its own copy of each missing page, so a pool of forks can outgrow its limit. No event tells of `MADV_WIPEONFORK` or guard pages. And a worker that dies just after reading a fork's event closes the child's only descriptor, which then reads zeros |
| Map the snapshot as a private file | Reasoned only. A discard would bring the saved bytes back |
| Fill a process on the target during a move's rounds, and fork the tree from it | Reasoned only. It helps no resume or fork, and a sandbox cannot exist before its volume |
| **Stop each system call at its start, until the load is over** | Built |

That leaves one rule: a saved page is installed once, before anything can unmap, move, discard or inherit it. A call that names a range has
it loaded first. A call that is not on a list of harmless ones waits for the whole load, which makes that restore no slower than an eager one.

Init holds a copy of each userfaultfd. If the worker dies, the actor then waits at its next fault, and the events that nobody reads stop its forks,
`mremap`s and discards. The next worker kills it and restores the same generation, which is still the head's because a cut waits for the load.
So a worker's crash in that second loses that second. Carrying the load on in another worker would need all of the first option, and was not built.

The kernel cannot take the waiting off a mapping and keep its write protection. So the load ends with one stop, which moves the protection
to the tracker's userfaultfd, and the first checkpoint is still incremental. That stop took 37 to 53 ms for 1 GiB, of which 20 to 28 were the kernel's closing of the old descriptor; the rest has since been spread over processors.

## What went wrong

The engine's tests ran with every restore on demand, and found two faults that the new tests had not.

| Seen | Cause | Change |
|---|---|---|
| `semop` failed with `EINTR`, and a read of `/dev/zero` came short | A tracer's end marks a stopped thread as signalled, which interrupts a call that it is about to begin | Such a call is skipped, and the thread set back to before it |
| A process in a job control stop ran | Its stop from before the escort was taken for a new one | Ignored |

With those changes, 289 of the 293 tests from CRIU's suite pass with their memory held back for 300 ms; the other four are unavailable or refused without it too. We planted five faults, such as no copy in init or no load before a discard. The tests
caught four, and the fifth once the server was killed later.

## Result

Agents with 1 GiB of memory, and 0.1 to 3 of files, on 8-core machines. Times are to the first answer, with each run listed.

| | Eager | On demand | Kept |
|---|---|---|---|
| Resume, C, all on one machine | 0.41, 0.45 s | 0.12 to 0.17 s from a local copy; 0.24, 0.38 without | On demand |
| Fork, C, the same | 1.07 s; runs after 1.01 | 0.34 to 0.45 s; runs after 0.19 to 0.25 | On demand |
| Move, Node, between machines | 0.56, 0.44, 0.42, 0.50 s | 0.81, 0.41, 0.67, 0.42 s, and a slow second after each | Eager, unless it would take over about half a second |
| Failover, Node, between machines, from the death | 6.7 s | 6.9 s | Eager |

We had expected a gain everywhere. But Node and Java touch about 220 to 400 frames before they answer, one after another, and from a store that
takes about as long as loading everything. For the same reason their forks run after 0.28 to 0.52 s, and answer only after 0.7 to 1.6.
The size from which a move loads on demand is by arithmetic; no larger actor was measured.

## The newest pages first

We loaded up to 32 MiB of the last generations' pages at full speed, before the rest (`0ee0602`). It saved no fault, and was removed. Faults in three warm resumes, 1 GiB each:

| | C | Node | Java |
|---|---|---|---|
| With | 64, 56, 58 | 289, 333, 370 | 220, 239, 288 |
| Without | 55, 81, 78 | 309, 329, 352 | 223, 248, 253 |

These agents touch their memory at random, and the rest seems to be code and objects that are only read.
## The working set first

Only the page tables know what a process reads. Idle page tracking is seldom built in, and `smaps` gives only totals, so every ten seconds a cut reads
the accessed bits through BPF, and saves the eighth of the 256 KiB chunks that have the most. The bits are cleared only once an eighth of the pages have them: a period would leave
an agent that has been waiting with nothing but its timers. It is a hint, so the tables are read while the actor runs.

A server with a heap of small objects answered five requests, and was restored with all other memory held back. These are its waits until the next answer, one run each.
They count single pages, as the tests' store has no frames, and also two stops for each system call, which no prefetch saves.

| | Without | With | Chunks |
|---|---|---|---|
| Python, 1.5 million objects | 843 | 137 | 71 |
| Node, 5 million | 1,293 | 746 | 288 |

We first counted major faults, and saw 13 against 7. A wait at a userfaultfd is none.

## A move's memory

Loading 1 GiB of Node's heap from the target's own disk took 1.25 s of processor time, six tenths of it in zstd, and all of it in the blackout.

| Option | Verdict |
|---|---|
| Bring a frozen copy up to the last generation | Its volume is mounted, and cannot change under it |
| Fill a process ahead, and fork the tree from it | It would have to join namespaces that do not exist yet, and its memory would keep the wrong user namespace |
| **Keep the pages decoded in the worker, and follow the rounds** | Built. What changed is read off the two indexes. Each block is freed as it is copied, so the actor gets pages that the host has just backed |

So the blackout still copies every page: about 0.5 s of processor time a GiB, on all processors at once. A rehearsal on one kernel skips even that,
if every page has just been decoded and the actor would fit with none shared. Its fill then took 8 to 22 ms, where the real one took 200 to 300 on the same overloaded machine.
We have no figure for the blackout with and without the decoded copy on a quiet one.

## A warm worker

A fault took 1.5 to 3.4 ms from a store on the same machine, and 0.3 to 0.5 from a local copy. So a worker fetches a copy of each actor that is suspended
on it, keeps it through later resumes so that only changes are fetched again, and is the controller's first choice for the resume.
With 5 GiB of files, `stet bench` gave one warm resume each of 0.47 s for C, 0.51 for Go, 0.35 for Java and 0.38 for Node, which **misses 300 ms**. The index is
decoded twice, one after the other, and the block server's turn took 38 and 72 ms in two traces. With its garbage collector eased for that, it took 18 to 25, and Node answered after 0.33, 0.29 and 0.28 s.

Leaving the actor frozen in memory would be quicker still, but freeing that memory is what a suspension is for.

## A hot actor's resume

A program that rewrites random pages of 1 GiB had taken 4.0 s from a resume until it had touched them all, on the worker that suspended it 4 s earlier. That was hardly better than on a cold one.
On tmpfs and four busy cores it took 1.2 s. There the worker fetched its copy at 440 MB/s, so on a loaded disk the copy was most likely unfinished. With eight requests in place of two it comes at 740 MB/s, and gives way to rebuilds.

With a whole copy, four resumes took 1.05, 1.07, 1.98 and 0.78 s, of which 0.17 to 0.23 passed before the program ran. The load took 1.4 s of processor time: 0.56 in `UFFDIO_COPY`, 0.37 reading packs, and 0.3 keeping lists of the missing pages, beside their garbage.
Those lists are now a table (50865b76), and the load uses all processors in place of half. Neither was timed by itself.

Dead pages are still read and decoded: a frame has one checksum and is one block of its codec. To skip them takes smaller frames or more compaction.
No CRIU was run beside it. Debian's 3.17 does not start on Linux 7.3.

## A first answer that had become slower

A typical agent answered 0.16 to 0.31 s after a warm `resume` had returned, against 0.02 to 0.08 with 235eed42, on a quiet machine.

**Wrong guesses.** We took that for the price of the failover's gains: the load's full width, the eager load of the volume, and the earlier refill of the page cache. With all three undone, four busy cores still gave 0.30 and 0.34 s, against the release's 0.07 to 0.16.
The agent's wait channel then showed it in `handle_userfault` for over half of that time, and a list of its faults had five in a row for each 16 KiB.

**The cause.** A fault should install its whole frame, since it has to decode that anyway. It learnt the frame's pages from an optional method of the space. Two wrappers that look for signal frames in loaded pages hid that method.
It is now part of `page.Space`, so a wrapper inherits it (593caeeb). `TestAFaultBringsItsWholeBundle` fails without that. Forks, moves and idle actors' failovers take the same faults; they were not timed.

A typical C agent with 1 GiB each of memory and files, with the cluster on tmpfs and four cores of a machine at a load of 100 to 250. The variants of each row took turns. Seconds from the return of `resume` to the answer:

| | All processors | Half | Half, and files after memory |
|---|---|---|---|
| A page for each fault | 0.66, 0.59, 0.47 | 0.35, 0.40, 0.34 | 0.41, 0.35, 0.26 |
| A frame | 0.63, 0.36, 0.19 | 0.25, 0.24, 0.17 | 0.24, 0.29, 0.18 |

So a resume has half the processors again, unless the actor is hot. On a larger, quiet machine that alone had gained nothing. The files' load was left as it is. Then whole builds took turns, with two resumes each:

| | To the answer | From the resume's start to a check of all its data |
|---|---|---|
| 235eed42 | 0.10, 0.11, 0.04, 0.03, 0.23, 0.14 | 2.7 to 5.2 |
| Before, two runs | 0.29, 0.23, 0.35, 0.18 | 2.4 to 3.2 |
| 593caeeb | 0.17, 0.09, 0.13, 0.14, 0.19, 0.11 | 2.8 to 3.4 |

**Left.** The median is still 30 ms worse than the release's. The agent waits 10 to 50 ms for a processor, against 5 to 20.

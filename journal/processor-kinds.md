# A fleet with several kinds of processor

**Problem.** An operator's study (by a model) showed two faults on a cluster whose workers reported two processors.

1. Python started without AVX-512, was drained to a worker with it, imported `ssl`, and died of `SIGSEGV`. The drain had reported success.
2. A generation needed all that its last host had. So a `sleep` that had visited the one richer worker could not go back, and stayed pending after that worker's death.

The fleet is replaced weekly, so a move to the next generation of machines has to work. The wish was that an actor keeps the processor that it first saw.

**Cause of the crash.** glibc's loader saves the vector registers with `XSAVEC` while it binds a function, and works out the room for that once, at the start.
Its mask names AVX-512 whether or not the processor has it. `XSAVEC` writes only the components in use, so nothing happens until a library that is loaded later finds AVX-512 and uses it. The next first call of any function then overwrites 1.6 KiB of its caller's frame.

## Can the richer processor be hidden?

Linux can make `CPUID` fault in a thread (`ARCH_SET_CPUID`). An exec turns that off, the fault is a forced `SIGSEGV`, and the kernel has no way to answer it itself. So something must arm it at each exec, and something must answer at any later instant.

**A tracer that answers.** Built as a small program: it arms the fault at the exec, follows threads, and answers. Median of 41 alternating runs, on an AMD EPYC under KVM with Linux 7.3 and a load of about 50 on 32 cores, so the times are rough.

| Program | Plain, ms | Masked, ms | `CPUID`s | Of those, in later threads |
|---|---|---|---|---|
| `true` | 0.9 | 4.3 | 43 | 0 |
| Static C | 0.8 | 4.6 | 43 | 0 |
| Go | 1.9 | 3.2 | 9 | 0 |
| Python, `import ssl` | 31 | 36 | 49 | 0 |
| Node | 70 | 73 | 72 | 0 |
| Java | 45 | 80 | 339 | 284 |
| `zstd -T2` | 22 | 27 | 51 | 2 |

All ran. An exec costs 3 to 5 ms more, which is four times `true`, for the rest of an actor's life. The cost is not what rules it out:

- The last column, and any `dlopen`, show that the tracer can never let go. A thread has one tracer, so `gdb` and `strace` would stop working in actors, and each pause would have to take the threads over.
- A traced thread is woken by signals that it ignores. That is the cause of the `EINTR`s and short writes under loading on demand, which three fixes did not remove.
- If the tracer dies or is upgraded, the next `CPUID` kills the program. Today an actor outlives every process of its worker.

**A handler inside the process.** Built as a preloaded library that installs a `SIGSEGV` handler and arms the fault.

| Program | Result |
|---|---|
| Python with `ssl`, Java, `xz -T2` | Ran |
| Node; Python with `-X faulthandler` | Killed by `SIGSEGV`. Both install their own handler |
| `zstd -T2`; a C program that blocks all signals and then runs `CPUID` | Killed by `SIGSEGV`. A forced signal that is blocked is fatal. That this is zstd's reason is inferred |

A preload does not reach static or Go programs, nor the loader's own 43 instructions. To be sound it would have to stand between the program and every `sigaction`, `sigprocmask`, `sigreturn`, `ppoll` and exec, with seccomp traps that Chromium also uses. That is a second kernel, as gVisor is. Not built.

**Only reasoned about.**

| Option | Why not |
|---|---|
| Tunables such as `GLIBC_TUNABLES`, `OPENSSL_ia32cap`, `GODEBUG` | Each library has its own or none, and `env -i` drops them. The needs could never be lowered on that evidence |
| Rewrite each `CPUID`, or put a uprobe on it | The two bytes occur 409 times in Node and 7 in Python, mostly inside other instructions, so it needs a true disassembly of each file before each `mmap`. The JVM generates its own at run time |
| BPF on the fault | It can neither change the registers there nor drop the signal |
| `LD_BIND_NOW=1` for new actors | It costs an exec nothing that I could measure (Python 14 and 16 ms, git 2.4 and 2.1). But it does not help running actors, `env -i` or glibc's TLS descriptors, and it fails libraries with unresolved symbols |

Each way with faulting also gives nothing on a host that lacks it, and `XGETBV` and signal frames would still show the real processor. Only a hypervisor can hide one soundly, and the design assumes no KVM.

## What was built

**1. A richer processor is safe.** A restore on a host with other register components finds each of the loader's trampolines by its code (`and $-64, %rsp; sub size(%rip), %rsp`), and turns the `sub` into one with a constant that fits this host and that trampoline's mask.

- My first plan was to write the stored size. The instruction is better: both forms have 7 bytes, so it does not matter where threads are stopped; it covers a process that is in the middle of working the size out; and a page of code is never loaded on demand.
- It needs no symbols, and serves static programs with `dlopen`. It found 2 sites in glibc 2.28, 2.36 and a static 2.36, and 4 in 2.39, which has TLS descriptors too: in both conda-forge builds, as many as `objdump` shows `xsave` instructions.
- It costs an exec nothing, and needs no faulting. A restore that changes kind reads each loader once (0.3 to 0.8 ms; 40 ms for a static Go program the size of Stet), and each process gets one private page.

**2. An actor stays on its kind.** Placement searches again among the actor's own kind if its first choice has another, so a fleet of one kind pays nothing. Followers prefer that kind too.
A strict rule would fill the last old workers to the brim during a replacement, and move their actors again and again. So a worker over 80%, or next in line, holds nobody. No operator's command is needed for the step up: a failover must not wait for one.
A model that read the manual objected that Stet so strands actors unasked. The 80% now hold only for moves. A failover or resumption stays on its kind until that would strain the worker, and a relief, which had no preference at all, looks there first (`TestOnlyADrainOrAFullWorkerTakesAnActorToARicherProcessor`).

**3. The needs rise only if the actor has run.** They must rise then: a `sleep` that a shell starts there has chosen AVX-512's string functions. For "has not run" I weighed these.

| Evidence | Verdict |
|---|---|
| No page has changed | The restore, rseq and `nanosleep` write pages |
| Its code has no `CPUID` | Every program with OpenSSL has one |
| Equal registers | A loop makes an equal call. The test `an equal call` fails with this |
| **A mark in the upper half of each waiting call's number** | Built. The kernel keeps it through restarts of the call and drops it at the return |

A handler with `SA_RESTART` could run and leave the mark. So the visit also ends at any command or stream, and does not begin with a timer or a pending signal. Nor does it begin if a descriptor has an owner, to which the network could send `SIGIO`. A worker's restart forgets the visit, which errs towards needing more.

Heads now carry the cut's own needs in place of the host's, and reports carry each instance's, so that a running actor can be moved back. A stale report is harmless: the target rebuilds the last cut before the swap, and refuses. As a side effect, an actor needs guard regions only if it has some.

**4. MPX does not count.** Its two register components barred every move from Skylake and Cascade Lake to Ice Lake and later. Linux has not supported it since 5.6. Reasoned only: I had no such processor. That alone could crash a program, as the last section tells.

## What is left

An actor that has run on a richer processor cannot go back. That is the part of the wish that is not met, and it has a row and a test in the known issues.
A program that sizes a signal stack to the old minimum exactly, or keeps an `XSAVE` size of its own, is not mended. Nor is a process that the last release had already moved up.
`TestKnownAProgramsOwnRoomForRegistersOverflowsOnARicherProcessor` shows the second, on a machine with AVX-512. The first is now [one of the actor's needs](bugs/a-least-signal-stack.md). Both ways to give such a stack more room were tried in a small program, whose stack of 2,048 bytes lies in its thread's record.
Extended downwards, the stack overwrote 663 bytes of that record. Moved, it had a handler that finds the record by its own address read a wrong one. Each turns a crash into a silent fault.
No two real processors were used: the older one was always emulated.

## Tests

| Test | Shows |
|---|---|
| `TestProgramsLoadLibrariesOnARicherProcessor` | Dynamic, static, Python, Node and Java programs, and one run through `ld.so`, load a library that uses AVX-512, after two restores. The older processor is emulated by writing glibc's stored size. Without the fix all six die |
| `TestAnActorNeedsARicherProcessorOnlyOnceItHasRunThere` | Four kinds of wait keep their needs through cuts and a second restore; a loop and a command do not |
| `TestAnActorLeavesItsKindOfProcessorOnlyForWantOfRoom` | Placement |
| `TestAFleetOfTwoKindsOfProcessor` | On a cluster: `node ls`, a move back, a failover back, and a refusal that names the feature |

The study's two cases pass. One of them emulates the older processor by real faulting.

## Attempt to break it, and a second attempt at going back, by a model that had not written the fix

**Leaving MPX behind could crash a program.** glibc's mask names the bound registers, and `XSAVEC` lists them in its header even if they are unused. `XRSTOR` faults on that header where there is no MPX.
So a thread that was binding a function at its cut on Skylake would die on Ice Lake. I wrote that form into a live area by hand, from Intel's description, and got `SIGSEGV`.

| Option | Verdict |
|---|---|
| Need MPX while such an area is on a stack | Dead areas stay in live frames' unused buffers, so it would strand actors for good |
| Shift the area in memory at the restore | It would overwrite live data that lies behind a dead header |
| Clear the header's bits only | Drops the AVX-512 registers, which follow those of MPX |
| **Call 57 bytes in place of the `XRSTOR`, which convert the area as it is loaded** | Built. It meets only live areas, on any stack |

The code goes into the padding behind the loader's own. About one build in 70 has too little, and gets a page in the nearest gap below the loader, before the process gets its limits back.
I passed over the loader's unused trampolines, since only its tables say which are unused; and over a far call in place of three instructions, since a signal's frame may return between those.
Test: `TestAFunctionThatIsBeingBoundSurvivesTheLossOfMPX`, whose story `full` fills the padding of the running loader.

**A thread's own `CPUID` faulting** was dropped at a restore. It is saved now, and only such an actor needs a host that has it (`TestAThreadKeepsItsCPUIDFaulting`).
I first listed it among the host's features, as guard regions are. By reading, the last release's leader would then have kept every actor of a new worker off old ones. So "can" and "does" are two fields.

**Going back after a run** stays open. Three more ways failed, each by an experiment.

| Way | Experiment | Result |
|---|---|---|
| Faulting and a tracer, only while the actor is on a richer kind | A program with a `SIGSEGV` handler runs `CPUID` with signals blocked, under a tracer that answers | The kernel resets the handler before the tracer hears. The program died at its next null check. So the tracer above was less sound than it seemed: it would have to follow every `sigaction`, and hold all threads at each fault. And after a fleet's replacement the visit never ends |
| Learn whether `CPUID` or `XGETBV` has run, from the pages of code that hold their bytes | Drop those pages in a steady program, each in a mapping of its own, and see which come back in 4 s | Bash 1 of 5, a Python server 1 of 15, Node 18 of 67, Java 19 of 48. All four would need the richer kind. Reclaim and `dlclose` would also erase the evidence |
| Needs for each process, which fall when those that started there end | `gcc -O3 -march=native` in a child | It leaves AVX-512 in a file after it has ended, as `pip install` may. Going back would trade a wait for `SIGILL`. The older processes could also have looked meanwhile |

Only reasoned: to arm faulting and treat a fault as a lost instance would lose work, and AMD's counter of retired `CPUID`s has no match on Intel.
One way is left, for Linux 6.18 and later: BPF on the fault could queue a sleeping callback, which holds the thread until a tracer has come. It shares the first row's reset handler.

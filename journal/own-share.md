# Showing an actor its own limits

## Problem

Runtimes size their heaps and thread pools by the machine. In an actor of 512 MiB and one processor, `nproc` gave the worker's 32 and `/proc/meminfo` its 125 GiB.

## Options

All but the last were only reasoned about.

| Option | Why, or why not |
|---|---|
| Mount the actor's cgroup, as Docker does | Java and Go would read it, but `nproc` and `free` do not. A cut raises its limits for a moment, and the files differ between hosts with version 1 and 2, while Go keeps one open. |
| Answer `sched_getaffinity` and `sysinfo` through the seccomp listener | Exact, and pins nothing. But both calls could then fail with `EINTR`, and would wait while the worker restarts. |
| Serve the files through FUSE, as lxcfs does | Always current, but a read waits while the worker restarts. |
| A cpuset | One write moves an actor. But a program that chooses a processor outside it gets `EINVAL`, and the set changes under it. |
| Plain files mounted over the kernel's, and the threads' affinity | Built. Nothing waits for the worker, and the engine already saves only a choice that differs from init's. |

## What it costs

An actor with `--cpus` can no longer use whichever processor is free. With fixed sets, ten busy actors on sixteen pairs would each share their pair 44% of the time, by arithmetic.
So the worker moves busy actors apart once a second; a property test shows that one step is enough whenever the host has room. Actors without `--cpus` are not pinned.

`meminfo` is written over in place at a fixed length, and only for an actor that has run. `sysinfo(2)` still shows the worker, and Java sizes its heap by that.

## Cgroup files

Java 17 planned a heap of 30 GiB in 512 MiB, and Node's `constrainedMemory` was 0. Node opens fixed paths, but Go first wants a cgroup file system in `mountinfo` (we read its source), and so does Java (as we recall it; we could not fetch the source).

On a host with version 1, the real directories are now bound there for that list, and then covered by one directory of plain files. Those do not change in a cut, and hide the worker's `cpuset` and `cpuacct`.
A bind makes no superblock, so it takes no device number. Java then planned 123 MiB. On a host with version 2 the real directory stays on top, for programs that ask `statfs`, and only `memory.max` and `cpu.max` are covered.
Our host has version 1, so that branch has not run with real controllers. A Go program that moves to a host without its file gets the stand-in for vanished files, and goes by its affinity.

A wrong guess: Node's `os.cpus()` does not count `/proc/cpuinfo`, but the lines of `/proc/stat`, and gave 32 in an actor of one. That is now covered too, but only with `--cpus`: a plain file moves in steps of a second, and a program that divides by the
difference of two close readings would get zero. The other files are always there, so that an update can change them in place.

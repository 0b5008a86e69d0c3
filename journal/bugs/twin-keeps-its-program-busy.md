# A twin keeps its program's file from being written

Suspected by an independent tester of the core, from the code.

**Cause.** A twin is a fork, and the kernel refuses writes to the executable of any process. If the program exits while its twin is read, a `cp` over its file fails with `ETXTBSY` until the twin ends.
A linker, which first removes the file, is not affected.

**Tried.** The twin unmapped its private files and asked for an empty memfd as its executable. The kernel answered `EPERM`: that takes a capability which no program of an actor has, and an `exec` would drop the twin's pages.
Making no twin for a file that can be written would mean none at all, since an actor can write to each.

**Fix,** by another model. The capability counts in the caller's own user namespace, so the twin makes one first; its calls pass by the filter. Its memory still belongs to the actor's namespace, and it is undumpable, so no program gains a right over it.
That adds the unmapping of its private files and about ten calls to a pause that makes a twin, which was not timed.

The kernel refuses a user namespace under `chroot`, and at a sandbox's limit on them. Such a twin still keeps its program busy, as the manual says. To make no twin there would lengthen every pause for a rare failure.

**Test.** `TestATwinDoesNotKeepItsProgramBusy` is the former known test, and now waits for the change, as it runs beside the twin's making. It does not provoke the error.

**Judged by a model that had not written the fix.** What stays under `chroot` is a call that fails, so it has a row among those, with `TestKnownATwinUnderChrootKeepsItsProgramBusy`. The changed test is as strict, since the program cannot run while it waits.

## No twin that cannot leave its program

A twin that gets no user namespace is now ended in the pause, and its process is treated like one below a subreaper: its pages are copied ahead, and it is slowed if that does not catch up. A right answer comes before a short pause.
It also covers a host that forbids such namespaces, where no twin is then made. To leave the `chroot` first was not built, as that takes a capability which a confined program has usually dropped.

**Cost.** A pause that wants a twin still forks before it learns of the refusal. "Every pause" above was a wrong guess: Python under `chroot`, which dirtied a MiB of its 256 after each sleep of 3 ms, wanted no twin in 30 cuts even before.
Its median pauses were 8.3 and 7.8 ms before, and 8.0 and 5.8 ms after; the longest were 26 and 45 ms. That was on 4 cores of a host at a load of 400, and shows only noise. A program that does need a twin was not timed.

**Test.** `TestAProgramUnderChrootGetsNoTwin` replaces the known test, which waited for a twin. Without the fix, 32 MiB were read from one.

**Attempt to break it, by a model that had not written the fix: it held.** Python with 32 MiB was cut with a twin demanded.

| Process | Twin |
|---|---|
| Plain; another user; undumpable; under Landlock; under its own filter that kills for `unshare` | Yes |
| In an actor that is denied sandboxes; under `unshare -Urn`; under `bwrap` without a pid namespace | Yes |
| In a pid namespace, as under `bwrap --unshare-all` | No, as before the fix |
| Under `chroot` or `bwrap --disable-userns`; with unmapped ids; with `RLIMIT_NOFILE` at 0 | No, since the fix |

On a local cluster, `writer.c` with 1 GiB was then saved eight times, a second apart. That was on 4 cores of a host at a load of about 200. The figures are ms, from one run each.

| Writer | Pauses at 300 MiB/s | Longest stall that it saw | Pauses flat out | Longest stall |
|---|---|---|---|---|
| Plain | 4 to 6 | 22 | 7 to 62 | 62 |
| `chroot` | 5 to 9 | 31 | 8 to 59 | 131 |
| `bwrap --unshare-all` | 6 to 10 | 30 | 9 to 38 | 47 |

No checkpoint failed. The stall of 131 ms was not traced; it also counts slowing and the host's load. Moves stalled the plain writer for 216 to 311 ms, that under `chroot` for 165 to 338, and that under `bwrap` for 230 to 727.
An idle Chromium with its sandbox paused for 36 ms at most in four checkpoints, and was moved three times.

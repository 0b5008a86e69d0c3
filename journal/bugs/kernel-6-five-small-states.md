# kernel-6: a restore changed five small states

Found by an independent tester of the kernel's state.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A repeating timerfd for a span lost the periods of the time away, and its phase | An overdue one was set for 1 ns | The restore counts those periods, and sets it for the next | `TestAnOverdueTimerfdCountsItsPeriods` |
| A queued datagram went to a newer socket on its port, which was connected to its sender | That one was made first | Unconnected sockets are made and filled first | `TestScenes/ports/session_socket` |

Both tests failed without their fixes.

**Open,** with `TestKnownARestoreChangesThreeSmallStates`. No fix was tried, and the obstacles were only reasoned about.

| State | Obstacle |
|---|---|
| A socket with `SO_REUSEADDR` can bind the port of one that was bound without it and does not listen | A restore binds every socket with that option, since connections may share the port, and the port remembers it. A wrong exception would fail the restore |
| `SO_PEERGROUPS` is empty | The groups are not saved |
| `IN_CLOSE_WRITE` comes when the first of several forks drops a shared mapping of a closed file | Each process maps a description of its own |

The same tester saw these once each, and none was followed up: a checkpoint sent `SIGIO` for a terminal's unread input; `setpgid` on a child that had executed succeeded after a move;
`PR_SET_MEMORY_MERGE`, `PR_FUTEX_HASH`, a slice from `sched_setattr` and a terminal's column were reset; a refused socket lost its bound address; a UDP socket kept its automatic port through a disconnect;
and cuts were refused for unread `MSG_ZEROCOPY` notices, a terminal's unread status in packet mode, and an `O_PATH` descriptor of a pipe.

**Attempt to break it,** by an independent tester: timers held. Nine, on three clocks and with periods from 1 µs to 170 ms, fell no further behind through moves, suspensions and host deaths, also from generations of 3e6ac60 and 6cb1b4d.

The new order of sockets had a regression. With `SO_REUSEPORT`, a datagram that a socket had got before it connected to another peer went to an unconnected socket on its port, in 15 of 24 pairs.
Such a socket now keeps its earlier place in the order, so for it the second row still applies (`TestKnownADatagramGoesToAnotherSocketOnItsPort`). `TestScenes/ports/early_datagram` failed without that.

Another tester moved 432 pairs of sockets, over both options, three kinds of address, both orders and each mix of queues. No datagram was lost. 15 pairs had one in the wrong socket, against 55 on 3e6ac60, and in no new arrangement.
**Open,** with `test/known/datagram-from-before-a-connect.sh`: all 15 were that `SO_REUSEPORT` case with the unconnected socket at the lower number. No fix was tried. To make the connected one first would bring back the second row.

## Settings of a process

| State | Outcome | Test |
|---|---|---|
| `PR_SET_MEMORY_MERGE` | Saved. The memo already watches `mm.flags` | `TestState/settings` |
| A slice from `sched_setattr` | Saved if it differs from init's, so that the usual one follows the host. The memo now watches `se.slice` | The same |
| `PR_FUTEX_HASH` | Unavailable, as before Linux 6.17. Its getter does not tell a chosen size from one that grew with the threads, and to set one ends the growth | `TestState/narrow` |
| `setpgid` on a child that had executed | Saved | `TestState/executed` |

The last had been taken for impossible, as only an exec clears `PF_FORKNOEXEC`. But a restore can exec: a new process is a copy of init until its memory is replaced, so right after its fork it executes init's few hundred bytes again. That is done only where a parent in the same session could tell.

An exec drops the pages that the process was to inherit, so one that inherits any stays a fork. The planner gives a process that has executed an inheritance only if it shares pages with something outside its own subtree, such as an orphaned fork of its own. There `setpgid` still succeeds after a restore; the alternative is a second copy of those pages, which can break the memory limit.

`Process.Exec` had kept its descriptor on the old address space, and the old vDSO's address. Nothing had made a call after an exec before.

## Mappings and terminals

| State | Outcome | Test |
|---|---|---|
| `IN_CLOSE_WRITE` at the first fork's unmap | A closed description that several address spaces map is saved, as one with a lock already was, and all are mapped from it. The previous release restores that too | `TestAFileIsItsInode/mapping_of_forks` |
| A terminal's column | Read from the line discipline. A restore passes blanks through, and one echoed key for the column at which the line began | `TestKinds/columns` |
| `SIGIO` at a checkpoint, for bytes that were waiting | The refill sent it. A terminal with `O_ASYNC` is now copied from the kernel's memory. Full input with suspended output, or an unusual end of a line, still takes the refill | `TestKinds/signalled` |
| A terminal's unread status in packet mode; an `O_PATH` descriptor of a pipe | Still refused by name, and now in the manual. The first passes with the master's next read. The second needs a new stored form, which the previous release would restore as a reader | |

To save every mapped description would cost a descriptor for each library of each process. So read-only and private ones are saved only while the actor watches for closes.
To take the signal's owner away during the refill was not built: a keeper that is killed would leave it so, and setting it again changes the credentials that it is sent with.

**The exec's cost.** A shell with 200 children that had executed took 0.79 to 1.08 s to resume with the previous release, and 1.10 to 1.57 s now, five times each at a load of 70 on 32 cores. That is about 1.5 ms for each such process, as they are made in turn. Other changes are in the difference too.

## The exec of a process with orphans, or in a sandbox

By a model that had not written the above.

**Orphans.** No second copy is needed. The planner could already fork an orphan from any process of its session, but did so only to save memory, and here the usual order wastes none.
It now also tries one order in which each outsider that shares a page with such a process's family is forked from that family. It takes that if it wastes no more, and fewer such processes inherit. Then the exec comes first, and the pages after it. `TestAChildWithAnOrphanedForkRemembersItsExec` has the former known test's program.

**Sandboxes** had gone without the exec, as it would take their capabilities or be refused. But init's program is a memfd, which Landlock does not judge, and `execveat` needs no proc. Capabilities are made ambient for the exec and lowered after it.
A process with several user or group ids at that moment still goes without, as an exec makes them one. It costs about 50 more calls in a few batches for each such process, which was not timed. `TestAConfinedChildRemembersItsExec` has a user namespace and Landlock.
The first attempt failed every such restore: the injection knew only `execve` as a call after which no buffer can be read back.

**A fork that the child's own parent has adopted,** in the same session, was made like any other child. A third model let the planner fork it from the child too, as a second try (`Order.Refork`). That changes the order in which `wait` finds the parent's children, which had seemed the greater harm. But a restore already changes it to keep pages shared, and POSIX leaves it open.
Where no orphan could get that place, as under a second thread, the child uses `CLONE_PARENT`. A foster must not wait for a foster itself, or two could wait for each other. `TestPlanRebuildsAnyFamilyWithReforks` found in its 3,797th family that such a process could be taken for a plain orphan, and forked before its parent. The stories `subreaper` and `sibling` failed before. An order that would waste more memory is still not taken; I built no program for which that happens.

**`SIGIO` for a line with an unusual end.** The quiet copy refused every such line, since its refill takes a byte more. That matters only if the input is nearly full, so it now counts. `TestKinds/signalled` has such a line; a program like it got the signal before. With 3,600 bytes of such lines the cut is refused by name, as the manual says. By reading, so is full input with suspended output.

**Judged by a model that had not written the fix.** A confined parent with several ids still gets a wrong answer from `setpgid`, so the row is back, with `TestKnownAChildOfAConfinedParentWithSeveralIdsForgetsItsExec`. That takes a new user and pid namespace: under Landlock or a user namespace alone the answer was right.

## The exec of a process with several ids, or with pages that it must inherit

**Ids.** An exec leaves the real id, and makes the saved one and that for files the effective one. An id that the user namespace maps can be set again at any time, so only the others matter.
A process now joins its user namespace with an unmapped id in the place of each mapped one, and takes its own at the end. It has one id meanwhile, so its children can exec and lose nothing.

| Tried | Outcome |
|---|---|
| Keep the group for files through the exec | Five of six stories failed their restore. The kernel drops ambient capabilities if the effective group is none of the process's groups |
| Level the ids for files too | Not built: a restore would open files as another user |
| `setregid(-1, -1)` before the exec, which resets that group, and all mapped ids again after it | Kept |

**Pages.** The case that had no program is an orphaned fork which has entered namespaces of its own. The child's family now gets one copy of what it would have inherited, and the limit rises by that as for other copies.
That changes no order of forks, and no plan in which nothing was inherited. If the copies would pass twice the limit, the pages are shared as before, so whatever could be restored still can.

**Two cases were taken for impossible,** wrongly as the next section shows, and the manual describes both. In each the process is restored as a fork, since to refuse the cut would leave it unsaved for the sake of an error that shells ignore.

1. *No room for the copy.* Only an exec clears `PF_FORKNOEXEC`, and it leaves an empty address space. Only a fork shares private pages, so afterwards the child shares them only with what is forked from it. A holder that cannot be forked from it therefore needs a copy, and the limit forbids that.
   This takes the planner's forks as given: it never forks an orphan from a process in other namespaces, although the program did.
2. *Real and effective ids that differ and both lack a mapping, before Linux 6.17.* No call can name either id, so they cannot be made one and put back. Until its commit 337490f0007f the kernel took such an exec for a set-id one, and cleared the ambient capabilities.
   The process is not its namespace's root, and a memfd grants none, so it would lack those that the rest of a restore needs. Nor can it always exec before it enters: if its parent is a pid namespace's init and leads a session, every member of that session is born inside.

**Tests.** `TestAChildOfAConfinedParentWithSeveralIdsRemembersItsExec` has the former known test and six more arrangements, and `TestAConfinedChildRemembersItsExec/own_network` has the orphan. All eight failed without the fix.
`TestAFreshFamilyGetsOneCopyIfThereIsRoom` and `TestAnOldKernelRestoresAChildWithTwoUnmappedIdsAsAFork` show the two that stay. No kernel before 6.17 was booted.

## Copies that were not needed, and two proofs that do not hold

By a model that had not written the above, on a local cluster.

**Ids held.** `setpgid` stayed refused through three moves and a suspension, under `bwrap --unshare-all --uid 7 --gid 8` of another user, and under `unshare -Upf` with two unmapped groups. Bubblewrap does not start if its own real and effective ids differ.

**The copies broke two things,** both by doubling an actor's memory.

| How it showed | Cause | Fix |
|---|---|---|
| Python with 440 MiB left a daemon in a new user and network namespace. Under a limit of 512 MiB, a move took it from 453 MiB to 895 | The planner forked an orphan only from a process in the very same namespaces | A process in the actor's own namespaces may fork any orphan of its pid namespace, which joins the others as a child would. It stays at 453 MiB |
| A child with 24 MiB and three daemons went from about 40 MiB to 68, also with no namespace at all | The order that forks orphans from the child was dropped if it wasted a single page more. That had been right while the other choice cost no memory | It is also taken if it spares 256 KiB, with the copies counted, and fits the limit |

Of 24 seeded families, with random sessions, subreapers, threads, ids and namespaces, 10 were still copied after the first fix and 5 after both. Those five have a daemon in a pid namespace of its own. Every process kept its bytes, ids and place.
`TestAnOrphanInNamespacesOfItsOwnStaysShared` and `TestOnePageIsCopiedSoonerThanAllOfAFreshFamilys` failed before. The story `own_pids` now covers the copy.

**The first proof does not hold.** The program forked that holder from the child, so an order without copies exists. The planner merely lacks it for an orphan in another pid namespace, or of a process in a sandbox.
`TestKnownAChildWithoutRoomForACopyForgetsItsExec` gets there with two such orphans and two moves. Left to try: let the go-between of `route.go` start from a foster.

**Nor does the second.** Ambient capabilities are not the only ones that outlast an exec. A process with the unmapped real and effective ids 1 and 2 executed a file with `security.capability`, and had both ids and every capability, none of them ambient. With a plain file it had none.
That ran on Linux 7.3. By reading, `cap_bprm_creds_from_file` before 6.17 does the same unless `no_new_privs` is set. It needs a copy of init on a mount of the process's own namespace that no program can reach, and that its Landlock rules allow.
It was not built, as no such kernel was at hand to check it on. `TestKnownAnOldKernelForgetsTheExecOfAChildWithTwoUnmappedIds` shows the case, and the row is back for both.

**Another reader of the two fixes for copies** moved Python twice, with 64 MiB and four orphans, in five arrangements: plain, under `unshare -Urn` and under `bwrap --unshare-all`. Each process kept its bytes, ids, parent, session and host name, and `setpgid` stayed refused.
The actor stayed at 80 MiB, except where a sandboxed process had orphans in a sandbox within its own. There it took 147 MiB after either move, which is the case that the manual names.

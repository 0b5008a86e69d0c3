# Acknowledged generations that memory or IPC could not restore

The error returns of the restore in `memory`, `shmem`, `sysv` and `volume` were read, and 22 odd programs were run against them. Five could last. Each test failed with that error before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `EAGAIN`, `EINVAL` or `ENOSPC` in making queues and semaphores | The program had lowered a limit under `/proc/sys` below objects that it had. The restore set the limits first | Objects are made under the highest limits, and the saved ones set last | `TestScenes/lowered_limits` |
| `EFAULT` or `ENOMEM` in attaching a segment | The attachment had grown past the segment's end, or was larger than the spare addresses | Pieces are made from a copy of the first page. A cut refuses a split attachment of over a sixteenth of the largest gap, which takes terabytes | The stories `attachment_longer_than_its_segment` and `segment_of_half_of_all_addresses` |
| `ENOMEM` in passing pages on | Forks shared more mappings between them than one process may have | At most 60,000 plots; the [limit is raised](inventory-F2-more-memory-after-a-restore.md) for the rest | `TestForksThatShareVeryManyMappingsAreRestored` |
| `ENOMEM` from `mlock2` | The new host has a lower `RLIMIT_MEMLOCK` | That process's memory stays unlocked, with a warning | `TestWhatAHostCannotGrantFailsNoRestore` |
| `EINVAL` from `PR_SET_THP_DISABLE` | The new kernel lacks the flag for exceptions | The plain setting is used | The same |

**Cost.** A few more calls in the restore of each attachment and of a namespace with queues or semaphores.

**What failed.** Refusing every segment of over a sixteenth of the gap refused the story `sparse_objects`.

**Read, and left.** The volume's errors are those of the host's disk, devices and tools, or of an inode that the cut listed and the volume lacks, which a cut of one instant rules out.
A host with a lower `vm.max_map_count` or a higher `vm.mmap_min_addr` fails a restore that another host can make.

**Cuts that fail, so that nothing is acknowledged.** A memfd with a byte in the last page below 8 EiB; a detached segment too large for the worker's addresses; a vDSO made inaccessible; `MCL_FUTURE` within 1 MiB of `RLIMIT_MEMLOCK`. Only the last is refused by name.

**Attempt to break it.** Someone who did not write it lowered `msgmax` below a queued message. Every cut then failed with `EINVAL`, because the kernel copies no message over that limit. The pause now lifts it for the copy,
and `TestScenes/lowered_limits` failed without that. A worker that is killed in between leaves the limit lifted. By the code, a restore has raised `RLIMIT_MEMLOCK` to its hard limit before it asks, so no lock is lost between equal hosts.

**Second attempt.** Three queues with empty, small and full messages in turn came through cuts and moves under a `msgmax` of 3 and of 0, in order and with the limit unchanged. `TestScenes/lowered_limits` has only gained a limit. Two things broke, and each test failed before its fix.

| How it showed | Fix | Test |
|---|---|---|
| The first three rows above could be given to a worker of the release before, whose restore fails on them | They need `stet_format_4`. Limits that are lowered and still hold their objects do not. The rules for `semopm`, vast segments and many mappings err towards needing it | `TestOnlyObjectsBeyondTheirLimitsNeedFormat4`, `TestOnlyAGrownOrVastAttachmentNeedsFormat4`, `TestForksThatShareVeryManyMappingsAreRestored` |
| An unlinked queue over a lowered `msg_max` or `msgsize_max` left that limit raised after a restore | The saved limits are set after the descriptors | `TestScenes/unlinked_over_limits` |

The rules were taken from the code of the release before, and not tried against its workers.

**Attempt to break it,** by an independent tester of `TestForksThatShareVeryManyMappingsAreRestored`, which takes a routine cut again: it passed nine times on a busy host, and no cut was refused.
Its cut and its restore took up to 12 s each, of the minute that each may take. Three copies beside the whole suite took 133 s each in all.

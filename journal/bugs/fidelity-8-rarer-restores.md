# fidelity-8: four rarer ways to an unrestorable or slow generation

| Way | Fix |
|---|---|
| Sixty full inotify queues took over a minute | A cut saves 65,536 events in all, and a restore repeats no more, side by side. The longest queues are cut short, with `IN_Q_OVERFLOW` |
| Watches on two links of a host file | The search compares the overlay's inodes by address. Their `i_nlink` is 1, so that was no way to tell which need it. In a stored generation the second watch ends with `IN_IGNORED` |
| `TCP_FASTOPEN` on a client | It is set before the connection. An option that the host refuses is logged, and fails nothing |
| Many half-closed pipes | Pipes are made 200 at a time |

**Test.** `TestAFileIsItsInode/neglected_watchers`, `TestChangedHostFiles/watched_links`, `TestScenes/inet/fast_open` and `TestMoreHalfClosedPipesThanHalfTheLimit` failed on 3e6ac60. The four cases pass; in `neglected-watchers.sh` the actor ran again after 3 s.

**Attempt to break it.** A second look ran the four cases again, and they pass. It read the list of options for one that the same host would refuse, which the warning would now hide, and found none that a live socket needs. That warning is in the worker's log alone, and is no event of the actor's.

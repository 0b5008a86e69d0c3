# Three families of a sandbox left their actor unsaved

A tester had met the first two, and the generator's random families showed the third.

| State | Fix | Story of `TestProcesses` |
|---|---|---|
| Threads in different namespaces, as after `unshare` on a locked thread in Go | Threads share a user namespace, which owns whatever one of them has made since. So the process is restored in the older ones, and each thread may enter its own from there | `split` |
| A parent forks, enters a user namespace, and starts threads | It must enter before it has threads, and had done both at its birth, after which it cannot fork into the outer namespace. If that fails, the router now tries again with every process making its threads as late as it can | `left_behind` |
| A process makes a pid namespace for its children, and then a user namespace | It passes through the first one's owner. If that namespace has ended, its owner no longer matters | `overtaken` |

To make `unshare` fail beside other threads would have been less code. But it would pass the worker each time, and no program falls back from it.

`setns` refuses a mount namespace to a thread that shares its directories. So a thread enters that right after its clone, and those that stay behind are cloned first. With several descriptor tables the order of clones is not free, and that mix is still refused.
So are different IPC namespaces, because segments and undo values are saved for a whole process.

`split` replaces a story that demanded the refusal. The first two failed with that refusal before the fix.

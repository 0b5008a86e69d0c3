# cut-7: acknowledged generations that did not fit the actor's limit

## Forks in another order

**How it showed.** Four threads forked a worker each, before and after the program rewrote its data. Every restore was killed for memory.

**Cause.** A parent passes on one version of a page at a time, and children were forked thread by thread, with orphans last.

**Fix.** The restore searches for an order (`memory/siblings.go`). It starts from the order of births, and then gathers the siblings that want one version. Orphans take their turn among the real children.
The order of births alone would not do: an orphan is older or younger than the process that made it, whatever it holds. The usual order stays unless it wastes 256 KiB. Nothing is stored, so older generations gain too.

**Cost.** Up to about a thousand plans of the tree, in a restore that would waste memory. `wait` may then find children in another order.

**Tests.** The stories `forks_of_threads_stay_shared`, `orphans_stay_shared` and `orphans_of_a_child_stay_shared` failed without it. `forks-of-several-threads.sh` passes.

## Pages under `MADV_FREE`

**How it showed.** A program that alternates two buffers of 300 MiB in 512 MiB was restored, and killed at its next step.

**Cause.** Freed pages were dropped only before the rounds, and only for a fiftieth of the time. What was freed during a drop was taken for undroppable.

**Fix.** They are dropped before each round whenever they are many, and the pause counts them again. It drops the rest itself if that is quick, and is otherwise given up like one that has too much to copy.
To save which pages are freed and advise them again would be wrong: the kernel's flag stays on a page that has been written since.

**Cost.** Each pause reads `memory.stat`. An actor that keeps freeing has its memory looked through at each cut, and faults those pages in again.

**Test.** `TestNoCutHoldsManyFreedPages` failed with the old pacing and no count in the pause. `freed-pages-come-back.sh` passes.

**Attempt to break it.** A second look restored random families of children, orphans and daemons with freed pages 240 times, and compared their memory. All were right; that test does not measure what they take.
It then tried the other limit. An actor with as many tasks as it may have, one of them an orphan or a daemon, could never be restored, because the helper that forks those did not fit.
A restore now doubles that limit until it is over. `TestAnActorAtItsLimitOfTasksIsRestored` failed without that.

# Pages that forks share

## Problem

A program forked four workers and then rewrote its 150 MiB. It used 305 of 512 MiB, and its restore was killed. The restore put one version of each page
into init, the first process's, and every process that differed got its own copy: five copies in place of two.

## Options

Only a fork shares private pages, so whatever is shared must be in a process when it forks.

| Option | Verdict |
|---|---|
| Map the shared pages from a memfd | A discard would bring the old bytes back |
| Let KSM merge them afterwards | A setting of the host's, and the peak comes first |
| Before each fork, turn the parent into its child | One child that differs makes two copies of what all others share |
| Save page frame numbers | Eight bytes read in the pause for each page, and nothing for stored generations |
| **Hash the candidates at the restore, and route each version** | Built. It reads a family's common pages twice |

The forks of a restore are a tree, and the versions of one page are labels on its leaves. The fewest loads are the fewest changes of label, which Fitch's rule
finds in two passes. A property test shows that this never takes more pages than the real family had, if the forks come in their real order.

## Wrong guesses

- **Relatives have a shared page at the same address.** The first version passed pages on in place. Under the generator a restore then needed up to 4% more,
  because a parent had replaced or moved a mapping between two forks; `realloc` does that to a whole buffer. Now pages travel in plots at addresses that nobody uses,
  and each process moves its part into place. A moved anonymous mapping remembers where it was made (`vm_pgoff`), and the root of its `anon_vma` tells which mappings can share at all.
- **Files hardly matter.** A private mapping of a file is shared in the same way, and most of a small fork's memory is relocated data.
- **A child may inherit what it does not need.** The pages cost nothing, but their page tables cost 2 MiB a GiB in each process. Plots are withheld with `MADV_DONTFORK`.

- **A process has each origin once.** After `MREMAP_DONTUNMAP`, or a move whose hole is filled, it has it twice, and the second mapping went to a plot of its own, away from relatives that had not moved it.
  Now both are cut from one plot, the inner one with `MREMAP_DONTUNMAP` as the program did. Only those origins are hashed beforehand, to learn which mapping needs them.
- **Memory under `MADV_WIPEONFORK` is never shared.** It is with forks from before the advice. It is now left out only in a fork of the actor.

The generator showed the last two, with up to 0.8 MiB of 23 too much. Its bound had first been raised to hide that. With them mended, the worst of 240 restores had 23 KiB more.

Thirteen processes of three generations had 109 MiB; the test allows their restore 64 KiB more.

## What can still take more

- What the search for an [order of forks](bugs/cut-7-restore-within-the-limit.md) misses.
- A mapping that a process joined from pages of several others of one origin. It would need pages of two plots, and the kernel joins no mappings that a process has inherited apart,
  so `mremap` over it would fail. It is [restored in parts](bugs/inventory-F2-more-memory-after-a-restore.md#matching-mappings-by-content) only where the copies would not fit.
- A few pages under `MADV_FREE`: see below.

The [limit is raised](bugs/inventory-F2-more-memory-after-a-restore.md) for these. A rebuild also gets 64 MiB, and 1 MiB for each process, over the actor's limit until it ends.

## Other things that a restore needed and the actor did not

- The kernel makes a file a process's executable only if it has an execute bit. One is lent for that moment, which moves the file's `ctime`.
- An accounted mapping that is larger than the host's memory can be joined from smaller ones, but not asked for. It is mapped a GiB at a time.
- Pages under `MADV_FREE` come back as ordinary ones, which the kernel cannot take at the limit. Refusing the advice would break programs that do not expect that, and no scan of page tables shows it. But the
  cgroup's statistics, which each cut reads anyway, give their sum, and `/proc/kpageflags` tells which they are. From 16 MiB and a sixteenth of the memory, a cut first has the kernel drop them. That took 50 ms for 79 of 102 MiB, outside the pause.
- `mlock` gives a process its own copy of each page. A mapping with shared pages is locked on fault only.

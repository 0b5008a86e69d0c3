# Write protection of private file mappings lost a change, killed an actor and hung a call

Found by a model as tester.

**How it showed.**
- A page that had been discarded with `MADV_DONTNEED` and was being written again came back from a move with its old bytes.
- A program freed a private mapping of a memfd and used the room. The next checkpoint had it killed for memory.
- `MADV_GUARD_INSTALL` on such a page never returned after a checkpoint.

**Cause.** Discarding a protected page of a file mapping leaves a marker. The next write fault installs a new page that inherits the protection, so until the write is repeated it looks unchanged.
A marker also looks like swap, so the pause read the page to tell, which filled the memfd's hole. And a guard is installed only where a discard leaves nothing, so that call restarted for ever.

**Fix.** These mappings are no longer registered. Each pause hashes their private pages, and copies those that have changed (`memory/filepages.go`). Those that a failed pause leaves are staged ahead of the next, in stops of 32 MiB each.

| Option | Verdict |
|---|---|
| Compare page frames too | Only reasoned about: the kernel hands the frame that it has just freed out again |
| Copy all such pages in each pause | Only reasoned about: a large mapping would need fresh stage memory each time, and every pause would be given up as too long |
| Leave them to a twin | It would keep the file's locks, and a truncation takes its pages |

**Cost,** not measured. The pause grows with the private pages of file mappings: about 0.1 MB for a shell and 2 MB for Python, but all that is written of a large `MAP_PRIVATE` file. If many have changed, one pause is given up first. The worker keeps 16 bytes for each such page.

**Tests.** The stories `rewritten_after_a_discard`, `holes_under_discarded_pages`, `guard_over_a_files_page` and `pages_of_a_file_after_a_failed_pause` of `TestStories`.

**Attempt to break it, by a model that had not written the fix.** It found no wrong byte in 15 moves and 3 failovers. But 32 forks of a process with 128 MiB of such pages paused for 220 to 391 ms, against 19 to 33 before.
A shared page is now hashed once (`TestPagesOfAFileThatForksShareAreHashedOnce`). One process with 700 MiB paused for 77 ms against 35, on a busy machine, and that stays.

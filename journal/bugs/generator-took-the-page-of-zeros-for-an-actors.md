# The generator took the kernel's page of zeros for an actor's own

**Found by** CI, once: on seed 2, "the actor had 17496 KiB, and now needs 17756", where 256 KiB more are allowed.

**How it repeats.** Of 60 restores of that seed under pressure, 54 seemed to lose 8 to 122 KiB, and six to gain 75 to 228. The 40 of seeds 0 and 1 gained nothing.
None of the six had more than the actor had before its limit was set.

**Cause.** The test, as [before](generator-1061068-pages-taken-after-the-cut.md): it counts after the cut, and credits what the kernel has taken since. It missed two ways of taking.

- The host gives programs pages of 16 KiB. At the actor's limit, parts of those that held only zeros were replaced by the kernel's one page of zeros, as it does when it splits a large page that is partly unmapped.
  The pagemap showed that page's frame at each such address, so the test took them for present. They were saved, came back, and seemed new.
- It read no frames of a process whose leader had exited, which `calls` often is.

The restore added no page that the actor had not had at its cut. No change since 13a1cdef bears on it.

**Fix.** The count leaves out frames that `/proc/kpageflags` marks as the page of zeros, and reads a living thread. The allowance, the limit and the workload are as they were.
In 197 restores of that seed, all had 8 to 134 KiB less than before. In 23 the kernel had taken 32 to 404 KiB late, so the old count would have failed four of those 40 runs.

**Wrong guess.** Pages under `MADV_FREE` again. The addresses were in the other program's model, which frees nothing.

**Test.** `TestFreedPagesThatAreTakenAfterTheCutCountOnce` has a story for each. With the old count they fail: "had 184 KiB, and now has 4240".

**Not looked into.** A restore may load as small pages the zeros that the kernel could have taken out of large ones. An actor near its limit would then have that much less room.

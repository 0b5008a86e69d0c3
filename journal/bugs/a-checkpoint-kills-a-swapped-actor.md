# A checkpoint kills a swapped actor

**Found by** a study of paging waiting agents out.

**How it showed.** On a host with swap an actor held 600 MiB under `--memory 128MiB`. In 3 runs of 8 `stet checkpoint` got it killed for memory, and answered "saved".

**Cause.** Swap had no limit, and a cut's reads bring pages back against the actor's limit on memory.

**Fix.** [The limit covers both](../swap.md), and a cut of an actor that is over it is refused before it reads a page.

**Tests.** `TestTheLimitOnSwapFollowsThatOnMemory` fails without it on any host. With swap, so do `TestOutgrowingTheLimitIsAKillOfItsOwnWithOrWithoutSwap` and the others in that file.

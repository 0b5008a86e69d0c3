# A least signal stack overflowed on a richer processor

**Showed as** `SIGSEGV` at a signal whose handler had a stack of 2,048 bytes, after a move to a processor with AVX-512. The frame holds the registers.

**A wrong turn.** I first had the restore map a larger stack, and its test passed. Only then did I find that [this had been tried](../processor-kinds.md): a handler that finds its thread's record by its own address then reads a wrong one. It was dropped.

**Fix.** A cut lists its smallest signal stack among its needs, if that is under 8 KiB and holds the present processor's frame. A worker whose frame is larger, and would leave under 512 bytes of that stack, lacks that. In practice this is a stack of under 4 KiB that was set on a processor without AVX-512.

**Cost.** Such an actor waits if only richer workers are left, and `stet inspect` says why.

**Left.** A size that a program has learnt and uses later: for a new thread's stack, or its own `XSAVE`.

**Test.** `TestAnActorWithALeastSignalStackNeedsFramesThatFit`.

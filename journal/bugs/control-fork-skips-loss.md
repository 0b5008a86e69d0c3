# A fork skipped the check for lost work

**How it showed.** By reading, and in a test that asserted it: a fork of a parent whose restores fail succeeded from the last generation after a host's death.

**Cause.** That path returned the head's generation unchecked.

**Fix.** It fails with `aborted` and says how far, if the head is abandoned or a loss fell within the call. Naming the generation still forks it.

**Cost.** Users must name the generation to look into such an actor.

**Test.** `TestAnActorThatCannotBeRestoredSaysWhyAndCanBeForked` asserted the success. It now asks for the refusal, the fork by number, and the fork of a parent that lost nothing. It fails on 3e6ac60.

**Attempt to break it.** A second look checked the changed test, which asks for more than the old one did, and read the other ways into a fork. It found nothing. Its tests passed five times on two cores beside busy loops.

# A saturated owner blamed its followers

A tester of 13a1cdef found it, on a fleet. A hot actor's owner was short of processors. It replaced its follower three times as slow, and the actor lost 268 s.

- **Cause.** Any late delivery counted against the follower. Each new one had to be sent all that the store lacked.
- **Fix.** A saturated owner blames only a follower that takes next to nothing. [The design](../scattering.md) has the figures.
- **Cost.** A follower with a narrow link stays until its owner has processors to spare.
- **Test.** `TestASaturatedOwnerBlamesOnlyAFollowerThatTakesNothing`.

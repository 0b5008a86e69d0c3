# A death's actors went to one successor

A tester of 13a1cdef found it, on a fleet. On a store that acts as S3, one successor took 22 of 22 actors beside empty workers, and a worker that returned empty got almost none of the next death's.

- **Cause.** The follower's zone outranked its load, nothing bounded its share, and a busy actor kept it for five minutes.
- **Fix.** Followers are dealt within a bound, by their processors and memory, and then by zone. [The design](../scattering.md) has the figures.
- **Cost.** More copies are made when workers come and go, and a small zone has actors followed from outside.
- **Test.** `TestADeathScattersAndChangesFewFollowers`.

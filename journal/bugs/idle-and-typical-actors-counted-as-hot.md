# Idle and typical actors counted as hot

A tester of 13a1cdef found it, on a fleet. 223 of 322 changes of hot actors' followers were for idle or typical ones.

- **Cause.** The worker took a lagging store for heat, and the head counted bytes for each generation, whatever its length.
- **Fix.** Both go by bytes a second, at one rate. [The design](../scattering.md) has the figures.
- **Cost.** A large actor that changes 40 MiB a second is hot after 12 s, and no longer at its second cut.
- **Test.** `TestAnActorIsHotByItsBytesASecond`, `TestAnActorIsNotHotForFillingItsMemory` and `TestAHeadIsHotByItsBytesASecond`.

# An actor was missed as its head was mended

A lookup found no record, waited for the index, and only then looked among the damaged heads. An actor that got its record in between was in neither, and the call said `not_found`. A listing had the same gap. It failed `TestANewIndexListsAnActorWhoseDamagedHeadShowsItsName` once, on a starved machine.

**Fix.** Both read the records and the damaged heads at one instant.

**Test.** `TestAnActorWhoseHeadIsMendedDuringALookupIsNotMissed` forces that order for a lookup.

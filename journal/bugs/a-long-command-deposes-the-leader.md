# One tenant's restart deposed every leader

Found by two models as testers, on the unchanged programs.

## Problem

A tenant restarted an actor whose command was 131,000 `<`, which is within the limit. Thirty terms ended in 30 s with "etcdserver: request is too large", and meanwhile no lifetime ended and failovers waited.

The record held the command twice, and JSON writes such a character in six bytes. Any refused write ended the term, and each repetition of the call made the same write.

## Fix

- **Every valid record fits.** The restart's copy of the command is stored in CBOR, as an encrypted record's already was. The largest record is now about 1.1 MB of etcd's 1.5 MiB. The spec's copy stays JSON, which older leaders read.
- **A refused entry does not end a term.** An etcd with a lower limit, or a value that cannot be encoded, has the same effect as the bug. `Commit` now deletes that one entry and writes the rest. For an actor it also marks the index as incomplete, so the next leader makes the record from the head.

Turning off JSON's escaping of HTML would not have been enough: control characters take six bytes too.

A drain of the whole fleet was suspected as well. It fits, since its mark has a key for each worker; a test now holds it to that.

## Tests

`TestTheRestartOfTheLongestCommandFitsInTheIndex` and `TestARecordThatEtcdRefusesIsLeftToItsHead` failed before. `TestTheMarksOfADrainOfTheWholeFleetFit` did not.

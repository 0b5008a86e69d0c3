# core-1: a checkpoint kills a program that has reserved the sequel's addresses

Found by an independent tester of the core: a program under ThreadSanitizer died in a large `write`.

**Cause.** Memory that read as zeros at the sequel's address was taken for a page that a dead worker had mapped and not marked. The sanitizer reserves that range.

**Fix.** Only marked memory is ours. The code runs anywhere, and has two more places, where the sanitizers leave room for the program.

**Cost.** A worker that dies between mapping and marking spends one of the three. With none left the count stands, with a warning.

**Test.** `TestTheRestOfATransferLeavesAProgramsMappingsAlone` fails without it.

**Attempt to break it,** by an independent tester: it held. The first case passes, and the new test passed 12 times.

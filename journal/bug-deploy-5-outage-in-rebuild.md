# An outage during the index's rebuild hid actors

**How it showed.** `Inspect` gave `not_found`, `List` was empty and the URL gave 404.

**Cause.** After five failed reads a head counted as absent, whatever the error.

**Fix.** Only a damaged head is given up. While another is unread, a listing, a new name and an unknown name or id give `unavailable`, and the routes are not called complete. The actors that are known are served meanwhile.

**Cost.** One unreachable head holds up `ls`, `run`, drains and quotas until it can be read.

**Test.** `TestAHeadThatCannotBeReachedIsNotMissing` fails on 3e6ac60 in all four ways. The case passes.

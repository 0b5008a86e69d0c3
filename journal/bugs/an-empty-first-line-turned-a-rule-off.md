# An empty first line turned a rule off

**Found by** a tester of the rebuilt proxy, which had caused it.

**How it showed.** A request that followed an empty line at its connection's start got no header. Nothing leaked.

**Cause.** The proxy took those bytes for another protocol's.

**Fix.** It looks past empty lines that arrive together with more. One that comes alone still counts as another protocol, which may be waiting for its answer.

**Test.** `TestARequestAfterAnEmptyLineGetsItsHeader`.

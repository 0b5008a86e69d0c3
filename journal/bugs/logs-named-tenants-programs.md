# Nodes' logs named a program that could not start

**Found by** a model as tester of the guards between tenants.

**How it showed.** After a failed `run` or `restart`, the logs of the worker and the leader had the program's name. A command line that was quoted as one word was there whole.

**Cause.** The error that the tenant needs was also logged, at four places.

**Fix.** The nodes' log handler takes the name out of any value. The error passes between nodes as text, so no type could mark it.

**Test.** `TestATemplatesCopyHasNoneOfItsPast`.

# A repeated `run` was refused because its own name existed

**How it showed.** The promise checker saw it three times in each of its last rounds, always while all controllers were wiped during the call. The caller was told `already_exists` of an actor that it had made itself.

**Cause.** Request ids were only in etcd. A rebuilt index knew the actor from its head, and not who had asked for it.

**Fix.** The id of the `run` or `fork` is in the actor's spec, and so in its head. A repetition that finds its name taken compares with that.

**Options, on paper.** Deriving the actor's id from the request's would survive older nodes, but ids must never repeat and a caller may use a request id again. A record for each request in the store would cost a write and its collection.

**Left.** A node of 235eed42 drops the field when it writes the head, which gives the old answer. Other calls' ids are still lost with the index, as the manual says.

**Test.** `TestARepeatedRunOrForkFindsItsActorAfterTheIndexIsLost`.

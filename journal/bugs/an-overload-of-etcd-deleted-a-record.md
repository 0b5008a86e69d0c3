# An overload of etcd could delete a record

**Found by** a model that read the code against gRPC's list of status codes.

**Cause.** The index leaves out a record that is too large for etcd. It took every `RESOURCE_EXHAUSTED` that was not etcd's own for that, although an overloaded server or proxy gives it too.
It then deleted the transaction's largest record, whatever its size, and reported success.

**Fix.** Only gRPC's "message larger than max" counts. Any other refusal ends the term, as every failed write does.

**Not chosen.** A check of the size. An external etcd's limit is a setting: a threshold above it makes every leader fail at one record, and one below it still deletes large records in an overload.

**Tests.** `TestAnOverloadOfEtcdDeletesNoRecord`. `TestARecordThatEtcdRefusesIsLeftToItsHead` fails if gRPC changes those words.

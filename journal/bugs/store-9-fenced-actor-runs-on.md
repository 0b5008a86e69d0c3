# store-9: an actor that a recovery had fenced ran on

**Showed:** 60 s after the recovery it ran in its old epoch, and `inspect` named a generation that the store lacked.

**Cause:** only a commit read the head.

**Fix:** a recovery ends by writing its name to the key `recovery`. Workers read that every 3 s, and at a new name each instance reads its head and ends if it is fenced.
That needs no controller, and also reaches a worker that was cut off during the recovery.

**Limit:** the instance ends some seconds after the groups reopen, not before. Until then it can neither commit nor delete, and no successor starts while it is reported.

**Test:** `TestRecoverFromTheLastStoreDisk` no longer asks for the checkpoint by which the instance used to find out.

**Attempt to break it.** A second look saw `TestRecoverFromTheLastStoreDisk` fail without the watch: the fenced instance still ran after three minutes. In the recoveries of [store-6](store-6-acks-after-recover.md), every fenced actor that had a head ran again and was saved.

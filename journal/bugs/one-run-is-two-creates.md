# One `run` was two `create` records

**Found by** a model as tester, who killed the leader between the record of a new actor and its head.

**Cause.** The note went with the reservation of the name. The next leader gives that ID up, and the repetition gets another.

**Fix.** The note goes with the launch, in the transaction of the call's mark. An actor that is never launched has no record.

**Test.** `TestARunThatIsRepeatedUnderANewLeaderIsOneCreate`.

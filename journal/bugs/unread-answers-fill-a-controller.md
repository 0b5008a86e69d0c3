# Unread answers fill a controller's memory

**Found by** a model as tester of the fix for waits on a worker.

**How it showed.** 600 `WaitCommand` calls on an ended command with 4 MiB of output, whose answers nobody read, took a controller from 13 to 3,664 MiB. With readers it took 84. And 750 `WriteCommand` calls of 1 MB, to a command that reads nothing, took a worker from 72 to 771 MiB.

**Cause.** `front/crowd.go` gives a tenant 128 stalled calls for each GiB of the controller's memory, whatever each holds. The worker's share of output ends when it has answered.

**Fix.** The crowd now counts the bytes of every message of over 256 KiB, in both directions and for all calls, E2B's included. A request takes its room before it is read, so a body that never ends counts too. It waits for that room, since an unread body costs only its stream's window. An answer has its memory already, so without room it is dropped, and the client is told to ask again. A worker gives each actor a share for the writes that wait.

**Wrong guesses.** Weighing only the first write of an answer missed gRPC, whose first write is a head of five bytes. Counting every upload at the largest size of a message would have allowed 64 at once in place of 512, so the heads of a stream's messages are read. One share for both directions would have let blocked writes keep out the answers that a client needs to unblock them.

**A tester broke the first version twice.** During a move, the pieces of 200 uploads piled up on the worker, and 52 uploads failed at once. The controller now waits for room. And a file that was sent as `application/json` counted as a message. `TestAWriteWaitsForRoomOnItsWorker` and `TestAFileIsNoMessageWhateverItsType` show them.

**Cost.** On a controller with 4 GiB, a tenant can have about 190 blocked writes of a megabyte in JSON. It could have 512. While they fill that share, its other large writes wait: a tester saw 25 s beside 340 of them, after which the wait for a worker's room was halved.

**Tests.** `TestUnreadAnswersHoldOnlyTheirTenantsShare`, `TestBlockedRequestsHoldOnlyTheirTenantsShare`, `TestAnAnswerThatIsPutOffIsAskedForAgain`, `TestBlockedWritesHoldOnlyTheirActorsShareOfInput`.

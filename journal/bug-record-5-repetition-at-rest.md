# record-5: a repeated call is refused for a suspended actor, though its first try stands

Found by an independent tester, with a record of what clients saw. **Open.**

**How it shows.** A start of a command or a change of a file takes effect, its answer is lost, another caller suspends the actor, and the call is repeated. It gets `failed_precondition`.
Nothing happens twice if the caller resumes the actor and keeps the id. With a fresh one, as the packages make, it does.

**Cause.** These ids are kept in the actor, and a controller refuses a call on a suspended actor without asking a worker.

**Only reasoned about.** Waiting for the resumption, as a repeated `WaitCommand` does, would hang each call that is repeated for another reason, such as a controller that was down.
The answer needs a worker to open the commands of a saved generation, as it does its files. That was not built.

**Test.** `test/known/repetition-at-rest.sh`.

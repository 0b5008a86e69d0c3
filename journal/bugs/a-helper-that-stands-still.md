# A helper that stood still cost a rollback, or held an actor for good

**Found by** a model, by reading the journal. Each test below fails without its fix.

| Fault | Fix | Test |
|---|---|---|
| A `stet-tracer` that a signal had stopped was killed after 3 s. Each actor that it held with a debugger or a filter of its own went back | After 1 s it is sent `SIGCONT` | `TestAServerThatASignalHasStoppedIsContinued` |
| The worker waited without end for a stopped or hung `stet-keeper`, with the actor paused | It is continued after 1 s, and killed after 30 s | `TestAHungKeeperHoldsNoActorForGood` |
| A keeper that hung after its worker's death held the actor | The tracer kills that actor after 30 s, and it is restored | The same |

The actor cannot simply be let go, because the keeper may have emptied one of its queues, or may yet do so.

**Left.** A tracer that is silent for 3 s for any other reason is still killed, since it keeps actors stopped. That costs what its death does.

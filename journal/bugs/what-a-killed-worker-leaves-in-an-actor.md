# A worker that was killed in a pause left things in its actor

**Found by** models, by reading. Each was a change that the worker made, and undid with a second request.

| Left | Fix | Test |
|---|---|---|
| `msgmax`, lifted to copy a message over it | Such a queue is read from the kernel's memory. Without BTF it is refused by name | `TestScenes/messages_over_the_limit` |
| A userfaultfd | The injected code closes it, with or without its tracer | `TestATracersDeathLeavesNoDescriptorAndNoZombie` |
| The zombie of the child that makes one for a process without a free descriptor | The injected code reaps it, as for a twin | The same |

The first test failed before its fix. The second kills the tracer between the two calls, and fails if the second call is left to the tracer.

**A memfd's fresh write lease** can no longer be broken where the kernel has BTF. That needed a look at the leases and an open while the actor ran, and copying ahead now stops the actor for both.
A loop that takes and drops such a lease was asked for 60 checkpoints. With eef90c09 `SIGIO` ended it after 9 had been saved. It now runs on.

**Cost.** None. Arming a process takes one request less.

# A checkpoint emptied a signal in a traced thread's full queue

**Found by** a model, by reading. `TestDebuggers/full_queue` showed it: the next signal lost its value.

**Cause.** A pause leads a thread back to its debugger's stop with the signal at which it was held. A real-time one needs room in the queue. Without that the thread took the next queued one in its place.

**Fix.** Once the debugger has waited for the stop, only the siginfo tells the signal, and that is set anyway. So an ordinary signal, which needs no room, leads the thread back.
Before that wait the status would show the other signal, so a cut with a full queue is refused by name until then (`TestDebuggers/full_queue_unseen`).

**Not built.** The debugger could queue the taken signal again, but it may not forge `SI_TKILL`, and a queue over its limit would not take it.

**Cost.** One more reading of such a thread's status.

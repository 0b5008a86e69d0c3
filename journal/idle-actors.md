# What counts as idle

**Problem.** Sandboxes usually sleep when no request has come for a while. An agent works for 40 minutes with no request, and spends much of
that waiting for a model. Put to sleep then, it loses its connection, and nothing ever wakes it.

| Signal | Verdict |
|---|---|
| No request through the gateway | Needed, not enough. |
| Little processor time | Needed, not enough: waiting for a model takes none. The allowance is 2% of a core, as runtimes tick and cuts run in the actor's threads. That figure is a judgement, not a measurement. |
| No packet sent, and no established connection to the outside | Added. A pooled connection keeps the actor awake until its server closes it, which errs on the safe side. |
| No timer pending | Only reasoned about. Every runtime has one. So a program that only sleeps on a timer is suspended, and the docs say so. |

**The race.** A request can arrive between the worker's finding and the last cut. Closing the door first is simple, but with the store away it would
hold a healthy actor's requests for a minute. So the handover runs its rounds with the door open, closes it just before the last cut, and looks again; any
activity calls the suspension off.

**No new state.** An actor with an idle time wakes on a request however it was suspended. A separate state for "asleep" would have had to be
in the head as well, to survive the loss of the controllers, and gives users little.

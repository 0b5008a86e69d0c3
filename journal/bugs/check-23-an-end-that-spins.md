# A relay spun until its end was acknowledged

The promise check ran slowly on six cores, so I profiled one of its workers for 10 s. 8% of its processor time was in `socket.Finish`, which should only sleep.

It called `shutdown` each time that its socket had changed. Every `shutdown` wakes the socket's waiters, also a repeated one, so it woke itself until the peer acknowledged the end.
That is the 40 ms of a delayed acknowledgment for an ordinary connection, and without bound if the peer's window is full. Egress nodes use the same code, and 235eed42 has it.

It now shuts down once. The acknowledgment of an end changes the socket's state, which wakes the wait.

`TestFinishSleepsWhileItsPeerDoesNotRead` counts the wakings with an epoll of its own, and so needs no clock of processor time. It failed before the fix. The gain on a cluster was not measured.

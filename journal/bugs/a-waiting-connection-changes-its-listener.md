# A waiting connection changed its listener

**How it showed.** 32 connections waited at a listener, and a second one then joined its port with `SO_REUSEPORT`. After a restore some waited at the second.
A restore connects each client again, and the kernel picks a listener by a hash with a secret of the namespace. The same happened if a listener with a more exact address had come later.

**Fix.** A cut reads from the kernel's memory in whose queue each connection is, if the port has several listeners. A restore fills one queue at a time.

| How to steer | |
|---|---|
| Listen one after another | Right only for the first |
| Clear `SO_REUSEPORT` on the chosen one, and hide all others | By reading the kernel: its connections would inherit the cleared flag, and then block a later `bind` |
| **A program of one instruction picks it from its group, and other groups are tied to a missing device** | Both are undone afterwards |

Two cases keep the kernel's choice: a host whose kernel cannot be read, and a group in which every listener has `SO_LOCK_FILTER`.

**Test.** The scene `shared_queues` has six listeners at three addresses. It failed without the fix.

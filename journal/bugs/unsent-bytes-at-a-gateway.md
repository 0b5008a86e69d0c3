# A stalled client held up to 4 MiB of a gateway's socket memory

Found by an independent tester of connections, who compared [the list of bounds](../shared-resources.md) with a running gateway.

**How it showed.** Each of 1,200 stalled downloads had 815 KiB unsent in its socket, which was all that was left of it. The bound is 256 KiB. No share counts those bytes, so one tenant could take the host's `tcp_mem`.

**Cause.** Go listens with Multipath TCP where the kernel has it. Such a socket takes `TCP_NOTSENT_LOWAT`, and does not pass it on to an ordinary client's connection.
It refuses the controller's `TCP_THIN_LINEAR_TIMEOUTS`, and that error was ignored. Etcd's listener returns its error, on which Go falls back to plain TCP.

**Fix.** The gateway and the controller listen with plain TCP.

**Cost.** A client that asks for Multipath TCP gets plain TCP. More of a stalled download waits in the gateway's heap, where it is counted.

**Test.** `TestAClientsSocketHoldsLittleThatIsUnsent` fails without it, on a kernel with Multipath TCP.

**Attempt to break it,** by an independent tester, who read the options of each listening and accepted TCP socket of a running cluster. It held.
The gateway's clients have the bound, the controller's callers have thin timeouts, and etcd's peers have their 5 s. The worker's resolver still listens with Multipath TCP, and its one option, `IP_FREEBIND`, is in effect. The other listeners with Multipath TCP set none.
Of 900 stalled downloads none had over 264 KiB unsent. About 2,000 connections were whole through moves, drains and restarts. The test passed 200 times, and fails without the fix.

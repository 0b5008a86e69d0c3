# Give every actor the same address

**Problem.** A restored program holds its own address in bound sockets and in memory, so that address must exist on whichever
worker it lands, even beside a fork of itself. Connecting is part of each restore and must be quick.

**Decision.** Every actor is 198.19.0.2. The worker's end of each veth has a second address that the actor never sees, stored as
the link's device group. One fixed nftables rule copies that group into the source address before connection tracking, and
another writes 198.19.0.2 back into replies after it. In between it is ordinary masquerading. So connecting an actor changes no
rule, an actor cannot forge its source, and a link whose group is still 0 passes nothing, which is how it waits for its fence.

ICMP errors need one more rule, for the header that they quote. Without it the actor's kernel would not match them to a socket,
and path MTU discovery would stall; `TestPathMTUDiscovery` guards it.

## Only reasoned about

- **An address from the actor's id.** With 22 bits and 80 actors, about one node in 1,300 has a collision, and a fork must keep
  its parent's address anyway.
- **NAT inside each actor's namespace.** It costs an nftables transaction for each restore, and tracks the actor's loopback.
- **Conntrack zones, marks and policy routing.** They need a rule for each actor, and packet marks that other software on the host uses.
- **An address for outbound traffic that differs by worker.** Programs find their own address by connecting a UDP socket.

## The local cluster

Nodes sit on a bridge in a namespace of their own, and the host's network must not change. Outbound packets therefore leave
through a tun device into gVisor's network stack in the hub process, which opens ordinary sockets on the host. It answers a
handshake only after the far end has, so a refusal stays a refusal; a transparent proxy on the kernel's stack, which we did not
build, would accept first. The hub asks the host's routing table about each destination and refuses the host's own addresses.

That guard failed our first test: the mock outside was 192.0.2.2, a documentation address, which the test machine turned out to
own. The mocks moved to another range.

## Measured

On a shared 32-core VM with Linux 7.3; the last two at a load average of about 65.

| What | Result | From |
|---|---|---|
| `Connect` | 1.1 ms, mean of 100 | `BenchmarkConnect` |
| `Disconnect` | 47 ms, mean of 30, too slow for the path of a move | a throwaway test |
| One TCP connection through the hub, echoed | 49 MB/s each way at once | `BenchmarkOutbound` |

The tun device has no segmentation offload yet, which is the likely limit of the last figure. Real workers do not use the hub.

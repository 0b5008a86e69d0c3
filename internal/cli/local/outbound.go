package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/fdbased"
	"gvisor.dev/gvisor/pkg/tcpip/link/tun"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/stet-run/stet/internal/node/network"
)

const (
	tunName = "outside"
	tunMTU  = 1500
	// tunQueue holds a whole TCP window; the kernel's default drops bursts.
	tunQueue       = 8192
	connectTimeout = 30 * time.Second
	// idleTimeout ends a quiet UDP flow, and starts the probing of a quiet TCP one.
	idleTimeout = time.Minute
	// maxFlows bounds both TCP handshakes and UDP flows.
	maxFlows = 4096
	// heldPerFlow bounds what the stack takes for a far end. Nodes cannot see those bytes leave, and would take a slow reader of many for one that has stopped.
	heldPerFlow = 128 << 10
)

// An outbound ends the TCP and UDP that leave the hub's namespace, and repeats
// them from ordinary sockets in the egress namespace.
type outbound struct {
	egress *os.File
	policy network.Config
	flows  chan struct{}
	gate   *finGate
}

// serveOutbound becomes the default route of ns, for the life of the process.
func serveOutbound(ns, egress *os.File, policy network.Config) error {
	var fd int
	err := network.Enter(ns, func() (err error) {
		if fd, err = tun.Open(tunName); err != nil {
			return fmt.Errorf("open /dev/net/tun: %w", err)
		}
		link, err := netlink.LinkByName(tunName)
		if err != nil {
			return err
		}
		return errors.Join(netlink.LinkSetTxQLen(link, tunQueue), netlink.LinkSetUp(link),
			netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: network.IPNet(everywhere)}))
	})
	if err != nil {
		return err
	}
	// No checksum is verified, as the gate changes packets, and nothing else can.
	link, err := fdbased.New(&fdbased.Options{FDs: []int{fd}, MTU: tunMTU, ProcessorsPerChannel: 1, RXChecksumOffload: true})
	if err != nil {
		return err
	}
	s := stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})
	o := &outbound{egress, policy, make(chan struct{}, maxFlows), newFinGate(link)}
	forwarder := tcp.NewForwarder(s, heldPerFlow, maxFlows, o.carryTCP)
	s.SetTransportProtocolHandler(tcp.ProtocolNumber, func(id stack.TransportEndpointID, pkt *stack.PacketBuffer) bool {
		o.gate.begin(id, pkt.TransportHeader().Slice())
		return forwarder.HandlePacket(id, pkt)
	})
	s.SetTransportProtocolHandler(udp.ProtocolNumber, udp.NewForwarder(s, o.carryUDP).HandlePacket)
	const nic = 1
	// The forwarder gets no first packet from a port whose last connection is in TIME_WAIT. No packet lingers on a tun device.
	sack, timeWait := tcpip.TCPSACKEnabled(true), tcpip.TCPTimeWaitTimeoutOption(500*time.Millisecond)
	held := tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: heldPerFlow, Max: heldPerFlow}
	for _, err := range []tcpip.Error{
		s.SetTransportProtocolOption(tcp.ProtocolNumber, &held),
		s.SetTransportProtocolOption(tcp.ProtocolNumber, &sack), s.SetTransportProtocolOption(tcp.ProtocolNumber, &timeWait),
		s.CreateNIC(nic, o.gate), s.SetPromiscuousMode(nic, true), s.SetSpoofing(nic, true),
	} {
		if err != nil {
			return errors.New(err.String())
		}
	}
	s.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nic}})
	return nil
}

// dial connects to an address, if actors may reach it. Workers apply
// the same policy, but only the hub knows the host's addresses.
func (o *outbound) dial(ctx context.Context, proto string, to netip.AddrPort) (net.Conn, error) {
	if !o.policy.Permits(to.Addr()) {
		return nil, os.ErrPermission
	}
	for _, ns := range []*os.File{nil, o.egress} {
		if own, err := network.IsOwn(ns, to.Addr()); err != nil || own {
			return nil, cmp.Or(err, os.ErrPermission)
		}
	}
	return network.DialFrom(ctx, o.egress, proto, to)
}

func (o *outbound) dialFlow(proto string, id stack.TransportEndpointID) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	return o.dial(ctx, proto, netip.AddrPortFrom(netip.AddrFrom4(id.LocalAddress.As4()), id.LocalPort))
}

// carryUDP runs on the stack's own goroutine, and must not block.
func (o *outbound) carryUDP(r *udp.ForwarderRequest) {
	select {
	case o.flows <- struct{}{}:
	default:
		return
	}
	var queue waiter.Queue
	endpoint, failed := r.CreateEndpoint(&queue)
	if failed != nil {
		<-o.flows
		return
	}
	near, id := gonet.NewUDPConn(&queue, endpoint), r.ID()
	go func() {
		defer func() { <-o.flows }()
		defer near.Close()
		far, err := o.dialFlow("udp", id)
		if err != nil {
			return
		}
		defer far.Close()
		idle := time.AfterFunc(idleTimeout, func() { near.Close() })
		defer idle.Stop()
		relay := func(to, from net.Conn) {
			for buf := make([]byte, 1<<16); ; {
				n, err := from.Read(buf)
				if err != nil {
					near.Close()
					return
				}
				idle.Reset(idleTimeout)
				_, _ = to.Write(buf[:n]) // a datagram may be lost
			}
		}
		go relay(near, far)
		relay(far, near)
	}()
}

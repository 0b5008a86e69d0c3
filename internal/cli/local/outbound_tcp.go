package local

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/nested"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// Nodes take the acknowledgment of a connection's end for the far end's word that it has everything, and a reset for the end of all sending.
// The hub's stack would give the first too early, and pass the second on too late. This file makes both hold.

// A finGate is the link of the hub's stack. It keeps each FIN from the stack until the far end has acknowledged its own.
type finGate struct {
	nested.Endpoint
	// flows has a *flow by its [stack.TransportEndpointID].
	flows sync.Map
}

func newFinGate(link stack.LinkEndpoint) *finGate {
	g := &finGate{}
	g.Init(link, g)
	return g
}

// begin notes where the stream of a connection's first segment starts.
func (g *finGate) begin(id stack.TransportEndpointID, segment header.TCP) {
	first := segment.SequenceNumber() + 1
	if known, ok := g.flows.Load(id); segment.Flags().Contains(header.TCPFlagSyn) && (!ok || known.(*flow).first != first) {
		g.flows.Store(id, &flow{gate: g, first: first})
	}
}

// DeliverNetworkPacket implements [stack.NetworkDispatcher].
func (g *finGate) DeliverNetworkPacket(protocol tcpip.NetworkProtocolNumber, pkt *stack.PacketBuffer) {
	headers, _ := pkt.Data().PullUp(min(pkt.Data().Size(), header.IPv4MaximumHeaderSize+header.TCPMinimumSize))
	if ip := header.IPv4(headers); protocol == header.IPv4ProtocolNumber && isWholeTCP(ip) {
		if segment := header.TCP(ip[ip.HeaderLength():]); segment.Flags().Contains(header.TCPFlagFin) {
			id := stack.TransportEndpointID{LocalAddress: ip.DestinationAddress(), LocalPort: segment.DestinationPort(), RemoteAddress: ip.SourceAddress(), RemotePort: segment.SourcePort()}
			end := segment.SequenceNumber() + uint32(ip.PayloadLength()) - uint32(segment.DataOffset())
			if f, ok := g.flows.Load(id); ok && f.(*flow).hold(end, pkt.Data().AsRange().ToSlice()) {
				segment.SetFlags(uint8(segment.Flags() &^ header.TCPFlagFin))
			}
		}
	}
	g.Endpoint.DeliverNetworkPacket(protocol, pkt)
}

func isWholeTCP(ip header.IPv4) bool {
	return len(ip) >= header.IPv4MinimumSize && len(ip) >= int(ip.HeaderLength())+header.TCPMinimumSize &&
		ip.TransportProtocol() == header.TCPProtocolNumber && ip.FragmentOffset() == 0 && !ip.More()
}

// A flow is a TCP connection of the hub's own stack. It is a [tunnel.Conn] once it has been accepted.
type flow struct {
	*gonet.TCPConn
	gate     *finGate
	endpoint tcpip.Endpoint
	far      *tunnel.Socket
	// first is the sequence number of its first byte. So many have been read.
	first, read uint32

	mu sync.Mutex // Guards the rest, and the setting of TCPConn.
	// fin is the packet that is being kept back, if any, and end its number. Released says that it has been let through.
	fin      []byte
	end      uint32
	released bool
}

// hold reports whether a packet's FIN must wait.
func (f *flow) hold(end uint32, packet []byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.released {
		return false
	}
	if f.fin, f.end = packet, end; f.TCPConn != nil {
		_ = f.SetReadDeadline(time.Unix(1, 0)) // It wakes Read, and cannot fail.
	}
	return true
}

// atEnd reports whether all before the FIN has been read. Otherwise another FIN wakes the next read.
func (f *flow) atEnd() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.SetReadDeadline(time.Time{}) // It cannot fail.
	return f.fin != nil && f.first+f.read == f.end
}

func (f *flow) failed() bool { return tcp.EndpointState(f.endpoint.State()) == tcp.StateError }

// overtaken reports whether a reset has come while the far end takes no more. Without the hub, the rest would never have left its sender.
func (f *flow) overtaken() bool { return f.failed() && f.far.Queued(unix.SIOCOUTQNSD) > 0 }

// Read does not report an orderly end if a write has taken the connection's error.
func (f *flow) Read(p []byte) (int, error) {
	for !f.overtaken() {
		if f.atEnd() {
			return 0, io.EOF
		}
		n, err := f.TCPConn.Read(p)
		f.read += uint32(n)
		if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() && !f.failed() {
			continue
		} else if errors.Is(err, io.EOF) && f.failed() {
			break
		}
		return n, err
	}
	return 0, tunnel.ErrReset
}

// release lets the stack see the FIN, and so acknowledge it.
func (f *flow) release() {
	f.mu.Lock()
	f.released = true
	packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(f.fin)})
	f.mu.Unlock()
	defer packet.DecRef()
	f.gate.Endpoint.DeliverNetworkPacket(header.IPv4ProtocolNumber, packet)
}

// Close resets the connection unless the far end has had all of it.
func (f *flow) Close() error {
	f.mu.Lock()
	released := f.released
	f.mu.Unlock()
	if !released {
		f.Reset()
	}
	return f.TCPConn.Close()
}

// Reset is for tunnel.Abort.
func (f *flow) Reset() { f.endpoint.Abort() }

// A farEnd is the socket that repeats a flow.
type farEnd struct {
	*tunnel.Socket
	of *flow
}

func (e farEnd) CloseWrite() error {
	err := e.Finish()
	if err == nil {
		e.of.release()
	}
	return err
}

// carryTCP answers the handshake only once the far end has, so that a refusal is seen as one.
func (o *outbound) carryTCP(r *tcp.ForwarderRequest) {
	id := r.ID()
	known, ok := o.gate.flows.Load(id)
	if !ok { // The attempt before it has just ended, and taken the entry along. Its sender tries again.
		r.Complete(false)
		return
	}
	defer o.gate.flows.CompareAndDelete(id, known)
	far, err := o.dialFlow("tcp", id)
	if err != nil {
		r.Complete(true)
		return
	}
	var queue waiter.Queue
	near, failed := r.CreateEndpoint(&queue)
	r.Complete(failed != nil)
	if failed != nil {
		tunnel.Abort(far)
		return
	}
	idle := tcpip.KeepaliveIdleOption(idleTimeout)
	_ = near.SetSockOpt(&idle) // cannot fail
	near.SocketOptions().SetKeepAlive(true)
	known.(*flow).carry(&queue, near, kernelStream(far))
}

func (f *flow) carry(queue *waiter.Queue, near tcpip.Endpoint, far *tunnel.Socket) {
	far.BoundUnsent(heldPerFlow / 4)
	f.mu.Lock()
	f.TCPConn, f.endpoint, f.far = gonet.NewTCPConn(queue, near), near, far
	f.mu.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	onFailure := waiter.NewFunctionEntry(waiter.EventErr|waiter.EventHUp, func(waiter.EventMask) {
		if f.overtaken() {
			cancel()
		}
	})
	queue.EventRegister(&onFailure)
	defer queue.EventUnregister(&onFailure)
	tunnel.Join(ctx, f, farEnd{far, f})
}

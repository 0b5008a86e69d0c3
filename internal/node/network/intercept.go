package network

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// The first packet of each TCP connection that an actor may make is logged to the worker, and
// dropped. The worker sends it again, with a mark that leads it outside, to a listener of
// its own, or to a reset. So the actor's connect returns only once the worker knows that the far end has answered.
const (
	logGroup                        = 0x57e7
	markPass, markRelay, markRefuse = 0x57e70001, 0x57e70002, 0x57e70003
	// maxAttempts bounds those of one actor that are being decided. Others are declined.
	maxAttempts = 256
)

// An Attempt is an actor's call of connect, which waits until one of the methods is called.
// If none is, the actor's kernel tries again after a second or more.
type Attempt struct {
	// Actor is the ID that its link was made for, and From its own port.
	Actor string
	From  uint16
	To    netip.AddrPort

	by       *interceptor
	syn      header.IPv4
	accepted chan net.Conn
}

// A flow names an attempt by what address translation leaves alone.
type flow struct {
	link     netip.Addr
	sequence uint32
}

func flowOf(syn header.IPv4) flow {
	return flow{netip.AddrFrom4(syn.SourceAddress().As4()), header.TCP(syn[syn.HeaderLength():]).SequenceNumber()}
}

// An interceptor lets a worker decide about its actors' connections.
type interceptor struct {
	node     *Node
	log      *netlink.Conn
	listener net.Listener
	port     uint16
	// senders has a raw socket for each mark.
	senders map[int]*os.File
	decide  atomic.Pointer[func(*Attempt)]

	mu       sync.Mutex
	attempts map[flow]*Attempt
	counts   map[netip.Addr]int
}

// Intercept has decide called, in a goroutine of its own, for each connection that an actor
// begins. Until then all wait. It does nothing unless the configuration has Intercept set.
func (n *Node) Intercept(decide func(*Attempt)) {
	if n.interceptor != nil {
		n.interceptor.decide.Store(&decide)
	}
}

func newInterceptor(n *Node) (*interceptor, error) {
	i := &interceptor{node: n, senders: map[int]*os.File{}, attempts: map[flow]*Attempt{}, counts: map[netip.Addr]int{}}
	if err := Enter(n.ns, i.open); err != nil {
		i.close()
		return nil, fmt.Errorf("intercept actors' connections: %w", err)
	}
	go i.readLog()
	go i.accept()
	return i, nil
}

func (i *interceptor) open() (err error) {
	// Go's keep-alives find a socket that the actor has closed and forgotten.
	listen := net.ListenConfig{Control: withOptions(socketOption{unix.SOL_IP, unix.IP_FREEBIND, 1}, socketOption{unix.SOL_TCP, unix.TCP_SAVE_SYN, 1}, urgentInline)}
	listen.SetMultipathTCP(false)
	if i.listener, err = listen.Listen(context.Background(), "tcp4", netip.AddrPortFrom(gateway, 0).String()); err != nil {
		return err
	}
	i.port = i.listener.Addr().(*net.TCPAddr).AddrPort().Port()
	for _, mark := range []int{markPass, markRelay, markRefuse} {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		if err != nil {
			return err
		}
		i.senders[mark] = os.NewFile(uintptr(fd), "raw socket")
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, mark); err != nil {
			return err
		}
	}
	if i.log, err = netlink.Dial(unix.NETLINK_NETFILTER, nil); err != nil {
		return err
	}
	// The numbers are those of linux/netfilter/nfnetlink_log.h.
	const configure, attrCommand, attrMode, bind, copyPacket, headers = 1, 1, 2, 1, 2, 0xffff
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: attrCommand, Data: []byte{bind}},
		{Type: attrMode, Data: append(binary.BigEndian.AppendUint32(nil, headers), copyPacket, 0)},
	})
	if err != nil {
		return err
	}
	_, err = i.log.Execute(netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_ULOG<<8 | configure, Flags: netlink.Request | netlink.Acknowledge},
		Data:   append(binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, logGroup), attributes...),
	})
	// An attempt that does not fit in the buffer is repeated by the actor.
	return errors.Join(err, i.log.SetOption(netlink.NoENOBUFS, true), i.log.SetReadBuffer(4<<20))
}

func (i *interceptor) close() {
	if i == nil {
		return
	}
	if i.listener != nil {
		i.listener.Close()
	}
	if i.log != nil {
		i.log.Close()
	}
	for _, sender := range i.senders {
		sender.Close()
	}
}

func (i *interceptor) readLog() {
	const genericHeader, attrPayload = 4, 9
	for {
		messages, err := i.log.Receive()
		if err != nil {
			return // It has been closed.
		}
		for _, m := range messages {
			attributes, _ := netlink.UnmarshalAttributes(m.Data[min(genericHeader, len(m.Data)):]) // The kernel has made them.
			for _, a := range attributes {
				if a.Type == attrPayload && isTCP(a.Data) {
					i.begin(a.Data)
				}
			}
		}
	}
}

func isTCP(packet header.IPv4) bool {
	return len(packet) >= header.IPv4MinimumSize && len(packet) >= int(packet.HeaderLength())+header.TCPMinimumSize
}

func (i *interceptor) begin(syn header.IPv4) {
	f, tcp := flowOf(syn), header.TCP(syn[syn.HeaderLength():])
	a := &Attempt{
		Actor: i.node.actorAt(f.link), From: tcp.SourcePort(), To: netip.AddrPortFrom(netip.AddrFrom4(syn.DestinationAddress().As4()), tcp.DestinationPort()),
		by: i, syn: syn, accepted: make(chan net.Conn, 1),
	}
	decide := i.decide.Load()
	i.mu.Lock()
	defer i.mu.Unlock()
	switch {
	case i.attempts[f] != nil: // The actor has repeated it.
	case decide == nil: // It will.
	case i.counts[f.link] >= maxAttempts:
		a.Decline()
	default:
		i.attempts[f] = a
		i.counts[f.link]++
		go func() {
			defer i.end(f, a)
			(*decide)(a)
		}()
	}
}

func (i *interceptor) end(f flow, a *Attempt) {
	i.mu.Lock()
	defer i.mu.Unlock()
	delete(i.attempts, f)
	if i.counts[f.link]--; i.counts[f.link] == 0 {
		delete(i.counts, f.link)
	}
	if len(a.accepted) > 0 {
		reset(<-a.accepted)
	}
}

func (n *Node) actorAt(link netip.Addr) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, slot := range n.links {
		if slotAddr(slot) == link {
			return id
		}
	}
	return ""
}

func (a *Attempt) send(mark int) error {
	// The actor's kernel has left the checksum to a device.
	tcp := header.TCP(a.syn[a.syn.HeaderLength():])
	tcp.SetChecksum(0)
	pseudo := header.PseudoHeaderChecksum(header.TCPProtocolNumber, a.syn.SourceAddress(), a.syn.DestinationAddress(), uint16(len(tcp)))
	tcp.SetChecksum(^checksum.Checksum(tcp, pseudo))
	raw, err := a.by.senders[mark].SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		err = unix.Sendto(int(fd), a.syn, unix.MSG_DONTWAIT, &unix.SockaddrInet4{Addr: a.To.Addr().As4()})
	})
	return errors.Join(closed, err)
}

// Pass lets the actor connect by itself.
func (a *Attempt) Pass() {
	if err := a.send(markPass); err != nil {
		slog.Debug("pass an actor's connection on", "to", a.To, "error", err) // The actor repeats it.
	}
}

// Refuse has the actor's connect fail with ECONNREFUSED.
func (a *Attempt) Refuse() {
	_ = a.send(markRefuse) // The call fails as the packet is rejected. Otherwise the actor repeats it.
}

// Decline is Pass, except that an actor which that would refuse, or leave without its headers, is left to try again.
func (a *Attempt) Decline() {
	if !a.by.node.relaysOnly(a.Actor, a.To.Addr()) && !a.Injected() {
		a.Pass()
	}
}

// Accept completes the connection with a socket of the worker's, which the actor takes for the far end.
func (a *Attempt) Accept(ctx context.Context) (net.Conn, error) {
	if err := a.send(markRelay); err != nil {
		return nil, err
	}
	select {
	case conn := <-a.accepted:
		return conn, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (i *interceptor) accept() {
	for {
		conn, err := i.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			slog.Warn("accept an actor's connection", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		syn := savedSYN(conn)
		i.mu.Lock()
		if !isTCP(syn) || i.attempts[flowOf(syn)] == nil || len(i.attempts[flowOf(syn)].accepted) > 0 {
			reset(conn)
		} else {
			i.attempts[flowOf(syn)].accepted <- conn
		}
		i.mu.Unlock()
	}
}

func reset(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0) // It is open.
	conn.Close()
}

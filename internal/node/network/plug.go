package network

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/mdlayher/socket"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/stet-run/stet/internal/base/chans"
)

const (
	// A plug asks for its actor to be stopped once it holds plugFull bytes. It drops what exceeds plugLimit, as a link's queue would.
	plugFull, plugLimit = 1 << 20, 8 << 20
	// vnetHeader is the size of struct virtio_net_hdr, which carries a frame's unfinished checksum and segmentation.
	vnetHeader = 10
	// synRetries is read at each timeout of a connect. With mostRetries one lasts for four hours, and not for two minutes.
	synRetries, mostRetries = "/proc/sys/net/ipv4/tcp_syn_retries", "127"
)

// A Plug keeps what an actor sends to a link that is not open yet, and sends it again once that is.
// It is no guard: the link drops those packets with or without it. See journal/unheard-instances.md.
type Plug struct {
	netns *os.File
	// tap is a packet socket on the actor's end, and so sees both directions.
	tap *socket.Conn
	// retries is what synRetries was.
	retries []byte
	// wanted is closed by want, and answered is signalled when the last question is.
	wanted, answered chan struct{}
	want             func()
	patience         time.Duration

	mu     sync.Mutex // guards the fields below
	buffer []byte
	frames [][]byte
	size   int
	// questions has those that have no answer yet.
	questions map[question]bool
	// open says that the link may be. From then on only questions are kept, since a second copy of one does no harm.
	open bool
}

// A question is a connect or a DNS query, for whose answer a program waits.
type question struct {
	protocol   uint8
	port, peer uint16
	id         uint16
}

// NewPlug begins to keep what is sent from an actor's namespace, which it takes over.
// Patience is how long a question waits before [Plug.Wanted] tells of it.
func NewPlug(netns *os.File, patience time.Duration) (*Plug, error) {
	p := &Plug{
		netns: netns, patience: patience, wanted: make(chan struct{}), answered: make(chan struct{}, 1),
		buffer: make([]byte, 128<<10), questions: map[question]bool{},
	}
	p.want = sync.OnceFunc(func() { close(p.wanted) })
	if err := Enter(netns, p.attach); err != nil {
		return nil, errors.Join(fmt.Errorf("plug the link: %w", err), p.Close())
	}
	go p.watch()
	return p, nil
}

func (p *Plug) attach() error {
	link, err := net.InterfaceByName(ActorLink)
	if err != nil {
		return err
	}
	if p.tap, err = socket.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0, "packet", nil); err != nil {
		return err
	}
	if p.retries, err = os.ReadFile(synRetries); err != nil {
		return err
	}
	all := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	return errors.Join(
		p.tap.SetsockoptInt(unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		p.tap.SetReadBuffer(plugLimit),
		p.tap.Bind(&unix.SockaddrLinklayer{Protocol: all, Ifindex: link.Index}),
		os.WriteFile(synRetries, []byte(mostRetries), 0))
}

// watch returns once the plug is closed.
func (p *Plug) watch() {
	raw, _ := p.tap.SyscallConn() // It fails only once the plug is closed.
	if raw != nil {
		_ = raw.Read(func(fd uintptr) bool {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.drainLocked(int(fd))
			return false
		})
	}
}

// drainLocked takes in the frames that wait in the tap. It stops after as many as the tap can hold, so that a flood does not keep the lock.
func (p *Plug) drainLocked(fd int) {
	for read := 0; read < 2*plugLimit; {
		n, from, err := unix.Recvfrom(fd, p.buffer, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EINVAL) { // The header cannot describe that frame, which is now gone.
			continue
		} else if err != nil {
			return
		}
		read += max(n, 512) // The kernel charges more than that for any frame.
		p.noteLocked(p.buffer[:n], from.(*unix.SockaddrLinklayer).Pkttype == unix.PACKET_OUTGOING)
	}
}

func (p *Plug) noteLocked(frame []byte, sent bool) {
	q, asks := questionOf(frame, sent)
	switch {
	case !sent:
		if delete(p.questions, q); len(p.questions) == 0 {
			chans.Signal(p.answered)
		}
		return
	case asks && p.questions[q], !asks && p.open, p.size+len(frame) > plugLimit:
		return
	case asks && len(p.questions) == 0:
		time.AfterFunc(p.patience, p.want)
	}
	if asks {
		p.questions[q] = true
	}
	p.frames, p.size = append(p.frames, slices.Clone(frame)), p.size+len(frame)
	if p.size >= plugFull {
		p.want()
	}
}

// questionOf returns the question that a frame asks if the actor has sent it, or that it answers otherwise.
func questionOf(frame []byte, sent bool) (q question, ok bool) {
	ip := header.IPv4(frame[min(len(frame), vnetHeader+header.EthernetMinimumSize):])
	if !ip.IsValid(len(ip)) || ip.FragmentOffset() != 0 || len(ip.Payload()) < header.TCPMinimumSize { // UDP's and DNS's headers are as long.
		return question{}, false
	}
	segment := header.TCP(ip.Payload()) // UDP has its ports in the same place.
	q = question{protocol: ip.Protocol(), port: segment.SourcePort(), peer: segment.DestinationPort()}
	if !sent {
		q.port, q.peer = q.peer, q.port
	}
	if q.protocol == unix.IPPROTO_UDP {
		q.id = binary.BigEndian.Uint16(segment[header.UDPMinimumSize:])
		return q, q.peer == 53
	}
	return q, q.protocol == unix.IPPROTO_TCP && (!sent || segment.Flags().Contains(header.TCPFlagSyn))
}

// Wanted is closed once the actor cannot run on without its network: it has waited for an answer, or has sent all that a plug holds.
func (p *Plug) Wanted() <-chan struct{} { return p.wanted }

// Pull calls open, which must open the link, and then sends what the plug has kept.
func (p *Plug) Pull(open func() error) error {
	before, err := p.take()
	if err == nil {
		err = open()
	}
	if err != nil {
		return err
	}
	meanwhile, err := p.take()
	for _, frame := range slices.Concat(before, meanwhile) {
		_, _ = p.tap.Write(frame) // A packet may be lost on any link.
	}
	return err
}

func (p *Plug) take() (frames [][]byte, _ error) {
	raw, err := p.tap.SyscallConn()
	if err != nil {
		return nil, err
	}
	err = raw.Control(func(fd uintptr) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.drainLocked(int(fd))
		frames, p.frames, p.open = p.frames, nil, true
	})
	return frames, err
}

// AwaitAnswers returns once every connect and DNS query that Pull has sent has its answer, or ctx has ended.
func (p *Plug) AwaitAnswers(ctx context.Context) {
	for ctx.Err() == nil && p.asks() {
		select {
		case <-p.answered:
		case <-ctx.Done():
		}
	}
}

func (p *Plug) asks() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.questions) > 0
}

// Close drops whatever has not been sent, and leaves the namespace as it was.
func (p *Plug) Close() (err error) {
	if p.retries != nil {
		err = Enter(p.netns, func() error { return os.WriteFile(synRetries, p.retries, 0) })
	}
	if p.tap != nil {
		err = errors.Join(err, p.tap.Close())
	}
	return errors.Join(err, p.netns.Close())
}

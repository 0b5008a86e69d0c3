package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"

	"github.com/mdlayher/socket"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	// A plug tells its owner once it holds plugFull bytes. It drops what exceeds plugLimit, as a link's queue would.
	plugFull, plugLimit = 1 << 20, 8 << 20
	// vnetHeader is the size of struct virtio_net_hdr, which carries a frame's unfinished checksum and segmentation.
	vnetHeader = 10
)

// A Plug keeps what an actor sends to a link that is not open yet, and sends it again once that is.
// It is no guard: the link drops those packets with or without it. See journal/unheard-instances.md.
type Plug struct {
	// tap is a packet socket on the actor's end.
	tap   *socket.Conn
	waits func()

	mu     sync.Mutex // guards the fields below
	buffer []byte
	frames [][]byte
	size   int
	// open says that the link may be. From then on only questions are kept, since a second copy of one does no harm.
	open bool
}

// NewPlug begins to keep what is sent from an actor's namespace. It calls waits, which must not block,
// at each packet that cannot wait long: a connect, a DNS query, or any once the plug is full.
func NewPlug(netns *os.File, waits func()) (*Plug, error) {
	p := &Plug{waits: waits, buffer: make([]byte, 128<<10)}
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
	all := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	return errors.Join(
		p.tap.SetsockoptInt(unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		p.tap.SetReadBuffer(plugLimit),
		p.tap.Bind(&unix.SockaddrLinklayer{Protocol: all, Ifindex: link.Index}))
}

// watch returns once the plug is closed.
func (p *Plug) watch() {
	raw, err := p.tap.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Read(func(fd uintptr) bool { // It ends with an error.
		p.mu.Lock()
		defer p.mu.Unlock()
		p.drainLocked(int(fd))
		return false
	})
}

// drainLocked takes in the frames that wait in the tap. It stops after as many as the tap can hold, so that a flood does not keep the lock.
func (p *Plug) drainLocked(fd int) {
	for read := 0; read < 2*plugLimit; {
		n, from, err := unix.Recvfrom(fd, p.buffer, unix.MSG_DONTWAIT)
		read += max(n, 512) // The kernel charges more than that for any frame.
		switch {
		case errors.Is(err, unix.EINVAL): // The header cannot describe that frame, which is now gone.
		case err != nil:
			return
		case from.(*unix.SockaddrLinklayer).Pkttype == unix.PACKET_OUTGOING:
			p.keepLocked(p.buffer[:n])
		}
	}
}

func (p *Plug) keepLocked(frame []byte) {
	asks := isQuestion(frame)
	if (asks || !p.open) && p.size+len(frame) <= plugLimit {
		p.frames, p.size = append(p.frames, slices.Clone(frame)), p.size+len(frame)
	}
	if asks || p.size >= plugFull {
		p.waits()
	}
}

// isQuestion reports whether a frame begins a TCP connection or is a DNS query.
func isQuestion(frame []byte) bool {
	ip := header.IPv4(frame[min(len(frame), vnetHeader+header.EthernetMinimumSize):])
	if !ip.IsValid(len(ip)) || ip.FragmentOffset() != 0 {
		return false
	}
	switch segment := ip.Payload(); ip.Protocol() {
	case unix.IPPROTO_TCP:
		return len(segment) >= header.TCPMinimumSize && header.TCP(segment).Flags().Contains(header.TCPFlagSyn)
	case unix.IPPROTO_UDP:
		return len(segment) >= header.UDPMinimumSize && header.UDP(segment).DestinationPort() == 53
	}
	return false
}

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

// Close drops whatever has not been sent. P may be nil.
func (p *Plug) Close() error {
	if p == nil || p.tap == nil {
		return nil
	}
	return p.tap.Close()
}

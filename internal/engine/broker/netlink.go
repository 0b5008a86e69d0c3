package broker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A netlink socket speaks to the namespace that it was made in. So a program in a network namespace of its own
// gets one from a decoy: another that has only loopback, and in which no program has any capability. It shows
// the same and changes nothing. The broker itself carries out the two requests by which bubblewrap sets up loopback.

var native = binary.NativeEndian

// A decoy stands in for the namespace with the inode number of.
type decoy struct {
	of uint64
	fd int
}

// keptDecoys is how many stay for later sockets. The others end with their last.
const keptDecoys = 8

// The sizes of those requests.
const (
	linkRequestSize    = unix.SizeofNlMsghdr + unix.SizeofIfInfomsg
	addressRequestSize = unix.SizeofNlMsghdr + unix.SizeofIfAddrmsg + 2*(unix.SizeofRtAttr+4)
)

// A network is the caller's descriptor for a network namespace.
type network int

// Namespace makes it a [nscall.Holder].
func (n network) Namespace(name string) (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(n), unix.F_DUPFD_CLOEXEC, 0)
	return os.NewFile(uintptr(fd), name), err
}

func (n network) do(f func() error) error { return nscall.InNamespace(n, "net", f) }

func inodeOf(fd int) uint64 {
	var st unix.Stat_t
	_ = unix.Fstat(fd, &st) // A bad descriptor has none.
	return st.Ino
}

func (b *Broker) openNetlink(c *caller, init *tracee.Process) error {
	own := c.open("ns/net", unix.O_RDONLY)
	if err := c.check(); err != nil {
		return err
	}
	return nest.WithHelper(init, 0, func(h *tracee.Process) error {
		other, err := b.enterDecoy(h, inodeOf(own))
		if err != nil {
			return err
		}
		var up bool
		if err := errors.Join(
			network(own).do(func() (err error) { up, err = sandbox.LoopbackIsUp(); return err }),
			other.do(func() error { return sandbox.SetLoopback(up) }),
		); err != nil {
			return err
		}
		fd, err := h.Call(unix.SYS_SOCKET, unix.AF_NETLINK, uint32(c.Args[1]), unix.NETLINK_ROUTE)
		if err != nil {
			return err
		}
		return c.returnFD(c.keep(h.TakeFD(int(fd))), c.Args[1]&unix.SOCK_CLOEXEC)
	})
}

// enterDecoy puts a helper in the decoy for a namespace. One that the helper makes counts against the actor's limits.
func (b *Broker) enterDecoy(h *tracee.Process, of uint64) (network, error) {
	if i := slices.IndexFunc(b.decoys, func(d decoy) bool { return d.of == of }); i >= 0 {
		return network(b.decoys[i].fd), nest.Join(h.Caller(), b.decoys[i].fd)
	}
	if _, err := h.Call(unix.SYS_UNSHARE, unix.CLONE_NEWNET); err != nil {
		return -1, err
	}
	fd, err := nest.Open(h, nest.Net)
	if err != nil {
		return -1, err
	}
	if b.decoys = append(b.decoys, decoy{of, fd}); len(b.decoys) > keptDecoys {
		unix.Close(b.decoys[0].fd)
		b.decoys = b.decoys[1:]
	}
	return network(fd), nil
}

// raisesLoopback reports whether a netlink message brings loopback up, or gives it the address that it gets by that.
func raisesLoopback(message []byte) bool {
	const index = 1
	switch body := message[unix.SizeofNlMsghdr:]; native.Uint16(message[4:]) {
	case unix.RTM_NEWLINK, unix.RTM_SETLINK:
		return len(message) == linkRequestSize && native.Uint32(body[4:]) == index && native.Uint32(body[8:])&unix.IFF_UP != 0
	case unix.RTM_NEWADDR:
		return body[0] == unix.AF_INET && body[1] == 8 && native.Uint32(body[4:]) == index && bytes.HasSuffix(body, []byte{127, 0, 0, 1})
	}
	return false
}

// configureLoopback serves a sendto that may have such a message. Any other goes to the decoy.
func (b *Broker) configureLoopback(c *caller) error {
	message := make([]byte, uint32(c.Args[2]))
	if !hostproc.ReadMemory(c.Caller, message, c.Args[1]) || !raisesLoopback(message) || c.status.CapEffective&(1<<unix.CAP_NET_ADMIN) == 0 {
		return c.Continue()
	}
	own, socket := c.open("ns/net", unix.O_RDONLY), c.take(int(c.Args[0]))
	owner, user := c.keep(unix.IoctlRetInt(own, unix.NS_GET_USERNS)), c.open("ns/user", unix.O_RDONLY)
	if family, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DOMAIN); family != unix.AF_NETLINK || c.check() != nil || inodeOf(owner) != inodeOf(user) {
		return c.Continue()
	}
	if err := network(own).do(func() error { return sandbox.SetLoopback(true) }); err != nil {
		return err
	}
	if err := network(c.keep(unix.IoctlRetInt(socket, unix.SIOCGSKNS))).do(func() error {
		return errors.Join(sandbox.SetLoopback(true), acknowledge(socket, message))
	}); err != nil {
		return err
	}
	return c.answer(uint64(len(message)), 0, 0)
}

// acknowledge has the kernel answer a message with success, which it does for one that is not marked as a request.
func acknowledge(socket int, message []byte) error {
	header := bytes.Clone(message[:unix.SizeofNlMsghdr])
	native.PutUint32(header, unix.SizeofNlMsghdr)
	native.PutUint16(header[6:], native.Uint16(header[6:])&unix.NLM_F_ACK)
	return unix.Sendto(socket, header, unix.MSG_DONTWAIT, &unix.SockaddrNetlink{})
}

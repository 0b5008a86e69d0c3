package sockets

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// An End is a socket by which the worker relays one of the actor's connections to the outside.
type End struct {
	FD int
	// Note is the worker's own, and comes back from a restore. It must not be empty.
	Note []byte
	// Local and Remote are set for a socket outside the actor's namespace: its addresses as the actor sees them.
	Local, Remote netip.AddrPort
	// Unread is set by a restore, to how many bytes it has queued for the actor.
	Unread uint64
}

// An Arrival has a restore keep the connections to the outside: those of the cut's [Carry], or after a failover those of its [Relay].
type Arrival struct {
	Failover bool
	// Take takes over the worker's ends.
	Take func([]End)
}

// A Carry has a cut keep the actor's connections to the outside, for a move.
//
// A connection that the worker relays already is saved like any inside the actor, with both its
// ends and their bytes. Of a direct one the cut saves only what the program can see, and leaves the
// bytes where they are: that socket stays behind, for the caller to relay to its restored likeness.
type Carry struct {
	// Relayed holds the worker's sockets. Nothing may use them during the cut.
	Relayed []End
	// Note describes a direct connection, whose far end has yet to acknowledge so many bytes.
	Note func(remote netip.AddrPort, unsent int) []byte
	// Direct is set by a cut that succeeds. The caller must close its descriptors.
	Direct []End
	// Receipt names the record in which the caller will tell whether closed direct sockets have sent their bytes.
	// Unless it is empty, a cut that succeeds sets Behind to the far ends of those.
	Receipt string
	Behind  []netip.AddrPort
}

// Close closes the descriptors in Direct.
func (c *Carry) Close() {
	for _, e := range c.Direct {
		unix.Close(e.FD)
	}
	c.Direct, c.Behind = nil, nil
}

func (c *capture) enqueueRelayed() error {
	for _, e := range c.carry.Relayed {
		var st unix.Stat_t
		if err := unix.Fstat(e.FD, &st); err != nil {
			return err
		}
		c.relayed[st.Ino] = e
		c.enqueue(Socket{Inode: st.Ino, FD: e.FD, NSPid: 1})
	}
	return nil
}

// saveDirect saves a connection that the actor has made to another host.
func (c *capture) saveDirect(t *tcpSocket) error {
	t.Phase, t.Client = Direct, true
	if t.info.State == synSent {
		t.Phase = Connecting
	}
	if err := c.saveInside(t); err != nil {
		return err
	}
	if t.Phase == Connecting {
		return nil
	}
	unread, err := unix.IoctlGetInt(t.fd, unix.SIOCINQ)
	t.Exhausted = gotFIN(t.info.State) && unread == 0
	return err
}

// takeDirect gives the caller the direct connections.
func (c *capture) takeDirect() error {
	for _, t := range c.tcp {
		if t.Phase != Direct {
			continue
		}
		fd, err := unix.FcntlInt(uintptr(t.fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("keep the connection to %v: %w", t.Remote, err)
		}
		unsent, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ) // It fails only for a listener.
		t.Note = c.carry.Note(t.Remote, unsent)
		c.carry.Direct = append(c.carry.Direct, End{FD: fd, Note: t.Note})
	}
	return nil
}

// relayed reports whether t is the worker's end of a connection.
func (t *TCP) relayed() bool { return t.Note != nil && t.Phase != Direct }

// carried returns the sockets with a new end of the worker's for each direct connection.
func (r *Restored) carried(saved []*TCP) []*TCP {
	all, relays := make([]*TCP, 0, len(saved)), relaysOf(saved)
	for _, t := range saved {
		if relays[t.Peer] {
			own := *t
			own.Options = withoutDevice(t.Options)
			t = &own
		}
		if t.Phase != Direct {
			all = append(all, t)
			continue
		}
		own, relay := *t, r.peerOf(t)
		own.Phase, own.Peer, own.Note, own.Marked, own.Failed = Paired, relay.ID, nil, true, false
		own.Options = withoutDevice(t.Options)
		relay.Phase, relay.Peer, relay.Note, relay.Marked, relay.ShutWrite = Paired, t.ID, t.Note, true, t.Exhausted
		all = append(all, &own, relay)
	}
	return all
}

// withoutDevice returns the options of a socket whose packets no longer leave by the device that it may have chosen.
func withoutDevice(options []Option) []Option {
	return slices.DeleteFunc(slices.Clone(options), func(o Option) bool {
		return optionName{o.Level, o.Name} == optionName{unix.SOL_SOCKET, unix.SO_BINDTODEVICE}
	})
}

// relaysOf tells by their IDs which sockets are the worker's ends.
func relaysOf(saved []*TCP) map[uint64]bool {
	relays := map[uint64]bool{}
	for _, t := range saved {
		relays[t.ID] = t.relayed()
	}
	return relays
}

// dropped returns the sockets as a cut without a Carry would have saved them.
func dropped(saved []*TCP) (all []*TCP) {
	relays := relaysOf(saved)
	for _, t := range saved {
		if t.relayed() {
			continue
		}
		if t.Phase == Direct || t.Phase == Connecting || relays[t.Peer] {
			phase := Ended
			if t.Phase == Connecting {
				phase = Refused
			}
			t = &TCP{
				Common: Common{ID: t.ID, Family: t.Family, Type: t.Type, Protocol: t.Protocol, NonBlock: t.NonBlock},
				Phase:  phase, Local: t.Local, Remote: t.Remote, Client: t.Client, Failed: true,
			}
		}
		all = append(all, t)
	}
	return all
}

// takeRelayed gives up the worker's ends of the connections that were carried.
func (r *Restored) takeRelayed() (ends []End) {
	byID := map[uint64]*TCP{}
	for _, t := range r.tcp {
		byID[t.ID] = t
	}
	for _, t := range r.tcp {
		if !t.relayed() {
			continue
		}
		unread := len(t.Outbound)
		if t.Phase == Paired {
			unread = len(byID[t.Peer].Inbound)
		}
		ends = append(ends, End{FD: r.fds[t.ID], Note: t.Note, Unread: uint64(unread)})
		delete(r.fds, t.ID)
	}
	if note := r.state.RelayNote; note != nil {
		ends = append(ends, End{FD: -1, Note: note})
	}
	return ends
}

// routeMarkedInside makes every address a local one for sockets that bear OutsideMark, in the calling
// thread's namespace. So a socket here can stand in for another host, which other sockets still reach.
func routeMarkedInside() error {
	const loopback, table = 1, OutsideMark
	h, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer h.Close()
	everywhere, _ := netlink.ParseIPNet("0.0.0.0/0")
	rule := netlink.NewRule()
	rule.Mark, rule.Table = OutsideMark, table
	return errors.Join(
		h.RouteAdd(&netlink.Route{Table: table, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, Dst: everywhere, LinkIndex: loopback}),
		h.RuleAdd(rule),
		// The reset that answers for a socket that is gone must find its way too.
		os.WriteFile("/proc/sys/net/ipv4/fwmark_reflect", []byte("1"), 0))
}

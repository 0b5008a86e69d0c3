package nest

import (
	"errors"
	"math"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/script"
)

const (
	longestQueue      = "unix/max_dgram_qlen"
	usualQueue        = 10
	unprivilegedPorts = "ipv4/ip_unprivileged_port_start"
	firstLocalPort    = 32768 // Of ip_local_port_range in a new namespace.
)

// A networkSetting is one under /proc/sys/net that lets a socket reach a state which it otherwise could not.
// The socket keeps that state when the setting is taken back, so a restore works under the laxest value and sets the saved one last.
type networkSetting struct {
	name string
	// member is the setting's in the kernel's struct net.
	member        string
	usual, laxest int32
}

var networkSettings = []networkSetting{
	{longestQueue, "unx.sysctl_max_dgram_qlen", usualQueue, usualQueue}, // Each socket keeps a copy: see [Restorer.VisitWithQueueLimit].
	{"core/somaxconn", "core.sysctl_somaxconn", 4096, math.MaxInt32},
	{"ipv4/igmp_max_memberships", "ipv4.sysctl_igmp_max_memberships", 20, math.MaxInt32},
	{unprivilegedPorts, "ipv4.sysctl_ip_prot_sock", 1024, 0},
	{"ipv4/ip_nonlocal_bind", "ipv4.sysctl_ip_nonlocal_bind", 0, 1},
	{"ipv6/ip_nonlocal_bind", "ipv6.sysctl.ip_nonlocal_bind", 0, 1},
}

// readNetwork fills in a namespace from the struct net at that address.
func (n *Namespace) readNetwork(r *kernel.Reader, address uint64) {
	n.LoopbackUp = r.Field("net_device", r.Field("net", address, "loopback_dev"), "flags")&unix.IFF_UP != 0
	n.Settings = map[string]int32{}
	for _, s := range networkSettings {
		if !kernel.Has("net", s.member) { // It may be built without IPv6.
			continue
		}
		if value := int32(r.Field("net", address, s.member)); value != s.usual {
			n.Settings[s.name] = value
		}
	}
}

// setting returns the saved value of one of networkSettings.
func (n *Namespace) setting(name string, usual int32) int32 {
	if value, changed := n.Settings[name]; changed {
		return value
	}
	return usual
}

// writeSetting adds the calls by which a member changes a setting, unless this host lacks that, as one without IPv6 does.
func writeSetting(s *script.Script, name string, value int32) {
	if path := "/proc/sys/net/" + name; unix.Access(path, unix.F_OK) == nil {
		writeFile(s, path, strconv.Itoa(int(value)))
	}
}

// setUpNetwork adds the calls by which a member readies a new network namespace for the sockets of n.
func (n *Namespace) setUpNetwork(s *script.Script) {
	if start := n.Settings[unprivilegedPorts]; start > firstLocalPort { // The kernel lets no local port be privileged.
		writeFile(s, "/proc/sys/net/ipv4/ip_local_port_range", strconv.Itoa(int(start))+" 65535")
	}
	for _, setting := range networkSettings {
		writeSetting(s, setting.name, setting.laxest)
	}
	if n.LoopbackUp {
		setLoopback(s, unix.IFF_UP)
	}
}

// finishNetwork gives a network namespace its saved settings.
func (r *Restorer) finishNetwork(id ID) error {
	var s script.Script
	for _, setting := range networkSettings {
		writeSetting(&s, setting.name, r.Get(id).setting(setting.name, setting.usual))
	}
	return r.Visit(id, func() error {
		_, err := s.Run(r.init)
		return err
	})
}

// QueueLimit returns the limit on queued datagrams that a network namespace gave its new Unix sockets at the cut.
func (s *State) QueueLimit(id ID) int32 { return s.Get(id).setting(longestQueue, usualQueue) }

// VisitWithQueueLimit is like [Restorer.Visit] for a network namespace, whose new Unix sockets get that limit on queued datagrams.
func (r *Restorer) VisitWithQueueLimit(id ID, limit int32, f func() error) error {
	return r.Visit(id, func() error {
		var s script.Script
		writeSetting(&s, longestQueue, limit)
		if _, err := s.Run(r.init); err != nil {
			return err
		}
		return f()
	})
}

func setLoopback(s *script.Script, flags byte) {
	request := make([]byte, 40) // struct ifreq
	copy(request, "lo")
	request[unix.IFNAMSIZ] = flags
	fd := s.Add("socket", unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_DGRAM, 0)
	s.Add("set the flags of loopback", unix.SYS_IOCTL, fd, unix.SIOCSIFFLAGS, request)
	s.Add("close", unix.SYS_CLOSE, fd)
}

// VisitWithLoopback is like [Restorer.Visit] for a network namespace, whose loopback is up meanwhile. Connections outlast its going down.
func (r *Restorer) VisitWithLoopback(id ID, f func() error) error {
	if r.Get(id).LoopbackUp {
		return r.Visit(id, f)
	}
	set := func(flags byte) error {
		var s script.Script
		setLoopback(&s, flags)
		_, err := s.Run(r.init)
		return err
	}
	return r.Visit(id, func() error {
		if err := set(unix.IFF_UP); err != nil {
			return err
		}
		return errors.Join(f(), set(0))
	})
}

package nest

import (
	"errors"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/script"
)

const (
	longestBacklog    = "core/somaxconn"
	mostGroups        = "ipv4/igmp_max_memberships"
	unprivilegedPorts = "ipv4/ip_unprivileged_port_start"
	firstLocalPort    = 32768 // Of ip_local_port_range in a new namespace.
)

// networkSettings are those under /proc/sys/net that let a socket reach a state which it otherwise could not.
// Each has its member of the kernel's struct net, and its value in a new namespace.
var networkSettings = []struct {
	name, member string
	usual        uint64
}{
	{"unix/max_dgram_qlen", "unx.sysctl_max_dgram_qlen", 10},
	{longestBacklog, "core.sysctl_somaxconn", 4096},
	{mostGroups, "ipv4.sysctl_igmp_max_memberships", 20},
	{unprivilegedPorts, "ipv4.sysctl_ip_prot_sock", 1024},
	{"ipv4/ip_nonlocal_bind", "ipv4.sysctl_ip_nonlocal_bind", 0},
	{"ipv6/ip_nonlocal_bind", "ipv6.sysctl.ip_nonlocal_bind", 0},
}

// readNetwork fills in a namespace from the struct net at that address.
func (n *Namespace) readNetwork(r *kernel.Reader, address uint64) {
	n.LoopbackUp = r.Field("net_device", r.Field("net", address, "loopback_dev"), "flags")&unix.IFF_UP != 0
	n.Settings = map[string]int32{}
	for _, s := range networkSettings {
		if !kernel.Has("net", s.member) { // It may be built without IPv6.
			continue
		}
		if value := r.Field("net", address, s.member); value != s.usual {
			n.Settings[s.name] = int32(value)
		}
	}
}

// setUpNetwork adds the calls by which a member makes a new network namespace like n.
func (n *Namespace) setUpNetwork(s *script.Script) {
	if start := n.Settings[unprivilegedPorts]; start > firstLocalPort { // The kernel lets no local port be privileged.
		writeFile(s, "/proc/sys/net/ipv4/ip_local_port_range", strconv.Itoa(int(start))+" 65535")
	}
	for _, setting := range networkSettings {
		if value, changed := n.Settings[setting.name]; changed && !isLowered(setting.name, value, setting.usual) {
			writeFile(s, "/proc/sys/net/"+setting.name, strconv.Itoa(int(value)))
		}
	}
	if n.LoopbackUp {
		setLoopback(s, unix.IFF_UP)
	}
}

// isLowered reports whether a setting is a limit that could fail a restore, and that no socket keeps a copy of.
func isLowered(name string, value int32, usual uint64) bool {
	return (name == longestBacklog || name == mostGroups) && int64(value) < int64(usual)
}

// lowerLimits sets those of a network namespace that setUpNetwork has left out.
func (r *Restorer) lowerLimits(id ID) error {
	var s script.Script
	for _, setting := range networkSettings {
		if value, changed := r.Get(id).Settings[setting.name]; changed && isLowered(setting.name, value, setting.usual) {
			writeFile(&s, "/proc/sys/net/"+setting.name, strconv.Itoa(int(value)))
		}
	}
	if s.Len() == 0 {
		return nil
	}
	return r.Visit(id, func() error {
		_, err := s.Run(r.init)
		return err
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

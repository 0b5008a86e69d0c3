package network

import (
	"log/slog"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A closed socket vanishes without a packet if its far end never closes. Its flow would count against MaxFlows for days.

const sweepEvery = 15 * time.Second

// flowEnds are a link's address with an actor's port, and a far end.
type flowEnds struct{ from, to netip.AddrPort }

// staleFlows matches the TCP flows with certain ends, while they have been silent for some time and have days left.
type staleFlows struct {
	ends    map[flowEnds]bool
	silence time.Duration
}

func (s staleFlows) endsOf(f *netlink.ConntrackFlow) (_ flowEnds, silent bool) {
	from, _ := netip.AddrFromSlice(f.Forward.SrcIP.To4())
	to, _ := netip.AddrFromSlice(f.Forward.DstIP.To4())
	silent = f.Forward.Protocol == unix.IPPROTO_TCP && f.TimeOut > halfClosedSeconds/5 && f.TimeOut <= halfClosedSeconds-uint32(s.silence.Seconds())
	return flowEnds{netip.AddrPortFrom(from, f.Forward.SrcPort), netip.AddrPortFrom(to, f.Forward.DstPort)}, silent
}

// MatchConntrackFlow implements netlink.CustomConntrackFilter.
func (s staleFlows) MatchConntrackFlow(f *netlink.ConntrackFlow) bool {
	ends, silent := s.endsOf(f)
	return silent && s.ends[ends]
}

// sweepFlows deletes the silent flows that have no socket, of each actor that has at least so many silent ones.
func (n *Node) sweepFlows(least int, silence time.Duration) {
	stale := staleFlows{map[flowEnds]bool{}, silence}
	err := Enter(n.ns, func() error {
		if count, err := readNumber(flowCount); err != nil || count < least {
			return err
		}
		flows, err := netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
		byLink := map[netip.Addr][]flowEnds{}
		for _, f := range flows {
			if ends, silent := stale.endsOf(f); silent {
				byLink[ends.from.Addr()] = append(byLink[ends.from.Addr()], ends)
			}
		}
		for link, silent := range byLink {
			if g, known := n.dns.guards.Load(link.String()); known && len(silent) >= least {
				g.(*Guard).addSocketless(stale.ends, link, silent)
			}
		}
		if err == nil && len(stale.ends) > 0 {
			_, err = netlink.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, stale)
		}
		return err
	})
	if err != nil {
		slog.Debug("sweep the flows of closed sockets", "error", err) // The next sweep tries again.
	}
}

// addSocketless adds to a set those of a link's flows for which its actor has no socket. It adds none if it cannot tell.
func (g *Guard) addSocketless(set map[flowEnds]bool, link netip.Addr, flows []flowEnds) {
	held := map[flowEnds]bool{}
	err := g.inside(func(netns *os.File) error {
		return visitTCP(netns, func(_ tcpSocket, local, remote netip.AddrPort) {
			held[flowEnds{netip.AddrPortFrom(link, local.Port()), remote}] = true
		})
	})
	for _, ends := range flows {
		if err == nil && !held[ends] {
			set[ends] = true
		}
	}
}

package local

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
)

const (
	bridgeName = "bridge"
	uplinkName = "eth0"
)

var errNotRunning = errors.New("the cluster is not running: start it with 'stet up'")

// hubNamespace opens the hub's namespace, or returns errNotRunning.
func (c *cluster) hubNamespace() (*os.File, error) {
	open := func(group, program string) (*os.File, error) {
		return os.Open(fmt.Sprintf("/proc/%d/fd/%d", c.group(group).find(program), hubFD))
	}
	if ns, err := open(hubGroup, hubName); err == nil {
		return ns, nil
	}
	for _, n := range c.nodes() {
		if ns, err := open(n.name, keeperName); err == nil {
			return ns, nil
		}
	}
	return nil, errNotRunning
}

func newHubNamespace() (*os.File, error) {
	ns, err := network.NewNamespace()
	if err != nil {
		return nil, err
	}
	err = network.Netlink(ns, func(h *netlink.Handle) error {
		bridge := &netlink.Bridge{LinkAttrs: netlink.NewLinkAttrs()}
		bridge.Name, bridge.HardwareAddr = bridgeName, hardwareAddr(hubAddr)
		if err := h.LinkAdd(bridge); err != nil {
			return err
		}
		return errors.Join(raise(h, bridge, hubAddr), network.Enter(ns, network.EnableForwarding))
	})
	if err != nil {
		ns.Close()
		return nil, fmt.Errorf("create bridge: %w", err)
	}
	return ns, nil
}

// hardwareAddr follows from the address, so neighbours know a node that returns.
func hardwareAddr(addr netip.Addr) net.HardwareAddr {
	return append(net.HardwareAddr{0x02, 0}, addr.AsSlice()...)
}

func raise(h *netlink.Handle, link netlink.Link, addr netip.Addr) error {
	return errors.Join(h.AddrAdd(link, &netlink.Addr{IPNet: network.IPNet(netip.PrefixFrom(addr, subnet.Bits()))}), h.LinkSetUp(link))
}

// plug joins a node's new namespace to the bridge.
func plug(hub, ns *os.File, n node) error {
	err := network.Netlink(hub, func(h *netlink.Handle) error {
		bridge, err := h.LinkByName(bridgeName)
		if err != nil {
			return err
		}
		port := netlink.NewVeth(netlink.NewLinkAttrs())
		port.Name, port.MasterIndex, port.Flags = n.name, bridge.Attrs().Index, net.FlagUp
		port.PeerName, port.PeerHardwareAddr, port.PeerNamespace = uplinkName, hardwareAddr(n.addr), netlink.NsFd(ns.Fd())
		return h.LinkAdd(port)
	})
	if err != nil {
		return err
	}
	return network.Netlink(ns, func(h *netlink.Handle) error {
		link, err := h.LinkByName(uplinkName)
		if err != nil {
			return err
		}
		return errors.Join(raise(h, link, n.addr), h.RouteAdd(&netlink.Route{Gw: hubAddr.AsSlice()}))
	})
}

// unplug removes a node's link, if it has one.
func unplug(hub *os.File, n node) error {
	return network.Netlink(hub, func(h *netlink.Handle) error { return network.RemoveLink(h, n.name) })
}

// silence takes a node's link down, which is quicker than removing it.
func silence(hub *os.File, n node) error {
	return network.Netlink(hub, func(h *netlink.Handle) error {
		port, err := h.LinkByName(n.name)
		if errors.As(err, new(netlink.LinkNotFoundError)) {
			return nil
		} else if err != nil {
			return err
		}
		return h.LinkSetDown(port)
	})
}

// A cut loses the packets from one range to another, until Node is healed. If that is a zone,
// the zero range stands for its nodes, and the other range leaves them out.
type cut struct {
	Node string       `json:"node"`
	From netip.Prefix `json:"from"`
	To   netip.Prefix `json:"to"`
}

// applyCuts makes the bridge lose exactly what the cluster's cuts say.
func (c *cluster) applyCuts(hub *os.File) error {
	conn := &nftables.Conn{NetNS: int(hub.Fd())}
	table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyBridge, Name: "stet"})
	conn.FlushTable(table)
	zones := map[string]*nftables.Set{}
	for _, cut := range c.Cuts {
		if zones[cut.Node] != nil || cut.From.IsValid() && cut.To.IsValid() {
			continue
		}
		nodes, err := c.named(cut.Node)
		var members []nftables.SetElement
		for _, n := range nodes {
			members = append(members, nftables.SetElement{Key: n.addr.AsSlice()})
		}
		zones[cut.Node] = &nftables.Set{Table: table, Name: cut.Node, KeyType: nftables.TypeIPAddr}
		if err := errors.Join(err, conn.AddSet(zones[cut.Node], members)); err != nil {
			return err
		}
	}
	// Every frame comes either from a port or from the hub's own stack.
	for name, hook := range map[string]*nftables.ChainHook{"nodes": nftables.ChainHookPrerouting, "hub": nftables.ChainHookOutput} {
		chain := conn.AddChain(&nftables.Chain{
			Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
		})
		for _, cut := range c.Cuts {
			conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: slices.Concat(
				[]expr.Any{&expr.Meta{Key: expr.MetaKeyPROTOCOL, Register: 1}, &expr.Cmp{Register: 1, Data: []byte{unix.ETH_P_IP >> 8, 0}}},
				matchEnd(network.Source, cut.From, zones[cut.Node]), matchEnd(network.Destination, cut.To, zones[cut.Node]),
				[]expr.Any{&expr.Verdict{Kind: expr.VerdictDrop}},
			)})
		}
	}
	if err := conn.Flush(); err != nil {
		return fmt.Errorf("set partitions: %w", err)
	}
	return nil
}

// matchEnd matches one range of a cut. Zone is nil unless the cut is a zone's.
func matchEnd(offset uint32, end netip.Prefix, zone *nftables.Set) (match []expr.Any) {
	if end.IsValid() {
		match = network.MatchAddr(offset, end)
	}
	if zone != nil {
		match = append(match,
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: net.IPv4len},
			&expr.Lookup{SourceRegister: 1, SetName: zone.Name, SetID: zone.ID, Invert: end.IsValid()})
	}
	return match
}

// Package network connects actors to the outside, and to nothing else.
//
// Every actor has the same Address, on a veth pair to its worker's namespace.
// The worker tells them apart by giving each link a second address that the
// actor never sees: one fixed set of rules writes it into what the actor sends
// and takes it out of the replies. From there on it is ordinary masquerading.
// Connecting an actor therefore changes no rule. Without the rules a link passes nothing.
package network

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

var (
	// Address is every actor's own address.
	Address = netip.MustParseAddr("198.19.0.2")
	// gateway is every actor's router and name server.
	gateway = netip.MustParseAddr("198.19.0.1")
	// reserved holds those two and the address of each link.
	reserved = netip.MustParsePrefix("198.19.0.0/16")
	// Both ends of every link have this address, so neither needs ARP.
	hardwareAddr = net.HardwareAddr{0x02, 's', 't', 'e', 't', 0x01}
)

const (
	// A link's name is linkPrefix and its slot; its address is reserved + slot.
	linkPrefix = "stet-"
	firstSlot  = 256
	slots      = 1<<16 - 2*firstSlot
	// ActorLink is the name of the link inside an actor.
	ActorLink = "eth0"
)

// Config says what a worker's actors may reach.
type Config struct {
	// Allow lists ranges that actors may reach although they are private.
	Allow []netip.Prefix
	// Deny lists further ranges that they may not reach. It beats Allow.
	Deny []netip.Prefix
	// Nodes has the addresses of the cluster's nodes. Actors reach one only if Allow has it as a range of its own.
	Nodes []netip.Addr
	// Resolvers answer actors' DNS queries. Empty means the host's.
	Resolvers []netip.AddrPort
	// Intercept has actors' TCP connections wait for the worker: see Node.Intercept.
	Intercept bool
	// Namespace is the worker's network namespace. Nil means the caller's.
	Namespace *os.File
}

// A Node is the network of one worker. A namespace has at most one.
// Goroutines may share it.
type Node struct {
	config Config
	ns     *os.File
	dns    *Resolver
	// interceptor is nil unless the configuration asks for it.
	interceptor *interceptor
	onRules     atomic.Pointer[func(id string)]
	spoiler     *ebpf.Program

	stopKeeping func()

	fitting       sync.Mutex
	warnedOfFlows bool

	restricting sync.Mutex
	// restricted holds the slots that have rules of their own.
	restricted map[int]restriction
	// tables has those that should exist, by name, as they were made. Mended is the last rulesetVersion at which all were so.
	tables map[string]digest
	mended uint32
	// nodes has the closed ones of Config.Nodes, in order.
	nodes atomic.Pointer[[]netip.Addr]

	opening sync.Mutex
	// opened holds the slots that this process has opened, and whose restrictions it therefore knows.
	opened map[int]bool

	mu    sync.Mutex
	links map[string]int // slots, by actor
	taken map[int]bool
	// next goes round all slots, so that the kernel has long forgotten a slot's
	// connections when it is used again.
	next int
}

// A Link joins one actor to its worker.
type Link struct {
	// Name and Index identify the worker's end.
	Name  string
	Index int

	node    *Node
	slot    int
	relayed atomic.Bool
	// unchecked is its group once it is restricted, or 0.
	unchecked atomic.Uint32
}

// Open turns on forwarding, installs the rules, starts answering DNS and finds
// the links that an earlier process left.
func Open(c Config) (*Node, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	n := &Node{
		config: c, ns: c.Namespace, links: map[string]int{}, taken: map[int]bool{}, restricted: map[int]restriction{},
		opened: map[int]bool{}, tables: map[string]digest{}, next: rand.N(slots),
	}
	n.setNodes(c.Nodes)
	links, err := n.list()
	if err != nil {
		return nil, fmt.Errorf("list links: %w", err)
	}
	var restricted []int
	for slot, link := range links {
		if n.links[link.Alias], n.taken[slot] = slot, true; addrOf(link.Group).IsMulticast() {
			restricted = append(restricted, slot)
		}
	}
	if n.spoiler, err = loadSpoiler(); err != nil {
		return nil, err
	}
	if n.dns, err = n.serveDNS(restricted); err != nil {
		return nil, errors.Join(err, n.spoiler.Close())
	}
	if c.Intercept {
		if n.interceptor, err = newInterceptor(n); err != nil {
			return nil, errors.Join(err, n.release())
		}
	}
	err = Enter(n.ns, func() error {
		if err := n.takeOverRules(); err != nil {
			return fmt.Errorf("install nftables rules: %w", err)
		}
		return EnableForwarding()
	})
	if err != nil {
		return nil, errors.Join(err, n.release())
	}
	n.stopKeeping = n.keepRules()
	return n, nil
}

// EnableForwarding makes the calling thread's namespace route IPv4.
func EnableForwarding() error {
	return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0)
}

// list returns the link of each slot that has one. Its alias is its actor.
func (n *Node) list() (map[int]*netlink.LinkAttrs, error) {
	found := map[int]*netlink.LinkAttrs{}
	return found, Netlink(n.ns, func(h *netlink.Handle) error {
		links, err := h.LinkList()
		for errors.Is(err, netlink.ErrDumpInterrupted) {
			links, err = h.LinkList()
		}
		for _, l := range links {
			suffix, ours := strings.CutPrefix(l.Attrs().Name, linkPrefix)
			if slot, err := strconv.Atoi(suffix); ours && err == nil {
				found[slot] = l.Attrs()
			}
		}
		return err
	})
}

// ResolvConf returns the content of an actor's /etc/resolv.conf.
func (n *Node) ResolvConf() []byte {
	return fmt.Appendf(nil, "nameserver %s\noptions edns0\n", gateway)
}

// Connect gives an actor's namespace its link, or finds the one it has. A new
// link passes nothing until Link.Open. Calls for one id must not overlap.
func (n *Node) Connect(id string, netns *os.File) (link *Link, err error) {
	err = Netlink(netns, func(inside *netlink.Handle) error {
		return Netlink(n.ns, func(outside *netlink.Handle) error {
			if link = n.find(id, inside, outside); link != nil {
				return nil
			}
			if err := n.Disconnect(id); err != nil {
				return err
			}
			if link, err = n.create(id, netns, inside, outside); err != nil {
				return errors.Join(err, n.Disconnect(id))
			}
			return nil
		})
	})
	if err == nil {
		err = link.Attach(n.spoiler, "stet_spoiler", spoilerPriority, netlink.HANDLE_MIN_INGRESS)
	}
	if err != nil {
		return nil, fmt.Errorf("connect network: %w", err)
	}
	n.fitFlows()
	return link, nil
}

// find returns the actor's link if it leads to the namespace of inside.
func (n *Node) find(id string, inside, outside *netlink.Handle) *Link {
	n.mu.Lock()
	slot, known := n.links[id]
	n.mu.Unlock()
	if !known {
		return nil
	}
	near, err := outside.LinkByName(linkName(slot))
	if err != nil {
		return nil
	}
	far, err := inside.LinkByName(ActorLink)
	if err != nil || far.Attrs().ParentIndex != near.Attrs().Index {
		return nil
	}
	return &Link{Name: linkName(slot), Index: near.Attrs().Index, node: n, slot: slot}
}

func (n *Node) create(id string, netns *os.File, inside, outside *netlink.Handle) (*Link, error) {
	slot, err := n.reserve(id)
	if err != nil {
		return nil, err
	}
	near := netlink.NewVeth(netlink.NewLinkAttrs())
	near.Name, near.HardwareAddr = linkName(slot), hardwareAddr
	near.PeerName, near.PeerHardwareAddr, near.PeerNamespace = ActorLink, hardwareAddr, netlink.NsFd(netns.Fd())
	if err := outside.LinkAdd(near); err != nil {
		return nil, fmt.Errorf("add veth: %w", err)
	}
	far, err := inside.LinkByName(ActorLink)
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		raise(outside, near, netip.PrefixFrom(gateway, 32)),
		raise(inside, far, netip.PrefixFrom(Address, 30)),
		awaitCarrier(outside, near),
		outside.RouteAdd(&netlink.Route{LinkIndex: near.Index, Scope: netlink.SCOPE_LINK, Dst: IPNet(netip.PrefixFrom(slotAddr(slot), 32))}),
		inside.RouteAdd(&netlink.Route{LinkIndex: far.Attrs().Index, Gw: gateway.AsSlice()}),
		Enter(netns, func() error { return n.BoundBuffers(false) }),
		// Last, so that a link that carries its actor's name is whole.
		outside.LinkSetAlias(near, id),
	)
	if err != nil {
		return nil, err
	}
	return &Link{Name: near.Name, Index: near.Index, node: n, slot: slot}, nil
}

// BoundBuffers limits how much of the host's socket memory a stalled connection holds in the calling thread's
// namespace. Linux allows 32 MiB for reading. With an egress node, it is that one which needs wide windows.
func (n *Node) BoundBuffers(narrowSending bool) error {
	read, write, unsent := 6<<20, 4<<20, math.MaxUint32
	if n.config.Intercept {
		read, write = 1<<20, 1<<20
	}
	if narrowSending {
		write, unsent = 128<<10, 128<<10 // The latter holds whatever buffer a program has asked for.
	}
	return errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/tcp_rmem", fmt.Append(nil, "4096 131072 ", read), 0),
		os.WriteFile("/proc/sys/net/ipv4/tcp_notsent_lowat", fmt.Append(nil, unsent), 0),
		os.WriteFile("/proc/sys/net/ipv4/tcp_wmem", fmt.Append(nil, "4096 16384 ", write), 0))
}

// raise brings up one end of a link with addr as its only address.
func raise(h *netlink.Handle, link netlink.Link, addr netip.Prefix) error {
	const generateNone = 1 // IN6_ADDR_GEN_MODE_NONE
	if err := h.LinkSetIP6AddrGenMode(link, generateNone); err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
		return err
	}
	return errors.Join(h.LinkSetARPOff(link), h.AddrAdd(link, &netlink.Addr{IPNet: IPNet(addr)}), h.LinkSetUp(link))
}

// awaitCarrier returns once the end of a link that was raised first can send. It drops every packet until
// the kernel's link watcher has seen its peer come up, and asking for the link runs that watcher.
func awaitCarrier(h *netlink.Handle, link netlink.Link) error {
	_, err := h.LinkByIndex(link.Attrs().Index)
	return err
}

func (n *Node) reserve(id string) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for range slots {
		n.next = (n.next + 1) % slots
		if slot := firstSlot + n.next; !n.taken[slot] {
			n.links[id], n.taken[slot] = slot, true
			n.dns.release(slot)
			return slot, nil
		}
	}
	return 0, fmt.Errorf("all %d links are in use", slots)
}

// Disconnect removes an actor's link, if it has one.
func (n *Node) Disconnect(id string) error {
	n.mu.Lock()
	slot, known := n.links[id]
	n.mu.Unlock()
	if !known {
		return nil
	}
	err := Netlink(n.ns, func(h *netlink.Handle) error { return RemoveLink(h, linkName(slot)) })
	if err == nil {
		err = n.unrestrict(slot)
	}
	if err != nil {
		return fmt.Errorf("disconnect network: %w", err)
	}
	n.dns.forget(slot)
	n.opening.Lock()
	delete(n.opened, slot)
	n.opening.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.links, id)
	delete(n.taken, slot)
	return nil
}

// Close stops answering DNS. It removes the rules unless a link still needs them.
func (n *Node) Close() error {
	n.stopKeeping()
	links, err := n.list()
	if err == nil && len(links) == 0 {
		err = Enter(n.ns, func() error { return removeTables(func(string) bool { return true }) })
	}
	return errors.Join(err, n.release())
}

func (n *Node) release() error {
	n.interceptor.close()
	return errors.Join(n.dns.Close(), n.spoiler.Close())
}

// Netlink calls f with a handle on the worker's namespace and the link's end there.
func (l *Link) Netlink(f func(*netlink.Handle, netlink.Link) error) error {
	return Netlink(l.node.ns, func(h *netlink.Handle) error {
		return f(h, &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: l.Index}})
	})
}

// Open lets the link pass traffic. It stores the link's address as its device
// group, which is where the rules read it from. After Restrict it stores the one that is unchecked.
func (l *Link) Open() error {
	l.node.opening.Lock()
	defer l.node.opening.Unlock()
	return l.openLocked()
}

func (l *Link) openLocked() error {
	group := cmp.Or(l.unchecked.Load(), groupOf(slotAddr(l.slot)))
	l.node.opened[l.slot] = true
	return l.Netlink(func(h *netlink.Handle, link netlink.Link) error {
		return h.LinkSetGroup(link, int(group))
	})
}

func groupOf(addr netip.Addr) uint32 { return binary.NativeEndian.Uint32(addr.AsSlice()) }

func addrOf(group uint32) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.NativeEndian.AppendUint32(nil, group)))
}

func linkName(slot int) string { return linkPrefix + strconv.Itoa(slot) }

func slotAddr(slot int) netip.Addr {
	addr := reserved.Addr().As4()
	binary.BigEndian.PutUint16(addr[2:], uint16(slot))
	return netip.AddrFrom4(addr)
}

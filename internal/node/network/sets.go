package network

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
)

// Lists of addresses go into sets. The kernel answers each rule of a batch, and a hundred answers overflow the socket.

// connForRanges returns a connection whose batch has room for so many ranges beside the worker's rules.
func connForRanges(n int) (*nftables.Conn, error) {
	const forRules, forEach, forAnswers = 128 << 10, 64, 1 << 20
	return nftables.New(nftables.WithSockOptions(func(c *netlink.Conn) error {
		return errors.Join(c.SetWriteBuffer(forRules+n*forEach), c.SetReadBuffer(forAnswers))
	}))
}

// addRanges adds a set of IPv4 ranges, which may overlap. It returns what matches the packets for them.
func addRanges(conn *nftables.Conn, t *nftables.Table, name string, ranges []netip.Prefix) (exprs, error) {
	set := rangeSet(t, name)
	err := errors.Join(addSet(conn, set), addElements(conn, set, rangeElements(ranges)))
	return matchDestinations(set), err
}

func rangeSet(t *nftables.Table, name string) *nftables.Set {
	return &nftables.Set{Table: t, Name: name, KeyType: nftables.TypeIPAddr, Interval: true}
}

func rangeElements(ranges []netip.Prefix) (elements []nftables.SetElement) {
	masked := make([]netip.Prefix, len(ranges))
	for i, p := range ranges {
		masked[i] = p.Masked()
	}
	slices.SortFunc(masked, netip.Prefix.Compare)
	// The kernel wants each interval's first address, and the one after its last.
	var edges []uint64
	for _, p := range masked {
		start := uint64(binary.BigEndian.Uint32(p.Addr().AsSlice()))
		end := start + 1<<(32-p.Bits())
		if last := len(edges) - 1; last > 0 && start <= edges[last] {
			edges[last] = max(edges[last], end)
		} else {
			edges = append(edges, start, end)
		}
	}
	for i, edge := range edges {
		if edge <= math.MaxUint32 {
			elements = append(elements, nftables.SetElement{Key: binary.BigEndian.AppendUint32(nil, uint32(edge)), IntervalEnd: i%2 == 1})
		}
	}
	return elements
}

func addAddresses(conn *nftables.Conn, set *nftables.Set, addrs []netip.Addr) error {
	return addElements(conn, set, addressElements(addrs))
}

func addressElements(addrs []netip.Addr) []nftables.SetElement {
	elements := make([]nftables.SetElement, len(addrs))
	for i, addr := range addrs {
		elements[i].Key = addr.AsSlice()
	}
	return elements
}

// holdsOnly reports whether a set in the calling thread's namespace has those elements and no others.
func holdsOnly(set *nftables.Set, elements []nftables.SetElement) bool {
	index := func(all []nftables.SetElement) map[string]bool {
		ends := make(map[string]bool, len(all))
		for _, e := range all {
			ends[string(e.Key)] = e.IntervalEnd
		}
		return ends
	}
	found, err := new(nftables.Conn).GetSetElements(set)
	return err == nil && maps.Equal(index(found), index(elements))
}

func addElements(conn *nftables.Conn, set *nftables.Set, elements []nftables.SetElement) (err error) {
	for some := range slices.Chunk(elements, 1024) { // A netlink attribute holds 64 KiB.
		err = errors.Join(err, conn.SetAddElements(set, some))
	}
	return err
}

// matchDestinations matches IPv4 packets for the addresses in a set that has been added.
func matchDestinations(set *nftables.Set) exprs {
	return exprs{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: Destination, Len: 4},
		&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID},
	}
}

// lastSetID numbers the sets of all batches. The library's own counter is not safe for concurrent use.
var lastSetID atomic.Uint32

// addSet queues the creation of an empty set.
func addSet(conn *nftables.Conn, set *nftables.Set) error {
	set.ID = lastSetID.Add(1)
	return conn.AddSet(set, nil)
}

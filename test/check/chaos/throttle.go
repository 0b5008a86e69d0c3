package chaos

import (
	"errors"
	"fmt"
	"os"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/history"
)

// trickle is the bytes a second that a throttled worker may send on each connection to the store, and at once.
const trickle = 64 << 10

// throttle makes a worker's uploads take many seconds. Its reads and swaps take as long as ever, which a slow link would not allow.
func (s *scene) throttle(node string) {
	pid := s.process(node, func(pid int) bool { return pid != 0 })
	table := &nftables.Table{Name: "check-throttle", Family: nftables.TableFamilyIPv4}
	var namespace *os.File
	var rules *nftables.Conn
	s.inflict(history.Fault{Kind: history.Isolate, Node: node, Peers: []string{string(onStores)}, Direction: "out", Slow: true}, func() error {
		store, err := local.Describe(s.c.dir, "store-1")
		if err != nil {
			return err
		}
		if namespace, err = os.Open(fmt.Sprintf("/proc/%d/ns/net", pid)); err != nil {
			return err
		}
		if rules, err = nftables.New(nftables.WithNetNSFd(int(namespace.Fd()))); err != nil {
			return err
		}
		return limitEachConnection(rules, table, store.Service.Addr().AsSlice()[:3])
	}, func() error {
		rules.DelTable(table)
		return errors.Join(rules.Flush(), namespace.Close())
	})
}

// limitEachConnection drops what a source port sends beyond trickle to the addresses that begin with prefix.
func limitEachConnection(rules *nftables.Conn, table *nftables.Table, prefix []byte) error {
	const destination = 16 // its offset in an IPv4 header
	rules.AddTable(table)
	chain := rules.AddChain(&nftables.Chain{Table: table, Name: "out", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityFilter})
	ports := &nftables.Set{Table: table, Name: "ports", KeyType: nftables.TypeInetService, Dynamic: true}
	if err := rules.AddSet(ports, nil); err != nil {
		return err
	}
	rules.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: destination, Len: uint32(len(prefix))},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: prefix},
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Len: 2},
		&expr.Dynset{SrcRegKey: 1, SetName: ports.Name, SetID: ports.ID, Operation: unix.NFT_DYNSET_OP_ADD, Exprs: []expr.Any{
			&expr.Limit{Type: expr.LimitTypePktBytes, Rate: trickle, Unit: expr.LimitTimeSecond, Over: true},
		}},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	return rules.Flush()
}

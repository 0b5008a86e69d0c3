package network

import (
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// halfClosedSeconds is how long the host translates a silent connection of which one side has ended.
// It is the kernel's default for an open one. Its default for these is a minute or two, after which bytes are dropped.
const halfClosedSeconds = 5 * 24 * 60 * 60

// The library sends this map with every policy, and writes a policy's own values to it without a lock.
// For the states that it lacks, the kernel takes the host's settings.
func init() {
	expr.CtStateTCPTimeoutDefaults = expr.CtStatePolicyTimeout{expr.CtStateTCPFINWAIT: halfClosedSeconds, expr.CtStateTCPCLOSEWAIT: halfClosedSeconds}
}

// timeoutTable is never replaced, as the kernel takes a policy that is deleted from the flows that have it.
func timeoutTable() *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: linkPrefix + "timeouts"}
}

// addTimeouts gives the policy to actors' connections, and to none of the host's.
func addTimeouts(conn *nftables.Conn) {
	t := conn.AddTable(timeoutTable())
	conn.FlushTable(t) // This removes only rules.
	policy := &nftables.NamedObj{
		Table: t, Name: "half-closed", Type: nftables.ObjTypeCtTimeout, Obj: &expr.CtTimeout{L3Proto: unix.NFPROTO_IPV4, L4Proto: unix.IPPROTO_TCP},
	}
	conn.AddObj(policy)
	apply := slices.Concat(matchProto(unix.IPPROTO_TCP), exprs{&expr.Objref{Type: int(policy.Type), Name: policy.Name}})
	afterTracking := *nftables.ChainPriorityConntrack + 1
	rule := addChain(conn, t, "from-actor", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, afterTracking)
	rule(matchMeta(expr.MetaKeyIIFNAME, []byte(linkPrefix)...), apply)
	rule = addChain(conn, t, "intercepted", nftables.ChainTypeFilter, nftables.ChainHookOutput, afterTracking)
	rule(matchMark(markPass), apply)
	rule(matchMark(markRelay), apply)
}

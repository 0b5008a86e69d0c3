package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/node/network"
)

// An Action is something that happens to a node.
type Action string

// The actions.
const (
	Kill    Action = "kill"    // the node and its actors end at once
	Wipe    Action = "wipe"    // the same, and its disk is erased
	Start   Action = "start"   // it boots again
	Pause   Action = "pause"   // the node and its actors stop
	Hang    Action = "hang"    // only the role's process stops
	Resume  Action = "resume"  // either kind of stop ends
	Restart Action = "restart" // only the role's process is killed, and started again
	Isolate Action = "isolate" // its packets are lost
	Slow    Action = "slow"    // it receives only 10 Mbit/s
	Heal    Action = "heal"    // every Isolate and Slow of this node ends
)

// A Fault is an action on a node, or on all nodes of a zone at once.
type Fault struct {
	Action Action
	Node   string
	// Peers limits Isolate to some roles, zones and nodes, and to "client" for the host.
	Peers []string
	// Direction limits Isolate to what the node receives, "in", or sends, "out".
	Direction string
}

// freezeTimeout bounds the wait for a paused node to stand still. A thread that
// waits for a paused block server never counts as frozen, but runs no code either.
const freezeTimeout = time.Second

var everywhere = netip.MustParsePrefix("0.0.0.0/0")

// Inject applies a fault to the cluster in dir, and returns once it holds. After
// Start and Restart the node listens, but need not be ready.
func Inject(ctx context.Context, dir string, f Fault) error {
	var listening func() error
	err := exclusive(ctx, dir, func(c *cluster) error {
		hub, err := c.hubNamespace()
		if err != nil {
			return err
		}
		defer hub.Close()
		nodes, err := c.named(f.Node)
		if err != nil {
			return err
		}
		old := map[node]int{}
		switch f.Action {
		case Isolate, Heal:
			return c.recut(hub, nodes, f)
		case Restart:
			for _, n := range nodes {
				old[n] = c.process(n)
			}
			fallthrough
		case Start:
			listening = func() error { return each(nodes, func(n node) error { return c.awaitListening(ctx, n, old[n]) }) }
		}
		return each(nodes, func(n node) error { return c.inject(ctx, hub, n, f) })
	})
	if err != nil || listening == nil {
		return err
	}
	return listening()
}

func (c *cluster) inject(ctx context.Context, hub *os.File, n node, f Fault) error {
	g := c.group(n.name)
	if slices.Contains([]Action{Pause, Hang, Restart, Slow}, f.Action) && !g.Populated() {
		return fmt.Errorf("%s is down: start it with 'stet fault start %[1]s'", n.name)
	}
	switch f.Action {
	case Kill:
		return c.killNode(hub, n)
	case Wipe:
		if err := c.killNode(hub, n); err != nil {
			return err
		}
		return os.RemoveAll(c.diskPath(n))
	case Start:
		return errors.Join(c.resumeNode(n), c.forgetFailure(n), c.startNode(hub, n))
	case Pause:
		if err := g.write("cgroup.freeze", "1"); err != nil {
			return err
		}
		giveUp := time.Now().Add(freezeTimeout)
		return poll(ctx, func() (bool, error) { return g.shows("frozen 1") || time.Now().After(giveUp), nil })
	case Hang:
		return c.signal(n, unix.SIGSTOP)
	case Restart:
		if g.shows("frozen 1") {
			return fmt.Errorf("%s is paused: run 'stet fault resume %[1]s' first", n.name)
		}
		return errors.Join(c.forgetFailure(n), c.signal(n, unix.SIGKILL))
	case Slow:
		return setSlow(hub, n, true)
	case Resume:
		return c.resumeNode(n)
	}
	return fmt.Errorf("unknown fault %.40q: see 'stet fault --help'", f.Action)
}

// recut isolates or heals nodes, all in one step. Those of a zone still reach each other.
func (c *cluster) recut(hub *os.File, nodes []node, f Fault) error {
	if f.Action == Heal {
		c.Cuts = slices.DeleteFunc(c.Cuts, func(cut cut) bool {
			return cut.Node == f.Node || slices.ContainsFunc(nodes, func(n node) bool { return cut.Node == n.name })
		})
		if err := each(nodes, func(n node) error { return setSlow(hub, n, false) }); err != nil {
			return err
		}
		nodes = nil
	}
	for _, n := range nodes {
		cuts, err := c.cutsFor(n, f)
		if err != nil {
			return err
		}
		for _, cut := range cuts {
			if !slices.Contains(c.Cuts, cut) {
				c.Cuts = append(c.Cuts, cut)
			}
		}
	}
	return errors.Join(c.applyCuts(hub), c.save())
}

func (c *cluster) signal(n node, sig unix.Signal) error {
	pid := c.process(n)
	if pid == 0 {
		return fmt.Errorf("the process of %s is not running: see %s", n.name, c.logPath(n.name))
	}
	return unix.Kill(pid, sig)
}

func (c *cluster) cutsFor(n node, f Fault) (cuts []cut, err error) {
	if !slices.Contains([]string{"", "both", "in", "out"}, f.Direction) {
		return nil, fmt.Errorf("invalid direction %.40q: use in, out or both", f.Direction)
	}
	var peers []netip.Prefix
	for _, name := range f.Peers {
		if _, isRole := roles[pki.Role(name)]; isRole {
			peers = append(peers, netip.PrefixFrom(nodesOf(pki.Role(name), 1)[0].addr, 24))
		} else if name == "client" {
			peers = append(peers, netip.PrefixFrom(hubAddr, 32))
		} else if nodes, err := c.named(name); err == nil {
			for _, peer := range nodes {
				peers = append(peers, netip.PrefixFrom(peer.addr, 32))
			}
		} else {
			return nil, fmt.Errorf("%w; or name a role, or client", err)
		}
	}
	if len(peers) == 0 {
		peers = append(peers, everywhere)
	}
	self := netip.PrefixFrom(n.addr, 32)
	if n.name != f.Node {
		self = netip.Prefix{}
	}
	for _, peer := range peers {
		if f.Direction != "in" {
			cuts = append(cuts, cut{f.Node, self, peer})
		}
		if f.Direction != "out" {
			cuts = append(cuts, cut{f.Node, peer, self})
		}
	}
	return cuts, nil
}

// awaitListening waits until a process of the node, other than old, has its
// port open. It asks from inside the node, which no partition prevents.
func (c *cluster) awaitListening(ctx context.Context, n node, old int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("%s does not listen: see %s", n.name, c.logPath(n.name)))
	defer cancel()
	return poll(ctx, func() (bool, error) {
		if pid := c.process(n); pid != 0 && pid != old {
			if conn, err := c.dial(ctx, n, n.service()); err == nil {
				return true, conn.Close()
			}
		}
		return false, c.checkStarted(n)
	})
}

func (c *cluster) dial(ctx context.Context, from node, to netip.AddrPort) (net.Conn, error) {
	ns, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", c.group(from.name).find(keeperName)))
	if err != nil {
		return nil, fmt.Errorf("%s is down", from.name)
	}
	defer ns.Close()
	return network.DialFrom(ctx, ns, "tcp", to)
}

// A NodeInfo says where a node of a local cluster is on the host.
type NodeInfo struct {
	// Service is its address and port inside the cluster.
	Service netip.AddrPort
	// Pid is that of its role's process, or 0.
	Pid int
	// Disk, Log and Cgroup are paths.
	Disk, Log, Cgroup string
}

// Describe finds a node of the cluster in dir.
func Describe(dir, name string) (NodeInfo, error) {
	c, err := load(dir)
	if err != nil {
		return NodeInfo{}, err
	}
	n, err := c.node(name)
	if err != nil {
		return NodeInfo{}, err
	}
	return NodeInfo{n.service(), c.process(n), c.diskPath(n), c.logPath(name), c.group(name).Unified}, nil
}

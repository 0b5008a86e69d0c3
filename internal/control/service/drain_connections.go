package service

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

// resetTime is how long workers get to reset their forwarded connections and report that.
const resetTime = 10 * time.Second

// drainedConnections follows the connections that a drain's workers forward. The zero value is ready.
type drainedConnections struct {
	// passed lists and earlier holds those that had been lost before the drain began, and ended describes the others.
	passed  []uint64
	earlier map[uint64]bool
	ended   map[uint64]string
	// due says that the deadline has passed, and early lists what was lost before.
	due   bool
	early []string
	// forwarders has the addresses of the workers that forward any.
	forwarders map[string]bool
}

// surveyConnections takes in what a worker forwards.
func (d *drain) surveyConnections(node placement.NodeView, progress *v1.DrainResponse) {
	c := &d.connections
	delete(c.forwarders, node.Address)
	for _, f := range node.Forwarded {
		name := f.Actor
		switch {
		case f.Lost == "":
			progress.Forwarded++
			if c.forwarders[node.Address] = true; len(progress.Waiting) < maxWaiting {
				progress.Waiting[name] = "it has left, and its connection to " + f.Remote + " is still forwarded"
			}
		case !c.earlier[f.Serial] && c.ended[f.Serial] == "":
			c.ended[f.Serial] = fmt.Sprintf("%s: its connection to %s was reset: %s", name, f.Remote, f.Lost)
			if !c.due {
				c.early = append(c.early, c.ended[f.Serial])
			}
		}
	}
}

// surveyLeft takes in the connections that actors have lost since they left, with their egress node.
func (d *drain) surveyLeft(tx leader.Tx) {
	names := map[string]map[string]bool{} // by worker
	for _, residents := range d.residents {
		for id := range residents {
			v, ok := tx.Actor(id)
			if !ok || slices.Contains(d.nodes, v.Node) {
				continue
			}
			if names[v.Node] == nil {
				names[v.Node] = map[string]bool{}
			}
			names[v.Node][v.Spec.Name] = true
		}
	}
	for worker, left := range names {
		node, _ := tx.Worker(worker)
		node.Forwarded = slices.DeleteFunc(node.Forwarded, func(f placement.Forwarded) bool { return f.Lost == "" || !left[f.Actor] })
		d.surveyConnections(node, nil)
	}
}

// connectionsPart is the part of a drain whose mark has the losses that it passes over. No worker has that name.
const connectionsPart = "/connections"

// lostBefore returns the losses that the leader had heard of at a time. They are those of the drain's workers, and those of
// its residents wherever they may land.
func (d *drain) lostBefore(s leader.State, began time.Time, residents []placement.View) (serials []uint64) {
	resides := map[string]bool{}
	for _, v := range residents {
		resides[v.Spec.Name] = true
	}
	for name, node := range s.Workers {
		for _, f := range node.Forwarded {
			if f.Lost != "" && s.Since(f.Heard) > time.Since(began) && (resides[f.Actor] || slices.Contains(d.nodes, name)) {
				serials = append(serials, f.Serial)
			}
		}
	}
	return serials
}

// doubtsConnections reports whether a connection was lost at a time when the call may or may not have begun.
func (d *drain) doubtsConnections(began request.Start) (doubt bool) {
	d.term.Read(func(s leader.State) {
		var residents []placement.View
		for _, node := range d.nodes {
			residents = append(residents, s.Residents(node)...)
		}
		doubt = len(d.lostBefore(s, began.Earliest, residents)) < len(d.lostBefore(s, began.Latest, residents))
	})
	return doubt
}

// passOver notes the losses that are no news to this drain. A repetition may not say when it began, so they are stored.
func (d *drain) passOver(tx leader.Tx, began time.Time, residents []placement.View) {
	if d.connections.passed = d.lostBefore(tx.State, began, residents); len(d.connections.passed) > 0 {
		d.PartLocked(connectionsPart).MarkLocked(ledger.Mark{Passed: d.connections.passed})
	}
}

func (d *drain) beginConnections(leader.Tx) {
	c := &d.connections
	if mark := d.PartLocked(connectionsPart).Earlier; mark != nil {
		c.passed = mark.Passed
	}
	c.earlier, c.ended, c.forwarders = map[uint64]bool{}, map[uint64]string{}, map[string]bool{}
	for _, serial := range c.passed {
		c.earlier[serial] = true
	}
}

// resetConnections ends the connections that are still forwarded at the deadline, and reports whether the workers are then empty.
func (d *drain) resetConnections(ctx context.Context) (empty bool, err error) {
	for giveUp := time.Now().Add(resetTime); err == nil && len(d.connections.forwarders) > 0 && time.Now().Before(giveUp); {
		for address := range d.connections.forwarders {
			call, cancel := context.WithDeadline(ctx, giveUp)
			// A worker that does not answer stays in the list, or loses its lease.
			_, _ = d.clients.Worker(address).ResetForwarded(call, connect.NewRequest(&v1.ResetForwardedRequest{}))
			cancel()
		}
		if err = timers.Sleep(ctx, again); err == nil {
			empty, err = d.await(ctx, time.Now())
		}
	}
	return empty, err
}

func (c *drainedConnections) describe() []string { return slices.Sorted(maps.Values(c.ended)) }

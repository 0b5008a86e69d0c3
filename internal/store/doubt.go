package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file makes a disk safe that its machine cannot vouch for. It may have made promises to any one other
// member of a group, and that member may be the only one to know. So it waits for all the members of its own
// groups, and then helps elect only a log as long as the longest of theirs. See journal/bugs/store-14-old-disk-without-witness.md.

// A doubt is why a disk may have gone back in time. The zero value is none.
type doubt struct {
	Why string
	// Copy says that there is evidence, and not just a lack of proof as after a power cut.
	Copy bool `cbor:",omitempty"`
}

func (d doubt) waitsFor(members []string) error {
	return fmt.Errorf("only %s can tell whether this disk is an old copy: %s, so start each, on an empty directory if its disk is lost",
		strings.Join(members, " and "), d.Why)
}

// findDoubt must be called before the run changes the disk's mark or anchor.
func (n *node) findDoubt() doubt {
	last := n.company.saved
	d := n.anchor.doubt(n.company.stamp.Load(), last.Anchored)
	switch {
	case last.Mark != "" && last.Mark != describeMark(n.env.fs, n.cfg.Dir):
		return doubt{Why: "its files were copied", Copy: true}
	case last.Doubt.Copy || d.Why == "":
		return last.Doubt
	}
	return d
}

// awaitMembers returns once every replica has its bar, or the node stops.
func (n *node) awaitMembers() {
	_ = retry.Do(n.ctx, 100*time.Millisecond, 100*time.Millisecond, func() error { // It fails only if the node stops.
		n.followMoves()
		bars, absent := n.askMembers()
		if len(absent) > 0 {
			err := n.doubt.Load().waitsFor(absent)
			n.await(err)
			return err
		}
		for g, bar := range bars {
			n.host.SetBar(g, bar)
		}
		return nil
	})
}

// outgrowDoubt forgets the doubt once every replica has reached its bar. Until then it
// lowers the bars, as when the disk with the longest log is given up or a recovery has begun.
func (n *node) outgrowDoubt() {
	for n.doubt.Load().Why != "" {
		barred := false
		bars, _ := n.askMembers()
		for g := range n.groups() {
			if old, ok := n.host.Bar(g); ok {
				if bar, known := bars[g]; known && bar.Compare(old) < 0 {
					n.host.SetBar(g, bar)
				}
				barred = true
			}
		}
		if barred {
			if timers.Sleep(n.ctx, 200*time.Millisecond) != nil {
				return
			}
		} else if err := n.company.forgetDoubt(n.db); err != nil {
			n.fail(err)
			return
		} else {
			n.doubt.Store(&doubt{})
		}
	}
}

// askMembers returns a bar for each of the node's groups, or else names the members that have not answered.
func (n *node) askMembers() (bars map[int]groups.LogEnd, absent []string) {
	c, gone := census{n.account()}, map[roster.NodeID]bool{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, m := range n.fellows(c) {
		calls.Go(func() {
			a, answered := n.accountOf(m)
			succeeded := !answered && n.succeeded(m)
			mu.Lock()
			defer mu.Unlock()
			if gone[m.ID] = succeeded; answered {
				c = append(c, a)
			}
		})
	}
	calls.Wait()
	for _, m := range n.fellows(c) { // The answers may tell of further ones.
		if !gone[m.ID] && !slices.ContainsFunc(c, func(a account) bool { return a.Member.ID == m.ID }) {
			absent = append(absent, m.Name)
		}
	}
	if len(absent) > 0 {
		return nil, absent
	}
	bars = map[int]groups.LogEnd{}
	for g := range n.groups() {
		if seats, own := n.ownSeats(c, g); own {
			bars[g] = c.bar(g, seats.Voters)
		}
	}
	return bars, nil
}

// accountOf asks a member that has vouched for this run.
func (n *node) accountOf(m roster.Member) (a account, answered bool) {
	ctx, cancel := n.mesh.Watch(n.ctx, m.ID)
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if !n.mesh.Alive(m.ID) || n.client.Call(ctx, n.company.caller(m).Addr, accountPath, struct{}{}, &a) != nil {
		return a, false
	}
	return a, a.Member.ID == m.ID && len(a.Logs) == n.groups()
}

// ownSeats returns the newest seats of a group that anyone has told of, and whether the group may count on this node.
func (n *node) ownSeats(c census, group int) (_ groups.Seats, own bool) {
	seats, me := n.Seats(group), n.host.Replica(group)
	for _, a := range c {
		if told := a.Reports[group].Seats; told.Since > seats.Since {
			seats = told
		}
	}
	return seats, me != 0 && slices.Contains(slices.Concat(seats.All(), n.seatsKnownTo(2, group).All()), me)
}

// fellows returns the other members of the node's groups.
func (n *node) fellows(c census) []roster.Member {
	shares := map[roster.NodeID]bool{}
	for g := range n.groups() {
		if seats, own := n.ownSeats(c, g); own {
			for _, replica := range seats.All() {
				shares[roster.NodeOf(replica)] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(n.roster.Load().Members), func(m roster.Member) bool { return m.ID == n.me.ID || !shares[m.ID] })
}

// bar returns the longest log among a group's voters. If enough of them for a quorum are copies or gone, they
// may have committed what no disk has now. The copies, of which the first account's may be one, then wait for a recovery.
func (c census) bar(group int, voters []uint64) (longest groups.LogEnd) {
	originals, closed := 0, false
	for _, a := range c.present(voters) {
		r := a.Reports[group]
		if closed = closed || r.Closed; !a.Copy {
			originals++
		}
		// A replica that does not know of its vote never stands.
		if slices.Contains(r.Seats.Voters, r.Replica) && a.Logs[group].Compare(longest) > 0 {
			longest = a.Logs[group]
		}
	}
	if c[0].Copy && !closed && 2*originals < len(voters) {
		return groups.Held
	}
	return longest
}

// checkBars says what is to be done about a group that may have no leader because of this node's bar.
func (n *node) checkBars() error {
	if len(n.held()) > 0 {
		return errors.New(FromBackup)
	}
	for g := range n.groups() {
		if _, barred := n.host.Bar(g); !barred || n.host.Report(g).Leader != 0 {
			continue
		}
		var absent []string
		for _, m := range n.fellows(nil) {
			if !n.mesh.Alive(m.ID) {
				absent = append(absent, m.Name)
			}
		}
		if len(absent) > 0 {
			return n.doubt.Load().waitsFor(absent)
		}
	}
	return nil
}

// held returns the groups in which the node waits for a recovery.
func (n *node) held() (held []int) {
	for g := range n.groups() {
		if bar, _ := n.host.Bar(g); bar == groups.Held {
			held = append(held, g)
		}
	}
	return held
}

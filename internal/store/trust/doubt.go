package trust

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
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file makes a disk safe that its machine cannot vouch for. It may have made promises to any one other
// member of a group, and that member may be the only one to know. So it waits for all the members of its own
// groups, and then helps elect only a log as long as the longest of theirs. See journal/bugs/store-14-old-disk-without-witness.md.

// A Doubt is why a disk may have gone back in time. The zero value is none.
type Doubt struct {
	Why string
	// Copy says that there is evidence, and not just a lack of proof as after a power cut.
	Copy bool `cbor:",omitempty"`
}

// VouchAdvice ends the reason of a node whose wait an operator can end.
const VouchAdvice = "run 'stet node recover --vouch'"

func (d Doubt) waitsFor(members []string) error {
	advice := "so start each, on an empty directory if its disk is lost"
	if !d.Copy {
		advice += "; if one stays away or is empty, and no store disk is a snapshot that was put back, " + VouchAdvice
	}
	return fmt.Errorf("only %s can tell whether this disk is an old copy: %s, %s", strings.Join(members, " and "), d.Why, advice)
}

// Vouch takes an operator's word that the disk has not gone back in time, so that this run waits for no absent member.
// It reports whether the disk was in doubt for lack of proof alone. A copy stays one.
func (disk *Disk) Vouch() bool {
	if d := disk.doubt.Load(); d.Why == "" || d.Copy {
		return false
	}
	disk.local.Log.Warn("an operator has vouched for this disk")
	disk.vouched.Store(true)
	return true
}

// findDoubt must be called before the run changes the disk's mark or anchor.
func (disk *Disk) findDoubt() Doubt {
	last := disk.contacts.saved
	d := disk.anchor.Doubt(disk.contacts.stamp.Load(), last.Anchored)
	switch {
	case last.Mark != "" && last.Mark != describeMark(disk.cfg.FS, disk.cfg.Dir):
		return Doubt{Why: "its files were copied", Copy: true}
	case last.Doubt.Copy || d.Why == "":
		return last.Doubt
	}
	return d
}

// awaitMembers returns once every replica has its bar, or the node stops.
func (disk *Disk) awaitMembers() {
	_ = retry.Do(disk.local.Ctx, 100*time.Millisecond, 100*time.Millisecond, func() error { // It fails only if the node stops.
		disk.view.FollowMoves()
		bars, absent := disk.askMembers()
		err := disk.checkRefuters()
		if err == nil && len(absent) > 0 {
			err = disk.doubt.Load().waitsFor(absent)
		}
		if err != nil {
			disk.view.Await(err)
			return err
		}
		disk.admitted.Store(true) // A witness that has spoken only just now does so again at the next ping.
		for g, bar := range bars {
			disk.local.Host.SetBar(g, bar)
		}
		return nil
	})
}

// OutgrowDoubt forgets the doubt once every replica has reached its bar. Until then it
// lowers the bars, as when the disk with the longest log is given up or a recovery has begun.
func (disk *Disk) OutgrowDoubt() {
	for disk.doubt.Load().Why != "" {
		barred := false
		bars, _ := disk.askMembers()
		for g := range disk.view.Groups() {
			if old, ok := disk.local.Host.Bar(g); ok {
				if bar, known := bars[g]; known && bar.Compare(old) < 0 {
					disk.local.Host.SetBar(g, bar)
				}
				barred = true
			}
		}
		if barred {
			if timers.Sleep(disk.local.Ctx, 200*time.Millisecond) != nil {
				return
			}
		} else if err := disk.contacts.forgetDoubt(disk.local.DB); err != nil {
			disk.local.Fail(err)
			return
		} else {
			disk.doubt.Store(&Doubt{})
		}
	}
}

// askMembers returns a bar for each of the node's groups, or else names the members that have not answered.
func (disk *Disk) askMembers() (bars map[int]groups.LogEnd, absent []string) {
	c, gone := Census{disk.account()}, map[roster.NodeID]bool{}
	count := len(c[0].Logs)
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, m := range disk.fellows(c) {
		calls.Go(func() {
			a, answered := disk.accountOf(m, count)
			succeeded := !answered && disk.view.Succeeded(m)
			mu.Lock()
			defer mu.Unlock()
			if gone[m.ID] = succeeded; answered {
				c = append(c, a)
			}
		})
	}
	calls.Wait()
	if !disk.view.Serving() {
		disk.claimSeats(c)
	}
	if disk.vouchedByFellow(c) {
		disk.proven.Store(true)
	}
	for _, m := range disk.fellows(c) { // The answers may tell of further ones.
		excused := disk.vouched.Load() || disk.proven.Load() || gone[m.ID] && (c[0].Copy || disk.admitted.Load() || !disk.needsWordOf(c, m.ID) || disk.gaveWay(m))
		if !excused && !slices.ContainsFunc(c, func(a Account) bool { return a.Member.ID == m.ID }) {
			absent = append(absent, m.Name)
		}
	}
	if len(absent) > 0 {
		return nil, absent
	}
	bars = map[int]groups.LogEnd{}
	for g := range count {
		if seats, own := disk.ownSeats(c, g); own {
			bars[g] = c.bar(g, seats.Voters)
		}
	}
	return bars, nil
}

// vouchedByFellow reports whether an intact disk need wait for no absent member. Its machine cannot tell that it has been written off, so one of its last contacts must serve.
func (disk *Disk) vouchedByFellow(c Census) bool {
	return !c[0].Copy && slices.ContainsFunc(c[1:], func(a Account) bool {
		return !a.Waiting && !a.Copy && slices.Contains(disk.intactWith, a.Member.ID)
	})
}

// gaveWay reports whether the node under a member's name has itself set that member's metadata aside.
func (disk *Disk) gaveWay(m roster.Member) bool {
	ctx, cancel := context.WithTimeout(disk.local.Ctx, absentAfter)
	defer cancel()
	var a Account
	return disk.local.Client.Call(ctx, disk.view.AsCalled(m).Addr, AccountPath, struct{}{}, &a) == nil && a.Aside
}

// needsWordOf reports whether this disk could open a group without a member.
// An empty directory in that member's place is no consent to that: its volume may only be unmounted, and hold what this disk has forgotten.
// No third node can rule that out: it may have gone away, or been cut off, just as a snapshot was made.
func (disk *Disk) needsWordOf(c Census, member roster.NodeID) bool {
	for g := range c[0].Logs {
		seats, own := disk.ownSeats(c, g)
		shared := own && slices.ContainsFunc(seats.All(), func(id uint64) bool { return roster.NodeOf(id) == member })
		if shared && 2*len(c.Present(seats.Voters)) > len(seats.Voters) {
			return true
		}
	}
	return false
}

// accountOf asks a member that has vouched for this run.
func (disk *Disk) accountOf(m roster.Member, groups int) (a Account, answered bool) {
	ctx, cancel := disk.local.Mesh.Watch(disk.local.Ctx, m.ID)
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	if !disk.local.Mesh.Alive(m.ID) || disk.local.Client.Call(ctx, disk.view.AsCalled(m).Addr, AccountPath, struct{}{}, &a) != nil {
		return a, false
	}
	return a, a.Member.ID == m.ID && len(a.Logs) == groups
}

// ownSeats returns the newest seats of a group that anyone has told of, and whether the group may count on this node.
func (disk *Disk) ownSeats(c Census, group int) (_ groups.Seats, own bool) {
	seats, me := disk.view.Seats(group), disk.local.Host.Replica(group)
	for _, a := range c {
		if group < len(a.Reports) && a.Reports[group].Seats.Since > seats.Since {
			seats = a.Reports[group].Seats
		}
	}
	return seats, me != 0 && slices.Contains(slices.Concat(seats.All(), disk.view.SeatsKnownTo(2, group).All()), me)
}

// claimSeats makes up for the replicas that the disk may have forgotten altogether. One from before a split would found its child anew, and vote there without a bar.
func (disk *Disk) claimSeats(c Census) {
	for g := range c[0].Logs {
		seats, _ := disk.ownSeats(c, g)
		for _, replica := range seats.Voters {
			if roster.NodeOf(replica) == disk.local.Self.ID {
				disk.local.Host.Claim(g, replica)
			}
		}
	}
}

// fellows returns the other members of the node's groups.
func (disk *Disk) fellows(c Census) []roster.Member {
	shares := map[roster.NodeID]bool{}
	for g := range disk.view.Groups() {
		if seats, own := disk.ownSeats(c, g); own {
			for _, replica := range seats.All() {
				shares[roster.NodeOf(replica)] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(disk.view.Roster().Members), func(m roster.Member) bool { return m.ID == disk.local.Self.ID || !shares[m.ID] })
}

// bar returns the longest log among a group's voters. If enough of them for a quorum are copies or gone, they
// may have committed what no disk has now. The copies, of which the first account's may be one, then wait for a recovery.
func (c Census) bar(group int, voters []uint64) (longest groups.LogEnd) {
	originals, closed := 0, false
	for _, a := range c.Present(voters) {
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

// CheckBars says what is to be done about a group that may have no leader because of this node's bar.
func (disk *Disk) CheckBars() error {
	if len(disk.held()) > 0 {
		return errors.New(FromBackup)
	}
	for g := range disk.view.Groups() {
		if _, barred := disk.local.Host.Bar(g); !barred || disk.local.Host.Report(g).Leader != 0 {
			continue
		}
		var absent []string
		for _, m := range disk.fellows(nil) {
			if !disk.local.Mesh.Alive(m.ID) {
				absent = append(absent, m.Name)
			}
		}
		if len(absent) > 0 {
			return disk.doubt.Load().waitsFor(absent)
		}
	}
	return nil
}

// held returns the groups in which the node waits for a recovery.
func (disk *Disk) held() (held []int) {
	for g := range disk.view.Groups() {
		if bar, _ := disk.local.Host.Bar(g); bar == groups.Held {
			held = append(held, g)
		}
	}
	return held
}

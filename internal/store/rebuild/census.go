package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/trust"
)

// This file works out from the members' accounts which groups cannot go on.

// A census has the account of every member.
type census []trust.Account

func (c census) present(replicas []uint64) census { return census(trust.Census(c).Present(replicas)) }

func (svc *Service) takeCensus(ctx context.Context) (census, error) {
	if !svc.view.Serving() {
		return nil, member.ErrStarting
	}
	ctx, cancel := context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	r := svc.view.Roster()
	c := make(census, len(r.Members))
	var calls errgroup.Group
	for i, m := range r.Members {
		calls.Go(func() error {
			err := svc.local.Client.Call(ctx, m.Addr, trust.AccountPath, struct{}{}, &c[i])
			if moved := svc.view.AsCalled(m); err != nil && moved.Addr != m.Addr && moved.ID != m.ID && !svc.local.Mesh.Alive(m.ID) {
				err = svc.local.Client.Call(ctx, moved.Addr, trust.AccountPath, struct{}{}, &c[i]) // No roster can list its successor yet.
			}
			switch {
			case err != nil:
				return fmt.Errorf("%s does not answer at %s: start it with this version, on an empty directory if its disk is lost: %s", m.Name, m.Addr, err.Error())
			case c[i].Roster.Store != r.Store || c[i].Member.Name != m.Name:
				return fmt.Errorf("another node than %s is at %s", m.Name, m.Addr)
			case c[i].Waiting:
				return fmt.Errorf("%s has not joined yet: 'stet node ls' says why", m.Name)
			case c[i].Roster.Version > r.Version || len(c[i].Reports) != len(r.Placement):
				return errors.New("the store's members are changing: try again")
			}
			return nil
		})
	}
	return c, calls.Wait()
}

// longest returns the account with the most of a group's log.
func (c census) longest(group int) trust.Account {
	return slices.MaxFunc(c, func(a, b trust.Account) int { return a.Logs[group].Compare(b.Logs[group]) })
}

// survivors returns the replicas of a group that have a state.
func (c census) survivors(group int) (replicas []uint64) {
	for _, a := range c {
		if r := a.Reports[group]; r.Index > 0 {
			replicas = append(replicas, r.Replica)
		}
	}
	return replicas
}

// newest returns the account that has applied the most of a group's log.
func (c census) newest(group int) trust.Account {
	return slices.MaxFunc(c, func(a, b trust.Account) int {
		x, y := a.Reports[group], b.Reports[group]
		return cmp.Or(cmp.Compare(x.Term, y.Term), cmp.Compare(x.Index, y.Index))
	})
}

func (c census) stuck(group int) bool {
	voters := c.newest(group).Reports[group].Seats.Voters
	return 2*len(slices.DeleteFunc(c.present(voters), func(a trust.Account) bool { return slices.Contains(a.Held, group) })) <= len(voters)
}

// unfounded reports whether a parent keeps the first state of a child, and too few of its seats are left to found that.
func (c census) unfounded(parent, child int) bool {
	split := c.newest(parent).Reports[parent].Split
	founders := slices.DeleteFunc(c.present(split.Seats.Voters), func(a trust.Account) bool { return a.Reports[child].Replica != 0 })
	return split.Lending && parent+split.Groups/2 == child && 2*len(founders) <= len(split.Seats.Voters)
}

// stateless returns, in order, the groups of which no node has a state.
func (c census) stateless() (groups []int) {
	for g := range c[0].Reports {
		if len(c.survivors(g)) == 0 {
			groups = append(groups, g)
		}
	}
	return groups
}

// founder returns the node on which groups that are gone begin again: one that all others know. It fails if any of them may yet exist.
func (c census) founder() (trust.Account, error) {
	for _, a := range c {
		switch {
		case a.Aside:
			return a, fmt.Errorf("%s may have one in %s: delete that to give it up", a.Member.Name, member.AsideDir)
		case a.Roster.Splitting:
			return a, errors.New("the groups were splitting")
		}
	}
	for _, a := range c {
		if _, listed := a.Roster.ByID(a.Member.ID); listed {
			return a, nil
		}
	}
	return trust.Account{}, errors.New("no member has its disk")
}

// checkAncestors fails if a node has a group's keys from before they were split off. A recovery would destroy those,
// as it goes on from a newer replica of the parent. Only an operator can say which of the two to give up.
func (c census) checkAncestors(group int) error {
	var newer []string
	for parent, among := c[0].Roster.Origin(group); parent != group; parent, among = c[0].Roster.Origin(group) {
		older := ""
		for _, a := range c {
			if r := a.Reports[parent]; r.Index > 0 && r.Split.Groups < among {
				older = a.Member.Name
			} else if r.Index > 0 && !slices.Contains(newer, a.Member.Name) {
				newer = append(newer, a.Member.Name)
			}
		}
		if older != "" {
			return fmt.Errorf("%s has its keys from before a split: to go on from those, start %s on an empty directory; to give them up, start %[1]s on one",
				older, strings.Join(newer, " and "))
		}
		group = parent
	}
	return nil
}

// highestSerial returns that of the newest replica in any group.
func (c census) highestSerial() (serial uint64) {
	for _, a := range c {
		for _, r := range a.Reports {
			serial = max(serial, r.Seats.Serial)
		}
	}
	return serial
}

func (c census) damage() (Damage, error) {
	d := Damage{Groups: len(c[0].Reports), Survivors: map[int]string{}}
	d.Copies = slices.ContainsFunc(c, func(a trust.Account) bool { return len(a.Held) > 0 })
	for g := range d.Groups {
		if r := c.newest(g).Reports[g]; r.Index == 0 {
			switch parent, among := c[0].Roster.Origin(g); {
			case parent != g && !slices.Contains(d.Gone, parent) && c.newest(parent).Reports[parent].Split.Groups < among:
				d.Unborn = append(d.Unborn, g)
			case parent != g && c.unfounded(parent, g):
				d.Survivors[g] = c.newest(parent).Member.Name
			default:
				founder, err := c.founder()
				if err = cmp.Or(err, c.checkAncestors(g)); err != nil {
					return d, fmt.Errorf("no node has a copy of group %d, and %w", g, err)
				}
				d.Survivors[g], d.Gone = founder.Member.Name, append(d.Gone, g)
			}
		} else if r.Closed || c.stuck(g) {
			d.Survivors[g], d.Closed = c.longest(g).Member.Name, d.Closed || r.Closed
		}
	}
	return d, nil
}

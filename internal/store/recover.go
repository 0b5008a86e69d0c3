package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file rebuilds the groups in which most disks are lost or copies. Any node leads the work for
// an admin, who calls it at its S3 address. No bucket's name starts as these paths do.
const (
	recoveryPrefix = "/-/"
	assessPath     = recoveryPrefix + "assess"
	rebuildPath    = recoveryPrefix + "rebuild"
	reopenPath     = recoveryPrefix + "reopen"

	accountPath = "/recover/account"
	forcePath   = "/recover/force"
	lackingPath = "/recover/lacking"

	// rosterGap is more versions of the roster than can have been lost.
	rosterGap = 1 << 20
)

// Damage describes the groups that cannot go on without a recovery.
type Damage struct {
	// Groups is the number of all groups.
	Groups int
	// Survivors maps each such group to the node with its newest copy.
	Survivors map[int]string
	// Dropped lists, as BUCKET/KEY, the objects that a rebuild deleted because no node has their bytes.
	Dropped []string
	// Copies says that some are so because their disks are copies.
	Copies bool `cbor:",omitempty"`
}

// An assessment is a [Damage] as it is sent. A client of version 4 recovers nothing unless Guarded is set.
type assessment struct {
	Damage
	Guarded bool
}

// Covers reports whether an object lies in a damaged group, and so may have gone back in time.
func (d Damage) Covers(bucket, key string) bool {
	return d.Survivors[catalog.GroupOf(catalog.ObjectKey(bucket, key), d.Groups)] != ""
}

// Assess asks the node at an S3 address for the damage, and changes nothing. It fails unless a node
// answers at the peer address of every member: only its successor there shows that a disk is gone.
func (a *Admin) Assess(ctx context.Context, addr string) (d Damage, err error) {
	err = a.call(ctx, addr, assessPath, nil, &d)
	return d, err
}

// Rebuild has each damaged group start again from its survivor, which loses the writes that
// the survivor missed. Until [Admin.Reopen], those groups serve only S3 clients with an admin's
// certificate. It is safe to repeat.
func (a *Admin) Rebuild(ctx context.Context, addr string) (d Damage, err error) {
	err = a.call(ctx, addr, rebuildPath, nil, &d)
	return d, err
}

// Reopen lets the groups that were rebuilt serve all clients again.
func (a *Admin) Reopen(ctx context.Context, addr string, d Damage) error {
	return a.call(ctx, addr, reopenPath, slices.Collect(maps.Keys(d.Survivors)), nil)
}

// clientKey marks the context of a request that a closed group refuses.
type clientKey struct{}

func privileged(ctx context.Context) bool { return ctx.Value(clientKey{}) == nil }

// withRecovery adds an admin's calls to the S3 service, and marks all others' requests.
func (n *node) withRecovery(s3 http.Handler) http.Handler {
	calls := newMux()
	calls.Handle(assessPath, peer.Handle(n.serveAssess))
	calls.Handle(rebuildPath, peer.Handle(n.serveRebuild))
	calls.Handle(reopenPath, peer.Handle(n.serveReopen))
	admins := rpc.Only(calls, pki.Admin)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch role, _ := pki.Peer(r.TLS); {
		case r.URL.Path == assessPath || r.URL.Path == rebuildPath || r.URL.Path == reopenPath:
			admins.ServeHTTP(w, r)
		case role == pki.Admin:
			s3.ServeHTTP(w, r)
		default:
			s3.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), clientKey{}, true)))
		}
	})
}

// An account is what one node holds.
type account struct {
	Member  roster.Member
	Roster  *roster.Roster
	Reports []groups.Report // by group
	Logs    []groups.LogEnd // by group
	// Waiting says that the node has not started, and Copy that its disk is one and has not caught up.
	Waiting bool `cbor:",omitempty"`
	Copy    bool `cbor:",omitempty"`
	// Held lists the groups in which it waits for a recovery.
	Held []int `cbor:",omitempty"`
}

func (n *node) serveAccount(context.Context, struct{}) (account, error) { return n.account(), nil }

func (n *node) account() account {
	a := account{Member: n.member(), Roster: n.roster.Load(), Waiting: !n.serving.Load(), Copy: n.doubt.Load().Copy, Held: n.held()}
	for g := range a.Roster.Placement {
		a.Reports, a.Logs = append(a.Reports, n.host.Report(g)), append(a.Logs, n.host.LogEnd(g))
	}
	return a
}

// A census is the accounts of the nodes at members' addresses.
type census []account

func (n *node) takeCensus(ctx context.Context) (census, error) {
	if !n.serving.Load() {
		return nil, errStarting
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	r := n.roster.Load()
	c := make(census, len(r.Members))
	var calls errgroup.Group
	for i, m := range r.Members {
		calls.Go(func() error {
			switch err := n.client.Call(ctx, m.Addr, accountPath, struct{}{}, &c[i]); {
			case err != nil:
				return fmt.Errorf("%s does not answer at %s: start it there with this version, on an empty directory if its disk is lost: %s", m.Name, m.Addr, err.Error())
			case c[i].Roster.Store != r.Store || c[i].Member.Name != m.Name:
				return fmt.Errorf("another node than %s is at %s", m.Name, m.Addr)
			case c[i].Waiting:
				return fmt.Errorf("%s has not joined yet: 'stet node ls' says why", m.Name)
			case c[i].Roster.Version > r.Version:
				return errors.New("the store's members are changing: try again")
			}
			return nil
		})
	}
	return c, calls.Wait()
}

// longest returns the account with the most of a group's log.
func (c census) longest(group int) account {
	return slices.MaxFunc(c, func(a, b account) int { return a.Logs[group].Compare(b.Logs[group]) })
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
func (c census) newest(group int) account {
	return slices.MaxFunc(c, func(a, b account) int {
		x, y := a.Reports[group], b.Reports[group]
		return cmp.Or(cmp.Compare(x.Term, y.Term), cmp.Compare(x.Index, y.Index))
	})
}

// present returns the accounts of those replicas whose disks still exist.
func (c census) present(replicas []uint64) census {
	return slices.DeleteFunc(slices.Clone(c), func(a account) bool {
		return !slices.ContainsFunc(replicas, func(id uint64) bool { return roster.NodeOf(id) == a.Member.ID })
	})
}

func (c census) stuck(group int) bool {
	voters := c.newest(group).Reports[group].Seats.Voters
	return 2*len(slices.DeleteFunc(c.present(voters), func(a account) bool { return slices.Contains(a.Held, group) })) <= len(voters)
}

func (c census) damage() (Damage, error) {
	d := Damage{Groups: len(c[0].Reports), Survivors: map[int]string{}}
	d.Copies = slices.ContainsFunc(c, func(a account) bool { return len(a.Held) > 0 })
	for g := range d.Groups {
		if r := c.newest(g).Reports[g]; r.Index == 0 {
			return d, fmt.Errorf("no node has a copy of group %d", g)
		} else if r.Closed || c.stuck(g) {
			d.Survivors[g] = c.longest(g).Member.Name
		}
	}
	return d, nil
}

func (n *node) serveAssess(ctx context.Context, _ struct{}) (a assessment, err error) {
	c, err := n.takeCensus(ctx)
	if err == nil {
		a.Damage, err = c.damage()
	}
	a.Guarded = true
	return a, err
}

func (n *node) serveRebuild(ctx context.Context, _ struct{}) (Damage, error) {
	c, err := n.takeCensus(ctx)
	if err != nil {
		return Damage{}, err
	}
	d, err := c.damage()
	if err != nil || len(d.Survivors) == 0 {
		return d, err
	}
	for g := range d.Survivors {
		if c.stuck(g) {
			if err := n.client.Call(ctx, c.longest(g).Member.Addr, forcePath, forceArgs{g, c.survivors(g)}, nil); err != nil {
				return d, fmt.Errorf("rebuild group %d: %w", g, err)
			}
		}
	}
	if err := persist(ctx, func() error { return n.amend(ctx, n.outrankLostRosters) }); err != nil {
		return d, err
	}
	for g := range d.Survivors {
		if err := persist(ctx, func() error { return n.dropLost(ctx, g, &d) }); err != nil {
			return d, fmt.Errorf("group %d: %w", g, err)
		}
	}
	slices.Sort(d.Dropped)
	return d, nil
}

// persist repeats a step for as long as a sound store may need to get there.
func persist(ctx context.Context, step func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	return retry.Do(ctx, 200*time.Millisecond, 200*time.Millisecond, step)
}

// outrankLostRosters returns the newest roster known, under a version that no lost disk has seen.
// So such a disk that comes back learns that it was replaced.
func (n *node) outrankLostRosters(*roster.Roster) (*roster.Roster, error) {
	r := *n.roster.Load()
	r.Version += rosterGap
	return &r, nil
}

// dropLost deletes the objects of a group that need a blob which none of its replicas has.
// It fails until the group has all its replicas again, since a new one may have kept the blobs of an old one.
func (n *node) dropLost(ctx context.Context, group int, d *Damage) error {
	c, err := n.takeCensus(ctx)
	if err != nil {
		return err
	}
	holders := c.present(c.newest(group).Reports[group].Seats.All())
	if len(holders) < roster.Copies || slices.ContainsFunc(n.roster.Load().Holders(group), func(node roster.NodeID) bool {
		return !slices.ContainsFunc(holders, func(a account) bool { return a.Member.ID == node })
	}) {
		return errors.New("it has too few replicas")
	}
	var lost map[string]string
	// A blob may pass from a node that has yet to be asked to one that has been, and the first then give up its seat.
	for i, holder := range slices.Concat(holders, holders) {
		var lacking map[string]string
		if err := n.client.Call(ctx, holder.Member.Addr, lackingPath, group, &lacking); err != nil {
			return err
		}
		if i == 0 {
			lost = lacking
		}
		if maps.DeleteFunc(lost, func(blob, _ string) bool { return lacking[blob] == "" }); len(lost) == 0 {
			break
		}
	}
	for _, key := range slices.Compact(slices.Sorted(maps.Values(lost))) {
		n.cfg.Log.Error("deleting an object whose bytes are lost", "key", key[1:])
		if err := n.Commit(ctx, group, catalog.Command{Op: catalog.Delete, Key: key}); err != nil {
			return err
		}
		d.Dropped = append(d.Dropped, key[1:])
	}
	return nil
}

type forceArgs struct {
	Group     int
	Survivors []uint64
}

func (n *node) serveForce(ctx context.Context, args forceArgs) (struct{}, error) {
	return struct{}{}, n.host.Force(ctx, args.Group, args.Survivors)
}

// serveLacking maps each blob of a group that this node has no good copy of to its object's key.
func (n *node) serveLacking(ctx context.Context, group int) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	lacking := map[string]string{}
	return lacking, n.host.Read(ctx, group, func(v catalog.View) error {
		return v.Objects(func(key string, o catalog.Object) {
			for _, e := range o.Extents {
				if n.keeper.Lacks(group, e) {
					lacking[e.Blob.String()] = key
				}
			}
		})
	})
}

func (n *node) serveReopen(ctx context.Context, closed []int) (struct{}, error) {
	if !n.serving.Load() {
		return struct{}{}, errStarting
	}
	for _, g := range closed {
		if g < 0 || g >= n.groups() {
			return struct{}{}, fmt.Errorf("there is no group %d", g)
		}
		if err := n.Commit(ctx, g, catalog.Command{Op: catalog.Reopen}); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

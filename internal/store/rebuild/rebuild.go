package rebuild

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/data"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/trust"
)

// A Service leads a recovery for an admin, and does this node's part in one. Goroutines may share it.
type Service struct {
	local     *member.Local
	view      *member.View
	registrar *member.Registrar
	data      *data.Service
	// disk is nil until [Service.Attach].
	disk atomic.Pointer[trust.Disk]
}

// New returns the service of one run of a node.
func New(local *member.Local, view *member.View, registrar *member.Registrar, objects *data.Service) *Service {
	return &Service{local: local, view: view, registrar: registrar, data: objects}
}

// An admin calls the first four at a node's S3 address, where no bucket's name starts as they do. Nodes call the others.
const (
	recoveryPrefix = "/-/"
	AssessPath     = recoveryPrefix + "assess"
	RebuildPath    = recoveryPrefix + "rebuild"
	ReopenPath     = recoveryPrefix + "reopen"
	VouchPath      = recoveryPrefix + "vouch"

	ForcePath   = "/recover/force"
	LackingPath = "/recover/lacking"
	HeldPath    = "/recover/held"
	LostPath    = "/recover/lost"
)

// Damage describes the groups that cannot go on without a recovery.
type Damage struct {
	// Groups is the number of all groups.
	Groups int
	// Survivors maps each such group to the node with its newest copy.
	Survivors map[int]string
	// Dropped lists, as BUCKET/KEY, the objects that this recovery has deleted because no node has their bytes.
	Dropped []string
	// Unborn lists the groups whose keys are still their parents'.
	Unborn []int `cbor:",omitempty"`
	// Gone lists the groups of which no node has anything. They begin again empty, on the node that Survivors names.
	Gone []int `cbor:",omitempty"`
	// Copies says that some are so because their disks are copies.
	Copies bool `cbor:",omitempty"`
	// Closed says that some are so because they were closed: the controllers have seen them further on, or a recovery has begun.
	Closed bool `cbor:",omitempty"`
	// Stripes counts those that have a quorum, and are so because all copies of an object are lost, or too many of its shards.
	Stripes int `cbor:",omitempty"`
}

// Covers reports whether an object lies in a damaged group, and so may have gone back in time.
func (d Damage) Covers(bucket, key string) bool {
	group := catalog.GroupOf(catalog.ObjectKey(bucket, key), d.Groups)
	for among := d.Groups / 2; slices.Contains(d.Unborn, group); among /= 2 {
		group %= among
	}
	return d.Survivors[group] != ""
}

// Wrap adds an admin's calls to the S3 service, and marks all others' requests.
func (svc *Service) Wrap(s3 http.Handler) http.Handler {
	calls := http.NewServeMux()
	calls.Handle(AssessPath, peer.Handle(svc.serveAssess))
	calls.Handle(RebuildPath, peer.Handle(svc.serveRebuild))
	calls.Handle(ReopenPath, peer.Handle(svc.serveReopen))
	calls.Handle(VouchPath, peer.Handle(svc.serveVouch))
	admins := rpc.Only(calls, pki.Admin)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch role, _ := pki.Peer(r.TLS); {
		case slices.Contains([]string{AssessPath, RebuildPath, ReopenPath, VouchPath}, r.URL.Path):
			admins.ServeHTTP(w, r)
		case role == pki.Admin:
			s3.ServeHTTP(w, r)
		default:
			s3.ServeHTTP(w, r.WithContext(data.AsClient(r.Context())))
		}
	})
}

// Attach gives the service the node's disk.
func (svc *Service) Attach(disk *trust.Disk) { svc.disk.Store(disk) }

// serveVouch returns the node's name if [trust.Disk.Vouch] has had an effect.
func (svc *Service) serveVouch(context.Context, struct{}) (name string, _ error) {
	if disk := svc.disk.Load(); disk != nil && disk.Vouch() {
		name = svc.local.Self.Name
	}
	return name, nil
}

func (svc *Service) serveAssess(ctx context.Context, _ struct{}) (Damage, error) {
	c, err := svc.takeCensus(ctx)
	if err != nil {
		return Damage{}, err
	}
	return svc.assess(ctx, c)
}

func (svc *Service) serveRebuild(ctx context.Context, _ struct{}) (Damage, error) {
	c, err := svc.takeCensus(ctx)
	if err != nil {
		return Damage{}, err
	}
	d, err := svc.assess(ctx, c)
	if err != nil || len(d.Survivors) == 0 {
		return d, err
	}
	if err := svc.leapAll(ctx, c); err != nil {
		return d, err
	}
	if err := svc.closeAll(ctx, c, d); err != nil {
		return d, err
	}
	if len(d.Unborn) > 0 {
		if err := persist(ctx, func() error { return svc.closeNewborn(ctx, &d) }); err != nil {
			return d, err
		}
	}
	if err := persist(ctx, func() error { return svc.registrar.Outrank(ctx, c.stateless()) }); err != nil {
		return d, err
	}
	for g := range d.Survivors {
		if err := persist(ctx, func() error { return svc.dropLost(ctx, g) }); err != nil {
			return d, fmt.Errorf("group %d: %w", g, err)
		}
	}
	err = persist(ctx, func() (err error) { d.Dropped, err = svc.dropped(ctx); return err })
	return d, err
}

// leapAll sets the members' disks apart from all other copies of them.
func (svc *Service) leapAll(ctx context.Context, c census) error {
	for _, a := range c {
		if err := svc.local.Client.Call(ctx, a.Member.Addr, trust.LeapPath, a.Member.ID, nil); err != nil {
			return fmt.Errorf("note the recovery on %s: %w", a.Member.Name, err)
		}
	}
	return nil
}

// closeAll closes groups, and starts those again that have no quorum.
func (svc *Service) closeAll(ctx context.Context, c census, d Damage) (err error) {
	for g := range d.Survivors {
		switch r := c.newest(g).Reports[g]; {
		case slices.Contains(d.Gone, g):
			founder, _ := c.founder()
			err = svc.local.Client.Call(ctx, founder.Member.Addr, ForcePath, forceArgs{Group: g, Gone: true, Serial: c.highestSerial()}, nil)
		case r.Index == 0:
			parent, _ := c[0].Roster.Origin(g)
			err = svc.local.Client.Call(ctx, c.newest(parent).Member.Addr, ForcePath, forceArgs{Group: g}, nil)
		case c.stuck(g):
			err = svc.local.Client.Call(ctx, c.longest(g).Member.Addr, ForcePath, forceArgs{Group: g, Survivors: c.survivors(g)}, nil)
		case !r.Closed:
			err = svc.data.Commit(ctx, g, catalog.Command{Op: catalog.Close})
		}
		if err != nil {
			return fmt.Errorf("rebuild group %d: %w", g, err)
		}
	}
	return nil
}

// closeNewborn adds to the damage the children of groups whose split was in the log that they have just committed. Their seats are on the lost disks too.
func (svc *Service) closeNewborn(ctx context.Context, d *Damage) error {
	c, err := svc.takeCensus(ctx)
	if err != nil {
		return err
	}
	now, err := c.damage()
	for g := range d.Survivors {
		if delete(now.Survivors, g); !c.newest(g).Reports[g].Closed {
			return fmt.Errorf("group %d has not applied its log", g)
		}
	}
	if err == nil {
		err = svc.closeAll(ctx, c, now)
	}
	if err == nil {
		d.Unborn = now.Unborn
		maps.Copy(d.Survivors, now.Survivors)
	}
	return err
}

// persist repeats a step for as long as a sound store may need to get there.
func persist(ctx context.Context, step func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	return retry.Do(ctx, 200*time.Millisecond, 200*time.Millisecond, step)
}

type forceArgs struct {
	Group     int
	Survivors []uint64
	// Gone has the group begin empty, with replicas far beyond Serial.
	Gone   bool   `cbor:",omitempty"`
	Serial uint64 `cbor:",omitempty"`
}

// ServeForce starts a group again from this node's replica, or if none has survived, from that of its parent or from nothing.
func (svc *Service) ServeForce(ctx context.Context, args forceArgs) (struct{}, error) {
	if args.Gone {
		return struct{}{}, svc.local.Host.FoundEmpty(ctx, args.Group, max(args.Serial, svc.view.Seats(args.Group).Serial))
	}
	if parent, _ := svc.view.Roster().Origin(args.Group); parent != args.Group && len(args.Survivors) == 0 {
		if err := svc.local.Host.Refound(ctx, parent); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, svc.local.Host.Force(ctx, args.Group, args.Survivors)
}

func (svc *Service) serveReopen(ctx context.Context, closed []int) (struct{}, error) {
	if !svc.view.Serving() {
		return struct{}{}, member.ErrStarting
	}
	if err := persist(ctx, func() error { return svc.forgetDropped(ctx) }); err != nil {
		return struct{}{}, err
	}
	if err := svc.forgetPulse(ctx); err != nil {
		return struct{}{}, err
	}
	for _, g := range closed {
		if g < 0 || g >= svc.view.Groups() {
			return struct{}{}, fmt.Errorf("there is no group %d", g)
		}
		if err := svc.data.Commit(ctx, g, catalog.Command{Op: catalog.Reopen}); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

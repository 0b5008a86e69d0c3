// Package rescue brings the snapshots in a store that has lost writes back to a state that is true.
//
// A lost write can be a takeover or a seal. The head then names an instance that was replaced,
// and the record a lease that was closed. So before any node may read them again, every
// lease is sealed and waited out, and each doubtful head fences whatever instances exist.
//
// It can also be a pack, a host file or a pin, which any actor may need, wherever its head lies.
// So every head is marked, which makes its writer and its collectors forget what they knew of the store.
package rescue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"

	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	parallel   = 32
	headPrefix = "heads/"
)

// An Instance is what the controllers knew of an actor after the store had stopped. If it has a node, they saw it running there
// under a live lease. No takeover can have passed it then, so a head that agrees with it has lost nothing.
type Instance struct {
	Name, Node        string
	Epoch, Generation uint64
	// Headless says that its worker has restarted and not read its head since. It can then commit only on top of Generation.
	Headless bool
}

func (in Instance) owns(h heads.Head) bool {
	return in.Node != "" && h.Owner.Node == in.Node && h.Epoch == in.Epoch
}

// An Outcome is what became of an actor whose head was in doubt, or that has lost something.
type Outcome struct {
	Name string `json:"name"`
	// Fenced is false if its running instance, if it has one, carries on.
	Fenced bool `json:"fenced"`
	// Generation is the newest that survived, under its old number.
	Generation uint64 `json:"generation"`
	// Lost says what of it can no longer be restored.
	Lost string `json:"lost,omitempty"`
}

// Fence does the work on a store that serves nobody else the keys that are in doubt.
// Known holds actors by their IDs. Each head that it fences passes highest, which it then raises to theirs. It is safe to repeat.
func Fence(ctx context.Context, store blob.Store, keys *keyring.Cluster, highest *heads.Numbers, inDoubt func(key string) bool, known map[string]Instance) ([]Outcome, error) {
	if _, _, err := keys.ReadChoice(ctx, store); errors.Is(err, keyring.ErrNoKey) {
		return nil, err
	}
	r := &recovery{
		repo: snapshot.NewRepo(store), checker: fsck.New(packstore.New(store).WithKeys(keys), engine.HostFilesOf), name: format.NewID(),
		inDoubt: inDoubt, known: known, outcomes: map[string]Outcome{}, earlier: *highest, highest: highest,
	}
	for id, in := range known {
		if inDoubt(headPrefix + id) {
			r.outcomes[id] = Outcome{Name: in.Name, Fenced: true, Lost: "all of it: the store has no record of it"}
		}
	}
	if err := sealLeases(ctx, store); err != nil {
		return nil, fmt.Errorf("seal leases: %w", err)
	}
	if err := r.repo.Packs.DropBrokenHostFiles(ctx); err != nil {
		return nil, fmt.Errorf("check host files: %w", err)
	}
	if err := each(ctx, store, headPrefix, func(id string) error { return r.mark(ctx, id) }); err != nil {
		return nil, fmt.Errorf("mark heads: %w", err)
	}
	if err := r.repo.Recovery.RaiseGuards(ctx, r.name); err != nil {
		return nil, fmt.Errorf("stop earlier deletions: %w", err)
	}
	// From then on an instance runs only by a controller's grant, which it gets by reporting itself, and no earlier deletion is under way.
	if err := timers.Sleep(ctx, max(lease.TTL, gc.DeletionTime)*11/10); err != nil {
		return nil, err
	}
	if err := each(ctx, store, headPrefix, func(id string) error { return r.settle(ctx, id) }); err != nil {
		return nil, fmt.Errorf("fence heads: %w", err)
	}
	if err := r.repo.Recovery.Announce(ctx, r.name); err != nil {
		return nil, fmt.Errorf("tell the workers: %w", err)
	}
	return slices.SortedFunc(maps.Values(r.outcomes), func(a, b Outcome) int { return strings.Compare(a.Name, b.Name) }), nil
}

func sealLeases(ctx context.Context, store blob.Store) error {
	return each(ctx, store, "leases/", func(node string) error {
		return blob.Retry(ctx, 0, func(ctx context.Context) error {
			_, _, err := lease.Update(ctx, store, node, func(r lease.Record) (lease.Record, bool) {
				return lease.Check{Owner: lease.Owner{Node: node, Lease: r.Lease}, Seal: true, Seq: math.MaxUint64}.Apply(r)
			})
			return err
		})
	})
}

// A recovery is one run of [Fence].
type recovery struct {
	repo    *snapshot.Repo
	checker *fsck.Checker
	name    string
	inDoubt func(key string) bool
	known   map[string]Instance
	// earlier has the highest numbers that other recoveries have given.
	earlier heads.Numbers

	mu sync.Mutex
	// outcomes are by ID. A known actor counts as lost until its head is found.
	outcomes map[string]Outcome
	highest  *heads.Numbers
}

func (r *recovery) mark(ctx context.Context, id string) error {
	_, err := r.repo.Heads.Mark(ctx, id, r.name)
	if errors.Is(err, format.ErrCorrupt) {
		return nil // Nobody can commit to it or start from it.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.outcomes, id)
	return err
}

// settle puts back an actor's pins, finds what it has lost, and decides whether its instance carries on.
func (r *recovery) settle(ctx context.Context, id string) error {
	h, err := r.repo.Heads.Mark(ctx, id, r.name) // It may be a fork that was made meanwhile.
	if errors.Is(err, format.ErrCorrupt) || err == nil && h.State == heads.Removed {
		return nil
	} else if err != nil {
		return err
	}
	if err := r.repo.Recovery.Repin(ctx, id, r.name); err != nil {
		return fmt.Errorf("%s: %w", h.Spec.Name, err)
	}
	report, err := r.checker.Survey(ctx, id)
	if err != nil {
		return fmt.Errorf("%s: %w", h.Spec.Name, err)
	}
	o, in, inDoubt := Outcome{Name: h.Spec.Name, Generation: h.Generation}, r.known[id], r.inDoubt(headPrefix+id)
	if n := len(report.Problems); n == 1 {
		o.Lost = report.Problems[0]
	} else if n > 1 {
		o.Lost = fmt.Sprintf("%s, and %d more", report.Problems[n-1], n-1)
	}
	switch {
	case !inDoubt && o.Lost == "":
		return nil
	case !inDoubt, in.owns(h) && h.Generation >= in.Generation:
	case in.owns(h) && report.Stuck && !in.Headless: // The instance is the only whole copy.
		_, err = r.repo.Recovery.CatchUp(ctx, id, in.Epoch, in.Generation)
	default:
		o.Fenced = true
		h, err = r.repo.Recovery.Skip(ctx, id, r.earlier, heads.Numbers{Epoch: in.Epoch, Generation: in.Generation})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes[id] = o
	*r.highest = heads.Numbers{Epoch: max(r.highest.Epoch, h.Epoch), Generation: max(r.highest.Generation, h.NextGeneration())}
	return err
}

// each visits the names under a prefix, several at once.
func each(ctx context.Context, store blob.Store, prefix string, visit func(name string) error) error {
	var visits errgroup.Group
	visits.SetLimit(parallel)
	for o, err := range store.List(ctx, prefix) {
		visits.Go(func() error {
			if err != nil {
				return err
			}
			return visit(strings.TrimPrefix(o.Key, prefix))
		})
	}
	return visits.Wait()
}

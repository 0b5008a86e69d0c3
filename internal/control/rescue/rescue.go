// Package rescue makes fencing safe again after a store has lost writes.
//
// A lost write can be a takeover or a seal. The head then names an instance that was replaced,
// and the record a lease that was closed. So before any node may read them again, every
// lease is sealed and waited out, and each doubtful head fences whatever instances exist.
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
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

const parallel = 32

// An Instance is an actor that the controllers saw running under a live lease after the store had stopped.
// No takeover can have passed it, so a head that agrees with it has lost nothing.
type Instance struct {
	Node              string
	Epoch, Generation uint64
}

func (in Instance) matches(h snapshot.Head) bool {
	return in.Node != "" && h.Owner.Node == in.Node && h.Epoch == in.Epoch && h.Generation >= in.Generation
}

// An Outcome is what became of an actor whose head was in doubt.
type Outcome struct {
	Name string `json:"name"`
	// Fenced is false if its running instance carries on.
	Fenced bool `json:"fenced"`
	// Generation is the newest that survived, under its old number.
	Generation uint64 `json:"generation"`
}

// Fence does the work on a store that serves nobody else the keys that are in doubt.
// Running holds instances by their actor's ID. It is safe to repeat.
func Fence(ctx context.Context, store blob.Store, inDoubt func(key string) bool, running map[string]Instance) ([]Outcome, error) {
	err := each(ctx, store, "leases/", func(node string) error {
		return blob.Retry(ctx, 0, func(ctx context.Context) error {
			_, _, err := lease.Update(ctx, store, node, func(r lease.Record) (lease.Record, bool) {
				return lease.Check{Owner: lease.Owner{Node: node, Lease: r.Lease}, Seal: true, Seq: math.MaxUint64}.Apply(r)
			})
			return err
		})
	})
	if err != nil {
		return nil, fmt.Errorf("seal leases: %w", err)
	}
	// From then on an instance runs only by a controller's grant, which it gets by reporting itself.
	if err := timers.Sleep(ctx, lease.TTL+lease.TTL/10); err != nil {
		return nil, err
	}
	repo := snapshot.NewRepo(store)
	var mu sync.Mutex
	outcomes := map[string]Outcome{}
	err = each(ctx, store, "heads/", func(id string) error {
		if !inDoubt("heads/" + id) {
			return nil
		}
		h, err := repo.Head(ctx, id)
		if errors.Is(err, snapshot.ErrCorrupt) || err == nil && h.State == snapshot.Removed {
			return nil // Nobody can commit to it or start from it.
		} else if err != nil {
			return err
		}
		o := Outcome{Name: h.Spec.Name, Generation: h.Generation, Fenced: !running[id].matches(h)}
		if o.Fenced {
			_, err = repo.Skip(ctx, id)
		}
		mu.Lock()
		defer mu.Unlock()
		outcomes[id] = o
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("fence heads: %w", err)
	}
	return slices.SortedFunc(maps.Values(outcomes), func(a, b Outcome) int { return strings.Compare(a.Name, b.Name) }), nil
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

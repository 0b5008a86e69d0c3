package heads

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// A Provisional is a cut that only an actor's owner and its follower have. It is no generation, and nothing may
// count on it, until the follower has claimed the head and [Table.Adopt] has landed. The zero value is none.
type Provisional struct {
	// Kept is the generation that it would be.
	Kept
	// Node made it, in Epoch.
	Node  string `json:"node"`
	Epoch uint64 `json:"epoch"`
	// Base is the manifest of the generation whose packs it shares.
	Base format.Ref `json:"base"`
	// Recovery is the last after which those were found in the store.
	Recovery string `json:"recovery,omitempty"`
	// The rest is what its commit puts in the head.
	Needs     json.RawMessage  `json:"needs,omitempty"`
	Footprint format.Footprint `json:"footprint"`
	Ran       time.Duration    `json:"ran"`
	Changed   uint64           `json:"changed"`
}

// ProvisionalPrefix begins the keys of the packs of an epoch's provisional cuts. Only a later epoch stores
// them, so they bear the next one's number. See [Head.InFlight].
func ProvisionalPrefix(id string, epoch uint64) string {
	return fmt.Sprint(format.DataPrefix(id), epoch+1, "-")
}

// Follows reports whether a worker that claims exactly h may adopt p: h names the instance that made p, or is
// as that one's [Table.Depose] has left it, and p is its next generation.
func (p Provisional) Follows(h Head) bool {
	if h.Unrun {
		p.Epoch++
	}
	return h.HeldBy(Owner{Node: p.Node, Lease: h.Owner.Lease}, p.Epoch) && h.Owned() && p.Awaited(h)
}

// Awaited reports whether p would be the next generation of h.
func (p Provisional) Awaited(h Head) bool {
	return p.Generation == h.NextGeneration() && p.Base == h.Latest().Manifest && p.Recovery == h.Recovery
}

// Adopt commits p for an owner that has claimed a head which p follows, has stored p's packs, and has not run the actor yet.
// It returns the head, which lacks p if a recovery or a [Table.Forgo] has come first, or [ErrFenced] if that is another's.
// After any other error the swap may still land.
func (t *Table) Adopt(ctx context.Context, id string, epoch uint64, owner Owner, p Provisional) (Head, error) {
	return t.settle(ctx, id, epoch, owner, p, func(h *Head) {
		h.AddChurn(p.Changed)
		h.Push(p.Kept)
		h.Needs, h.Footprint, h.Ran = p.Needs, p.Footprint, max(h.Ran, p.Ran)
		h.Abandoned, h.Losses = true, slices.Clone(h.Losses) // What the actor did after p is still lost.
		if i := len(h.Losses) - 1; i >= 0 && h.Losses[i].Epoch == p.Epoch {
			h.Losses[i].Generation, h.Losses[i].CutAt, h.Losses[i].Ran = p.Generation, p.Instant(), h.Ran
		}
	})
}

// Forgo uses up p's number, so that no [Table.Adopt] of it can land any more. It returns the head, which has p if one has landed already.
func (t *Table) Forgo(ctx context.Context, id string, epoch uint64, owner Owner, p Provisional) (Head, error) {
	return t.settle(ctx, id, epoch, owner, p, func(h *Head) { h.Used = p.Generation })
}

// settle applies a decision about p, unless there has been one.
func (t *Table) settle(ctx context.Context, id string, epoch uint64, owner Owner, p Provisional, decide func(*Head)) (Head, error) {
	return t.Update(ctx, id, func(h *Head, _ bool) error {
		switch {
		case !h.HeldBy(owner, epoch):
			return ErrFenced
		case !p.Awaited(*h):
			return ErrDone
		}
		decide(h)
		return nil
	})
}

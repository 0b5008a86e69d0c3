package recovery

import (
	"context"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Skip is for a head whose newest writes the store may have lost. It fences every instance, and
// moves the numbers past any that those writes can have used. The newest generation that is left
// becomes the newest again under its new number. The owner stays, so that a takeover waits for its lease.
//
// Numbers that the caller has seen tell of earlier skips that were lost too.
func (s *Service) Skip(ctx context.Context, id string, seen ...heads.Numbers) (heads.Head, error) {
	return s.heads.Update(ctx, id, func(h *heads.Head, _ bool) error {
		if h.State == heads.Removed {
			return heads.ErrDone
		}
		h.Skip(seen...)
		return nil
	})
}

// HeadPast returns an actor's head, given numbers that it is known to have had before the call. Those never go back,
// so a head that lacks them has lost writes, as when the store was put back from a backup. It then does a [Service.Skip] first, and says so.
func (s *Service) HeadPast(ctx context.Context, id string, reached heads.Numbers) (_ heads.Head, skipped bool, _ error) {
	cur, err := s.heads.Existing(ctx, id)
	if err != nil || !cur.Behind(reached) {
		return cur.Head, false, err
	}
	cur, err = s.SkipIfBehind(ctx, cur, nil, reached)
	return cur.Head, err == nil, err
}

// SkipIfBehind skips a head for as long as it is behind. So those who find that at the same time skip it once.
func (s *Service) SkipIfBehind(ctx context.Context, cur heads.Tagged, stalled func(error), reached heads.Numbers) (heads.Tagged, error) {
	return s.heads.Swap(ctx, cur, stalled, func(h *heads.Head, _ bool) error {
		if !h.Behind(reached) {
			return heads.ErrDone
		}
		h.Skip(reached)
		return nil
	})
}

// CatchUp is for a head that has lost commits of the instance that still runs in its epoch, up to generation.
// That instance may then commit its next one.
func (s *Service) CatchUp(ctx context.Context, id string, epoch, generation uint64) (heads.Head, error) {
	return s.heads.Update(ctx, id, func(h *heads.Head, _ bool) error {
		if !h.Owned() || h.Epoch != epoch {
			return heads.ErrFenced
		}
		h.Used = max(h.Used, generation)
		return nil
	})
}

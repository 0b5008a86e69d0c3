package actor

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/sockets"
)

// The bytes that a handover has left [sockets.Behind] count as stranded at the exit, unless a receipt says that they have been sent.

const (
	// behindFile has them for the next worker.
	behindFile = "behind.json"
	// receiptPatience is how long an exit waits for receipts that tell of no progress.
	receiptPatience = 30 * time.Second
)

// inheritBehind takes on those of the cut that has been restored.
func (in *parts) inheritBehind() {
	behind := in.tree.Behind()
	if len(behind) == 0 {
		return
	}
	if err := statefile.Save(in.path(behindFile), behind); err != nil {
		slog.Warn("a restart of this worker would forget an actor's unsent bytes", "actor", in.record.Spec.Name, "error", err)
	}
	go in.followReceipts()
}

func (in *parts) recallBehind() error {
	behind, err := statefile.Load[[]sockets.Behind](in.path(behindFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	in.tree.SetBehind(behind)
	go in.followReceipts()
	return err
}

// followReceipts returns once all are final, or the instance has ended.
func (in *parts) followReceipts() {
	for step := time.Second; len(in.tree.Behind()) > 0 && timers.Sleep(in.ctx, step) == nil; step = min(2*step, time.Minute) {
		_, _ = in.readReceipts(in.ctx) // The next round tries again.
	}
}

// readReceipts heeds those that are final, and returns how many bytes the others have left.
func (in *parts) readReceipts(ctx context.Context) (unsent uint64, _ error) {
	for _, b := range in.tree.Behind() {
		r, err := in.host.repo.Heads.Receipt(ctx, b.Receipt)
		if err != nil {
			return 0, err
		}
		if unsent += r.Unsent; r.Sent || r.Lost {
			in.settleBehind(b, r.Sent)
		}
	}
	return unsent, nil
}

func (in *parts) settleBehind(b sockets.Behind, sent bool) {
	if !sent {
		in.tree.Strand(b.Remotes...)
		in.reportStranded()
	}
	in.stranding.Lock()
	defer in.stranding.Unlock()
	in.tree.SetBehind(slices.DeleteFunc(in.tree.Behind(), func(other sockets.Behind) bool { return other.Receipt == b.Receipt }))
}

// AwaitReceipts lets the workers that the actor has left send its last bytes, for as long as they advance.
func (in *Instance) AwaitReceipts(ctx context.Context) {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	_ = in.awaitReceipts(ctx, receiptPatience) // Exit looks again.
}

// awaitReceipts leaves no bytes in doubt, unless ctx ends. It waits out an outage of the store.
func (in *parts) awaitReceipts(ctx context.Context, patience time.Duration) error {
	var last uint64
	for advanced := time.Now(); ; {
		unsent, err := in.readReceipts(ctx)
		if err != nil || unsent != last {
			last, advanced = unsent, time.Now()
		}
		if behind := in.tree.Behind(); len(behind) == 0 || err == nil && time.Since(advanced) >= patience {
			for _, b := range behind {
				in.settleBehind(b, false)
			}
			return nil
		}
		if err := timers.Sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

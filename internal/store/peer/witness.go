package peer

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/store/roster"
)

// A Sighting is the highest stamp that a node has shown, and the run that showed it.
type Sighting struct{ Run, Stamp uint64 }

// A Witness remembers how far other nodes' disks had got. Goroutines may share it.
type Witness struct {
	saving sync.Mutex // Taken before mu.
	wanted chan struct{}

	mu sync.Mutex
	// saved is what a crash would leave of seen.
	seen, saved map[roster.NodeID]Sighting
	changed     bool
	// news is closed when saved is replaced.
	news chan struct{}
}

// NewWitness returns a witness that has these sightings from its last run.
func NewWitness(seen map[roster.NodeID]Sighting) *Witness {
	w := &Witness{seen: map[roster.NodeID]Sighting{}, saved: maps.Clone(seen), wanted: make(chan struct{}, 1), news: make(chan struct{})}
	maps.Copy(w.seen, seen)
	return w
}

// leapBits makes each second that lies between two leaps worth more syncs than a disk makes in days.
const leapBits = 30

// Leap returns the stamp that a disk takes in a recovery. It goes by the clock, as another copy of that disk may have leapt too.
func Leap(last uint64) uint64 { return max(last>>leapBits+2, uint64(time.Now().Unix())) << leapBits }

// Vouch notes a node's stamp. It returns false if this run of the node began with a lower
// stamp than another had reached, which proves that its disk has lost promises.
// A stamp that has leapt since proves instead that a recovery has given those up, and that this witness is the old one.
func (w *Witness) Vouch(node roster.NodeID, began uint64, now Sighting) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := w.seen[node]
	if now.Run != last.Run && began < last.Stamp && now.Stamp <= last.Stamp+1<<(leapBits-1) {
		return false
	}
	if now.Stamp > last.Stamp {
		w.seen[node], w.changed = now, true
	}
	return true
}

// Changes returns all sightings if any has changed since the last call, or else nil.
func (w *Witness) Changes() map[roster.NodeID]Sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.changed {
		return nil
	}
	w.changed = false
	return maps.Clone(w.seen)
}

// Save returns once all sightings so far have been given to write, which must sync them.
func (w *Witness) Save(write func(map[roster.NodeID]Sighting) error) error {
	w.saving.Lock()
	defer w.saving.Unlock()
	seen := w.Changes()
	if seen == nil {
		return nil
	}
	if err := write(seen); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.news)
	w.saved, w.news = seen, make(chan struct{})
	return nil
}

// Wanted receives when a call waits for the next [Witness.Save].
func (w *Witness) Wanted() <-chan struct{} { return w.wanted }

// remembers reports whether it would still know after a crash that a node has gone past a stamp.
func (w *Witness) remembers(node roster.NodeID, stamp uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.saved[node].Stamp > stamp
}

// await is like remembers, but asks for a save and waits a while for it. A disk that is stuck thus gathers no callers.
func (w *Witness) await(ctx context.Context, node roster.NodeID, stamp uint64, patience time.Duration) bool {
	if w.remembers(node, stamp) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case w.wanted <- struct{}{}:
	default:
	}
	for {
		w.mu.Lock()
		news := w.news
		w.mu.Unlock()
		if w.remembers(node, stamp) {
			return true
		}
		select {
		case <-news:
		case <-ctx.Done():
			return false
		}
	}
}

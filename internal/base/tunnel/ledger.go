package tunnel

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/fair"
)

const (
	// A tenant's streams may hold leastRoom on any node.
	leastRoom = 64 << 20
	// longestStep is the most that arrives between two reviews.
	longestStep = 256 << 20
)

var errNoRoom = fmt.Errorf("%w: its tenant's unread bytes take too much of a node's memory", ErrDropped)

// A ledger knows what a node's streams hold in its heap, and resets those of a tenant that has more than its room.
type ledger struct {
	room func(held int) int
	// until is how many bytes may arrive before the next review.
	until     atomic.Int64
	reviewing sync.Mutex

	mu      sync.Mutex
	holders map[*holder]bool
}

type ledgerKey struct{}

// WithRoom bounds the bytes that each tenant's streams under the context hold, however many those are. [WithBacklogs] names their owner.
// Room says how much one tenant may hold, when all together have so much.
func WithRoom(ctx context.Context, room func(held int) int) context.Context {
	return context.WithValue(ctx, ledgerKey{}, &ledger{room: room, holders: map[*holder]bool{}})
}

// FreeRoom is the room that lets a tenant hold as much as is still free.
func FreeRoom(held int) int { return max(min(fair.Available(), fair.Memory()-held), leastRoom) }

// A holder is a session or a pipe, in its ledger. One that is nil is in none.
type holder struct {
	ledger *ledger
	owner  fair.Owner
	size   func() int
	shed   func()
}

func enter(ctx context.Context, size func() int, shed func()) *holder {
	l, _ := ctx.Value(ledgerKey{}).(*ledger)
	b, _ := ctx.Value(backlogKey{}).(backlog)
	if l == nil {
		return nil
	}
	h := &holder{l, b.owner, size, shed}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holders[h] = true
	return h
}

func (h *holder) leave() {
	if h != nil {
		h.ledger.mu.Lock()
		defer h.ledger.mu.Unlock()
		delete(h.ledger.holders, h)
	}
}

// grows says that it is about to take n more bytes. The caller must hold no lock.
func (h *holder) grows(n int) {
	if h == nil || h.ledger.until.Add(-int64(n)) >= 0 {
		return
	}
	h.ledger.reviewing.Lock()
	defer h.ledger.reviewing.Unlock()
	if h.ledger.until.Load() < 0 {
		h.ledger.until.Store(int64(h.ledger.review()))
	}
}

// review takes each tenant that is beyond its room down to three quarters of it, beginning with the
// largest streams of its largest actor. It returns how many bytes may arrive before the next.
func (l *ledger) review() (step int) {
	l.mu.Lock()
	all := slices.Collect(maps.Keys(l.holders))
	l.mu.Unlock()
	sizes, actors, tenants, held := make(map[*holder]int, len(all)), map[fair.Owner]int{}, map[string]int{}, 0
	for _, h := range all {
		size := h.size()
		sizes[h], held = size, held+size
		actors[h.owner] += size
		tenants[h.owner.Tenant] += size
	}
	room := l.room(held)
	all = slices.DeleteFunc(all, func(h *holder) bool { return sizes[h] == 0 || tenants[h.owner.Tenant] <= room })
	slices.SortFunc(all, func(a, b *holder) int {
		return cmp.Or(cmp.Compare(actors[b.owner], actors[a.owner]), cmp.Compare(sizes[b], sizes[a]))
	})
	warned := map[fair.Owner]bool{}
	for _, h := range all {
		if tenants[h.owner.Tenant] <= room/4*3 {
			continue
		}
		if !warned[h.owner] {
			slog.Warn("reset connections whose unread bytes take too much memory", "actor", h.owner.Name, "bytes", actors[h.owner], "room", room)
		}
		warned[h.owner] = true
		tenants[h.owner.Tenant] -= sizes[h]
		h.shed()
	}
	most := 0
	for _, size := range tenants {
		most = max(most, size)
	}
	return min(max(room-most, room/4)/4, longestStep) // A buffer may be twice as large as its bytes.
}

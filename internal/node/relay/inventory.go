package relay

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
)

// A holder that is killed together with its worker takes the sockets along. The inventory tells the next worker whose those were.

// inventoryFile lies beside the holder's socket. A holder that ends with nothing to hold removes it.
const inventoryFile = "held.json"

// A stake says that an instance has connections at the holder. Remote is their far end if they are outbound, and otherwise zero.
type stake struct {
	Actor  string
	Epoch  uint64
	Remote netip.AddrPort `json:",omitzero"`
}

// An inventory has the stakes of the held sockets. holder.mu guards it.
type inventory struct {
	byKey  map[string]stake
	counts map[stake]int
	// stale says that the file differs. grown is signalled when it lacks a stake, which cannot wait.
	stale bool
	grown chan struct{}
	// refused says that the last write of the file has failed, and is to be repeated.
	refused bool
}

func newInventory() inventory {
	return inventory{byKey: map[string]stake{}, counts: map[stake]int{}, grown: make(chan struct{}, 1)}
}

// add counts a held socket, if it is one of an instance's connections.
func (v *inventory) add(h held) {
	r, err := decode(h.message[keySize:])
	if _, known := v.byKey[h.key()]; known || err != nil || r.Role != inbound && r.Role != outbound {
		return
	}
	s := stake{Actor: r.Actor, Epoch: r.Epoch}
	if r.Role == outbound {
		s.Remote = r.Remote
	}
	v.byKey[h.key()] = s
	v.counts[s]++
	if v.counts[s] == 1 {
		v.stale = true
		chans.Signal(v.grown)
	}
}

func (v *inventory) remove(key string) {
	s, known := v.byKey[key]
	if !known {
		return
	}
	delete(v.byKey, key)
	v.counts[s]--
	if v.counts[s] == 0 {
		delete(v.counts, s)
		v.stale = true
	}
}

// saveInventory holds no lock while it writes, so that no connection waits for the disk.
func (h *holder) saveInventory() {
	h.mu.Lock()
	stale, refused := h.inventory.stale, h.inventory.refused
	h.inventory.stale = false
	stakes := slices.Collect(maps.Keys(h.inventory.counts))
	h.mu.Unlock()
	if !stale && !refused {
		return
	}
	err := statefile.SaveUntilReboot(filepath.Join(h.dir.Name(), inventoryFile), stakes)
	if err != nil && !refused {
		slog.Warn("a loss of held connections would go unnoticed", "error", err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.inventory.refused = err != nil
}

// keepInventory returns when ctx ends.
func (h *holder) keepInventory(ctx context.Context) {
	const rest = 20 * time.Millisecond
	for timers.Sleep(ctx, rest) == nil {
		select {
		case <-h.inventory.grown:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
		h.saveInventory()
	}
}

// Bereft reports whether connections of an instance that the last worker has left were lost with their holder,
// and returns the far ends of the outbound ones. It knows that until Recovered.
func (n *Node) Bereft(id string, epoch uint64) (remotes []netip.AddrPort, bereft bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, s := range n.bereft {
		if s.Actor == id && s.Epoch == epoch {
			bereft = true
			if s.Remote.IsValid() {
				remotes = append(remotes, s.Remote)
			}
		}
	}
	return remotes, bereft
}

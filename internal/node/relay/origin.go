package relay

import (
	"crypto/rand"
	"log/slog"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/fence"
)

// This file remembers what failovers have taken back, so that a durable stream which began in that time can be opened again.

// An origin says when the cut was taken from which an instance has been restored.
type origin struct {
	Actor string
	At    tunnel.Instant
	// Undone has what the last restores took back. A gateway may call only after several.
	Undone []undone `cbor:",omitempty"`
	// Last says that its instance ran no further, so that a restore takes nothing back.
	Last bool `cbor:",omitempty"`
}

// An undone stretch of an actor's life lies between a cut and the epoch that was restored from it.
type undone struct {
	Cut   tunnel.Instant
	Epoch uint64
}

const maxUndone = 8

func (s *Set) now() tunnel.Instant { return tunnel.Instant{Epoch: s.epoch, Time: uint64(fence.Now())} }

// Note implements sockets.Relay.
func (s *Set) Note() []byte {
	if s.hold != HoldAll { // Nothing else is ever opened again.
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	note, _ := cbor.Marshal(origin{s.id, s.now(), s.past.undone, s.carry != nil}) // It has only plain fields.
	return note
}

// A past is an instance's undone stretches. The holder keeps it for the next worker, with a descriptor that has no other use.
// The zero value is empty.
type past struct {
	undone []undone
	key    string
	fd     int
}

// inherit takes the Note of the cut that has been restored.
func (s *Set) inherit(note []byte) {
	var o origin
	if cbor.Unmarshal(note, &o) != nil || o.Actor != s.id { // Without one nothing is opened again.
		return
	}
	o.Last = o.Last && o.At.Epoch+1 == s.epoch // Otherwise its successor has been lost.
	s.remember(o)
}

// Replay says that the instance begins where all those after an epoch have begun, none of which has committed. Call it before Start.
func (s *Set) Replay(after uint64) {
	if s.hold == HoldAll && s.past.undone == nil && s.epoch > after+1 {
		s.remember(origin{At: tunnel.Instant{Epoch: after, Time: math.MaxUint64}})
	}
}

func (s *Set) remember(o origin) {
	if s.past.undone = o.Undone; !o.Last {
		s.past.undone = slices.Concat(o.Undone[max(0, len(o.Undone)+1-maxUndone):], []undone{{o.At, s.epoch}})
	} else if o.Undone == nil {
		return
	}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		slog.Error("a restart of this worker would reset the connections that a failover has taken back", "actor", s.id, "error", err)
		return
	}
	s.past.key, s.past.fd = rand.Text(), fd
	s.node.holder.hold(s.past.key, record{Actor: s.id, Epoch: s.epoch, Undone: s.past.undone}.encode(), fd)
}

// release has the holder forget it. It may be repeated.
func (p *past) release(h *holder) {
	if p.key != "" {
		h.drop(p.key)
		unix.Close(p.fd)
		p.key = ""
	}
}

package relay

import (
	"net/netip"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// receiptStep is how often a receipt tells of progress.
const receiptStep = 3 * time.Second

// A receipt tells an actor's later instances what has become of the sockets that it had closed here.
type receipt struct {
	// key is empty if nothing is left to tell.
	key string
	// sent says that their bytes have been seen to leave.
	sent bool
	// unsent is the count that was last stored, and storedAt when.
	unsent   uint64
	storedAt time.Time
}

// update takes what each socket has yet to send.
func (r *receipt) update(n *Node, closing map[[2]netip.AddrPort]uint32) {
	var unsent uint64
	for _, bytes := range closing {
		if bytes > sockets.Goodbye {
			unsent += uint64(bytes)
		}
	}
	r.sent = unsent == 0
	due := r.key != "" && (r.sent || unsent != r.unsent && time.Since(r.storedAt) > receiptStep)
	if !due || n.config.PutReceipt(n.ctx, r.key, heads.Receipt{Unsent: unsent, Sent: r.sent}) != nil {
		return
	}
	if r.unsent, r.storedAt = unsent, time.Now(); r.sent {
		r.key = ""
	}
}

// abandon tells in the background how far they had come, as the link must not wait for the store.
func (r *receipt) abandon(n *Node) {
	key, last := r.key, heads.Receipt{Sent: r.sent, Lost: !r.sent}
	if r.key = ""; key != "" {
		go retry.Do(n.ctx, flushStep, receiptStep, func() error { return n.config.PutReceipt(n.ctx, key, last) }) //nolint:errcheck // Without one they count as lost.
	}
}

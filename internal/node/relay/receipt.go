package relay

import (
	"net/netip"
	"os"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/network"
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
	// timedOut is as in the namespace's record.
	timedOut uint64
	// unsent is the count that was last stored, and storedAt when.
	unsent   uint64
	storedAt time.Time
}

// unsentOf adds up what closed sockets have yet to send.
func unsentOf(closing map[[2]netip.AddrPort]network.Closed) (unsent uint64) {
	for _, c := range closing {
		if sockets.MissedOfClosed(c.Queued, c.Received) {
			unsent += uint64(c.Queued)
		}
	}
	return unsent
}

// noneTimedOut reports whether no socket has vanished for want of an answer, as it would behind a closed fence.
func (r *receipt) noneTimedOut(netns *os.File) bool {
	count, err := network.TimedOut(netns)
	return err == nil && count == r.timedOut
}

func (r *receipt) update(n *Node, unsent uint64) {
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

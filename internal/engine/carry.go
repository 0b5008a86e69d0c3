package engine

import (
	"context"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/host/stage"
)

// Carry has the cuts that follow keep the connections to the outside, until it is called with nil.
// No cut may be under way.
func (t *Tree) Carry(c *sockets.Carry) { t.files.Network().Carry = c }

// Relay has all cuts note where the relayed connections stand. No cut may be under way.
func (t *Tree) Relay(r sockets.Relay) { t.files.Network().Relay = r }

// Strand has this and all later instances know of bytes that are [sockets.Stranded].
func (t *Tree) Strand(remotes ...netip.AddrPort) {
	t.files.Network().Stranded.Add(remotes...)
	t.rest.Store(nil)
}

// Stranded returns the far ends of those.
func (t *Tree) Stranded() []netip.AddrPort { return t.files.Network().Stranded.List() }

// Behind returns the bytes that earlier instances have left [sockets.Behind].
func (t *Tree) Behind() []sockets.Behind { return t.files.Network().Stranded.Behind() }

// SetBehind replaces them, for this and all later instances.
func (t *Tree) SetBehind(all []sockets.Behind) { t.files.Network().Stranded.SetBehind(all) }

// foundUnsent reports whether a cut has found more such bytes than the tree knows of.
func (t *Tree) foundUnsent(cut *sockets.State) bool {
	return !slices.Equal(cut.Stranded, t.Stranded()) || len(cut.Owed) > 0 || len(cut.Behind) > len(t.Behind())
}

// Continue tells the Restore that follows that the actor's own life goes on. So it answers for what its cut has stranded,
// and the relay's note arrives even if no connection does.
func (t *Tree) Continue() { t.continued = true }

// spillOutput stages the connections' bytes that the state has no room for, and returns the spaces which that takes.
func (k *capture) spillOutput(to *stage.Stage) (spaces []string, _ error) {
	err := k.Descriptors.Sockets.Spill(func(off uint64, p []byte) error {
		if spaces = []string{sockets.OutputSpace}; off == 0 {
			to.Reset(sockets.OutputSpace)
		}
		return to.Write(sockets.OutputSpace, off, p)
	})
	return spaces, err
}

// receiveConnections readies a state's for its restore.
func (t *Tree) receiveConnections(ctx context.Context, saved *sockets.State, src page.Source) error {
	network := t.files.Network()
	if t.continued && saved != nil {
		t.SetBehind(saved.Behind)
		if t.Strand(saved.StrandedBy(network.Arrive)...); network.Arrive == nil && saved.RelayNote != nil {
			network.Arrivals = make(chan []sockets.End, 1)
			network.Arrivals <- []sockets.End{{FD: -1, Note: saved.RelayNote}}
		}
	}
	if a := network.Arrive; a == nil || !a.Failover {
		return nil
	}
	return saved.Unspill(ctx, src)
}

// Receive has the restore that follows bring back the connections that its cut has saved: see [sockets.Arrival].
// Of the restores of one cut that are for no failover, at most one may ever run. Unless Arrived takes the connections, they end with ctx.
func (t *Tree) Receive(ctx context.Context, failover bool) {
	arrivals := make(chan []sockets.End, 1)
	t.files.Network().Arrivals = arrivals
	t.files.Network().Arrive = &sockets.Arrival{Failover: failover, Take: func(ends []sockets.End) {
		arrivals <- ends
		context.AfterFunc(ctx, func() {
			for _, e := range t.Arrived() {
				unix.Close(e.FD)
			}
		})
	}}
}

// Arrived returns, once, the worker's ends of the connections that a restore has brought. The caller must close them.
func (t *Tree) Arrived() []sockets.End {
	select {
	case ends := <-t.files.Network().Arrivals:
		return ends
	default:
		return nil
	}
}

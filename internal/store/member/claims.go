package member

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file keeps a cluster to one store. Founders that have all lost their disks look like new ones,
// and only those who still call at their addresses know better.

// claimLife is how long a call still counts.
const claimLife = 5 * time.Second

var errSecondStore = fmt.Errorf("%w: this node is of a second store, founded while the first was away: "+
	"start it on its earlier disk or on an empty directory, or else stop the first store's nodes", catalog.ErrUnavailable)

// claims are the signs that a node's address belongs to a store which the node is not in.
type claims struct {
	// invitation is the roster of a store that has a member of this node's name.
	invitation atomic.Pointer[dated]
	// called is when a store's member or client last called, and elder when a store older than the node's own did.
	called, elder moment
}

type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) note() { m.at.Store(new(time.Now())) }

func (m *moment) recent() bool {
	at := m.at.Load()
	return at != nil && time.Since(*at) < claimLife
}

// claimAddress tells whatever node is at a silent member's address that the store exists. If that node is of the store,
// its roster is heard: after a long absence, none of the members that this node knows may be left.
func (v *View) claimAddress(ctx context.Context, r *roster.Roster, member roster.NodeID) {
	m, ok := r.ByID(member)
	if !ok || ctx.Err() != nil {
		return
	}
	var h hello
	if v.local.Client.Call(ctx, m.Addr, HelloPath, greeting{r, time.Since(v.founded)}, &h) == nil && h.Roster != nil && h.Roster.Store == r.Store && h.Roster.Version > r.Version {
		v.hear(h.Roster)
	}
}

// hearClaim takes note of another node's roster. A second store is never given up
// for the first without an operator: it may have been founded on purpose.
func (v *View) hearClaim(theirs *dated) {
	_, listed := theirs.roster.ByName(v.local.Self.Name)
	switch mine := v.ownStore(); {
	case !listed:
	case mine == nil:
		v.claims.invitation.Store(theirs)
	case theirs.precedes(mine):
		v.claims.invitation.Store(theirs)
		known := v.claims.elder.recent()
		if v.claims.elder.note(); !known {
			v.local.Log.Error("refusing all clients", "err", errSecondStore)
		}
	}
}

// NotingPeers notes the calls of members to a node that belongs to no store.
func (v *View) NotingPeers(calls http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if v.roster.Load() == nil {
			if role, _ := pki.Peer(r.TLS); role == pki.Store && peer.FromMember(r) {
				v.claims.called.note()
			}
		}
		calls.ServeHTTP(w, r)
	})
}

// WithIdentity names the store in each answer, and refuses a request that is meant for another.
// Only one that is signed keeps founders from founding.
func (v *View) WithIdentity(signed func(*http.Request) bool, s3 http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		mine, meant := "", req.Header.Get(blob.StoreHeader)
		if r := v.roster.Load(); r != nil {
			mine = strconv.FormatUint(r.Store, 16)
			w.Header().Set(blob.StoreHeader, mine)
		} else if meant != "" && signed(req) {
			v.claims.called.note()
		}
		if meant != "" && meant != mine {
			peer.Refuse(w, "<Error><Code>ServiceUnavailable</Code><Message>this node is not in the store that was asked for</Message></Error>",
				http.StatusServiceUnavailable)
			return
		}
		s3.ServeHTTP(w, req)
	})
}

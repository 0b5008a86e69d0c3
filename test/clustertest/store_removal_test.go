package clustertest

import (
	"context"
	"crypto/tls"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/store"
	"github.com/stet-run/stet/internal/store/peer"
)

// fakeStores stands for the store nodes s1 and s2 before a controller. A test says how the removal of s2 goes.
type fakeStores struct {
	mu      sync.Mutex
	members map[string]string
	leaving bool
	// issued is when the bundle of s2 was.
	issued int64
	// lowest is the version of the older.
	lowest uint32
}

func (c *cluster) addStores() *fakeStores {
	s := &fakeStores{members: map[string]string{"s1": c.address(31, 7304), "s2": c.address(32, 7304)}}
	c.kill("c1")
	c.storePeers = maps.Clone(s.members)
	for name, address := range c.storePeers {
		mux := http.NewServeMux()
		mux.Handle("/admin/status", peer.Handle(func(context.Context, struct{}) (status store.Status, _ error) {
			s.with(func() {
				status = store.Status{Name: name, State: store.Ready, Issued: s.issued, Lowest: s.lowest, Members: maps.Clone(s.members)}
				if s.members[name] == "" { // Another machine answers there, so the node counts as down.
					status.Name = ""
				} else if name == "s2" && s.leaving {
					status.State = store.Leaving
				}
			})
			return status, nil
		}))
		mux.Handle("/admin/remove", peer.Handle(func(context.Context, string) (struct{}, error) {
			s.with(func() { s.leaving = true })
			return struct{}{}, nil
		}))
		l := must(tls.Listen("tcp", address, c.issue(pki.Store, name).ServerTLS(pki.Controller)))(c.t)
		server := &http.Server{Handler: mux}
		go func() { _ = server.Serve(l) }()
		c.t.Cleanup(func() { server.Close() })
	}
	c.start("c1")
	c.eventually("s2 is listed", func() bool { states, _ := c.states(); return states["s2"] == "ready" })
	return s
}

func (s *fakeStores) with(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *fakeStores) isLeaving() (leaving bool) {
	s.with(func() { leaving = s.leaving })
	return leaving
}

func (c *cluster) isRevoked(holder string) bool {
	data, _, _ := c.store.Get(c.ctx, pki.RevokedOthersKey)
	return strings.Contains(string(data), holder)
}

// interruptRemoval returns a cluster in which s2 is leaving, and nobody waits for that.
func interruptRemoval(t *testing.T) (*cluster, *fakeStores) {
	c := newCluster(t, 1, 0)
	s := c.addStores()
	ctx, interrupt := context.WithCancel(c.ctx)
	defer interrupt()
	removal := background(func() error { return c.RemoveNode(ctx, "s2") })
	c.eventually("it is leaving", s.isLeaving)
	interrupt()
	equal(t, removal() != nil, true)
	return c, s
}

func TestAnInterruptedRemovalStillRevokesAStoreNode(t *testing.T) {
	t.Parallel()
	c, s := interruptRemoval(t)
	must(c.Nodes(c.ctx))(t)
	equal(t, c.isRevoked("store/s2"), false)
	s.with(func() { delete(s.members, "s2") })
	c.eventually("it is revoked", func() bool { return c.isRevoked("store/s2") })
}

// A node that starts empty joins as a new member, which is not leaving.
func TestAStoreNodeThatIsWipedWhileItLeavesIsRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	s := c.addStores()
	removal := background(func() error { return c.RemoveNode(c.ctx, "s2") })
	c.eventually("it is leaving", s.isLeaving)
	s.with(func() { s.leaving = false })
	c.eventually("it is leaving again", s.isLeaving)
	s.with(func() { delete(s.members, "s2") })
	check(t, removal())
	equal(t, c.isRevoked("store/s2"), true)
}

func TestANewLeaderFinishesAnInterruptedRemoval(t *testing.T) {
	t.Parallel()
	c, s := interruptRemoval(t)
	c.wipe("c1")
	c.start("c1")
	c.awaitReady()
	equal(t, c.isRevoked("store/s2"), false)
	s.with(func() { delete(s.members, "s2") })
	c.eventually("it is revoked", func() bool { return c.isRevoked("store/s2") })
}

func TestARemovedStoreNodeIsRevokedThoughASuccessorHasItsName(t *testing.T) {
	t.Parallel()
	c, s := interruptRemoval(t)
	c.kill("c1")
	s.with(func() { s.leaving, s.issued = false, time.Now().Unix()+1 })
	c.start("c1")
	c.eventually("it is revoked", func() bool { return c.isRevoked("store/s2") })
	data, _, _ := c.store.Get(c.ctx, pki.RevokedOthersKey)
	equal(t, must(pki.ParseRevocations(data))(t)["store/s2"] < s.issued, true)
}

package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A leader that keeps its place in etcd may still be cut off from the store or from a
// worker, and could then fail nothing over. It yields to a controller that is not.

const (
	// reachPath asks a controller whether it reaches a target: a worker's address, or theStore.
	reachPath    = "/reach"
	theStore     = ""
	reachTimeout = 2 * time.Second
	// reachRounds is how often the other must succeed, each time between two failures of the leader.
	reachRounds = 2
)

// workerTransport notes the workers that cannot be dialled.
func (s *server) workerTransport() *rpc.Pool {
	pool := rpc.NewPool(s.Identity, pki.Worker)
	s.undialled = make(chan string, 64)
	pool.Undialled = func(address string) {
		select {
		case s.undialled <- address:
		default: // It fails again if it matters.
		}
	}
	return pool
}

func (s *server) reaches(ctx context.Context, target string) bool {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	if target == theStore {
		_, _, err := s.store.Get(ctx, "probe/reachable")
		return err == nil || errors.Is(err, blob.ErrNotFound)
	}
	_, err := s.worker(target).Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
	return err == nil
}

func (s *server) serveReach(w http.ResponseWriter, r *http.Request) {
	if !s.reaches(r.Context(), r.FormValue("target")) {
		w.WriteHeader(http.StatusBadGateway)
	}
}

func (s *server) otherReaches(ctx context.Context, other member, target string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*reachTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+other.Address+reachPath+"?target="+url.QueryEscape(target), nil)
	if err != nil {
		return false
	}
	res, err := s.peers.Do(req)
	if err != nil {
		return false
	}
	defer res.Body.Close()
	return res.StatusCode == http.StatusOK
}

// A reachWatch ends the term if another controller reaches more.
type reachWatch struct{ *term }

// watchReach looks into the store now and then, and into each worker that could not be dialled.
func (svc reachWatch) watchReach() {
	var inquiries singleflight.Group
	ticker := time.NewTicker(reachTimeout)
	defer ticker.Stop()
	for {
		target := theStore
		select {
		case <-ticker.C:
		case target = <-svc.undialled:
		case <-svc.ctx.Done():
			return
		}
		inquiries.DoChan(target, func() (any, error) {
			if other, found := svc.betterPlaced(target); found {
				slog.Warn("yielding to a controller that reaches more", "to", other.Name, "worker", target, "error", svc.yield(other))
			}
			return nil, nil
		})
	}
}

// betterPlaced finds a controller that keeps reaching a target while this one does not.
func (svc reachWatch) betterPlaced(target string) (member, bool) {
	if svc.reaches(svc.ctx, target) {
		return member{}, false
	}
	var others []member
	svc.look(func(time.Duration) {
		for _, m := range svc.members {
			if m.Role == pki.Controller && m.Name != svc.Name && time.Since(m.heard) < present {
				others = append(others, m.member)
			}
		}
	})
	for _, other := range others {
		for round := 1; svc.otherReaches(svc.ctx, other, target); round++ {
			if timers.Sleep(svc.ctx, reachTimeout/2) != nil || svc.reaches(svc.ctx, target) {
				return member{}, false
			}
			if round == reachRounds {
				return other, svc.ctx.Err() == nil
			}
		}
	}
	return member{}, false
}

// yield ends the term. With the user's own etcd all may then stand, this one last.
func (svc reachWatch) yield(to member) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(svc.ctx), etcdTimeout)
	defer cancel()
	if svc.raft == nil {
		_, err := svc.etcd.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(leaderKey), "=", svc.revision)).Then(clientv3.OpDelete(leaderKey)).Commit()
		return err
	}
	for _, m := range svc.raft.Cluster().Members() {
		if m.Name == to.Name {
			return svc.raft.MoveLeader(ctx, uint64(svc.raft.MemberID()), uint64(m.ID))
		}
	}
	return fmt.Errorf("%s is no member of etcd", to.Name)
}

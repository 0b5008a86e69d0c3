package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
)

// leaderTTL is the seconds for which a dead leader keeps its place. Safety does not depend on it.
const leaderTTL = 3

// A leader is what this controller knows of who leads.
type leader struct {
	// address is empty if nobody is known to.
	address  string
	control  stetv1connect.ControlServiceClient
	renewals *gatherer
	// local is set if this controller does.
	local http.Handler
	// etcdFull says, if this controller leads, that the user's etcd is too full for new actors.
	etcdFull atomic.Bool
	// ctx ends when this knowledge is replaced.
	ctx    context.Context
	cancel context.CancelFunc
}

func (s *server) setLeader(address string, local http.Handler) {
	l := &leader{address: address, local: local, control: stetv1connect.NewControlServiceClient(s.peers, "https://"+address)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.renewals = &gatherer{ctx: l.ctx, leader: stetv1connect.NewRelayServiceClient(s.peers, "https://"+address)}
	if old := s.leader.Swap(l); old != nil {
		old.cancel()
	}
}

// awaitLeader returns the leader, and waits a little for one to be elected.
func (s *server) awaitLeader(ctx context.Context) (*leader, error) {
	if !s.ready.Load() {
		return nil, s.errStarting()
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for {
		l := s.leader.Load()
		if l.address != "" {
			return l, nil
		}
		select {
		case <-l.ctx.Done():
		case <-ctx.Done():
			return nil, rpc.Errorf(connect.CodeUnavailable, "the controllers have no leader: check that most of them are up and reach one another")
		}
	}
}

// campaign leads or follows, one term after another.
func (s *server) campaign(ctx context.Context) error {
	pace := retry.NewPace(5*time.Millisecond, 200*time.Millisecond)
	for {
		err := s.oneTerm(ctx)
		s.setLeader("", nil)
		if ctx.Err() != nil {
			return nil
		}
		if err == nil {
			pace.Reset()
			continue
		}
		slog.Warn("looking for a leader", "cause", err)
		_ = pace.Wait(ctx) // The next term ends at once.
	}
}

func (s *server) oneTerm(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	// With its own etcd, the controller that leads Raft leads all. That takes one
	// election after a death, where waiting for the key to lapse would add seconds.
	mayStand, mayDepose := true, false
	if s.raft != nil {
		changed := s.raft.LeaderChangedNotify()
		mayStand = s.raft.Leader() == s.raft.MemberID()
		mayDepose = mayStand
		go func() {
			if await(ctx, changed) == nil {
				end(errors.New("etcd has a new leader"))
			}
		}()
		go func() { end(s.awaitHeadless(ctx)) }()
	}
	call, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	res, err := s.etcd.Get(call, leaderKey)
	switch {
	case err != nil:
		return err
	case len(res.Kvs) == 0 && mayStand:
		return s.stand(ctx)
	case len(res.Kvs) == 0:
	case mayDepose || string(res.Kvs[0].Value) == s.Advertise:
		_, err := s.etcd.Revoke(call, clientv3.LeaseID(res.Kvs[0].Lease))
		return err
	default:
		s.setLeader(string(res.Kvs[0].Value), nil)
	}
	return s.awaitChange(ctx, res.Header.Revision)
}

// awaitHeadless returns once the embedded etcd has had no leader for as long as a dead one keeps its place.
// It tells only of a new leader, and its watches go on without any.
func (s *server) awaitHeadless(ctx context.Context) error {
	for led := time.Now(); time.Since(led) < leaderTTL*time.Second; {
		if err := timers.Sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
		if s.raft.Leader() != 0 {
			led = time.Now()
		}
	}
	return errors.New("etcd has no leader")
}

// awaitChange returns when the leader's key changes after revision.
func (s *server) awaitChange(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	res := <-s.etcd.Watch(clientv3.WithRequireLeader(ctx), leaderKey, clientv3.WithRev(revision+1))
	return res.Err()
}

// stand tries to become the leader, and if it does, leads until it no longer can.
func (s *server) stand(ctx context.Context) error {
	call, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	grant, err := s.etcd.Grant(call, leaderTTL)
	if err != nil {
		return err
	}
	defer func() {
		s.setLeader("", nil)
		ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
		defer cancel()
		_, _ = s.etcd.Revoke(ctx, grant.ID) // Otherwise it lapses.
	}()
	won, err := s.etcd.Txn(call).If(clientv3.Compare(clientv3.CreateRevision(leaderKey), "=", 0)).
		Then(clientv3.OpPut(leaderKey, s.Advertise, clientv3.WithLease(grant.ID))).Commit()
	if err != nil || !won.Succeeded {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	alive, err := s.etcd.KeepAlive(ctx, grant.ID)
	if err != nil {
		return err
	}
	go func() {
		for range alive {
		}
		end(errors.New("the leader's place has lapsed"))
	}()
	go func() { end(cmp.Or(s.awaitChange(ctx, won.Header.Revision), errors.New("another controller leads"))) }()
	return s.lead(ctx, won.Header.Revision)
}

// announce keeps telling the leader that this controller is ready.
func (s *server) announce(ctx context.Context) error {
	for ctx.Err() == nil {
		l := s.leader.Load()
		call, cancel := context.WithTimeout(ctx, time.Second)
		if l.address != "" {
			res, err := l.control.Announce(call, connect.NewRequest(&v1.AnnounceRequest{
				Address: s.Advertise, IndexSerial: s.vouched.Load(), Version: uint32(version.Current), ClockMs: time.Now().UnixMilli(),
			}))
			if err == nil && res.Msg.IndexSerial != 0 { // Otherwise silence is the report.
				s.vouched.Store(res.Msg.IndexSerial)
			}
		}
		select {
		case <-call.Done():
		case <-l.ctx.Done():
		}
		cancel()
	}
	return nil
}

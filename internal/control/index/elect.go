package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
)

// leaderTTL is the seconds for which a dead leader keeps its place. Safety does not depend on it.
const leaderTTL = 3

// A Candidate is a controller, as its elections see it.
type Candidate interface {
	// Follow takes the address and the [Writer.Term] of another controller that leads, or "" if none is known to.
	Follow(address, term string)
	// Lead runs a term, which is over when ctx ends, and returns why it ended.
	Lead(ctx context.Context, w *Writer) error
}

func (db *DB) follow(c Candidate, address, term string) {
	db.following.Store(address != "")
	db.full.Store(false) // It is measured only while no other leads.
	c.Follow(address, term)
}

// Campaign has c lead or follow, one term after another, until ctx ends or a term fails with [version.ErrTooOld].
func (db *DB) Campaign(ctx context.Context, c Candidate) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() { db.keepCalendar(ctx) })
	watching.Go(func() { db.saveCalendar(ctx) })
	pace := retry.NewPace(5*time.Millisecond, 200*time.Millisecond)
	for {
		err := db.oneTerm(ctx, c)
		db.follow(c, "", "")
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, version.ErrTooOld) {
			return err
		}
		if err == nil {
			pace.Reset()
			continue
		}
		slog.Warn("looking for a leader", "cause", err)
		_ = pace.Wait(ctx) // The next term ends at once.
	}
}

func (db *DB) oneTerm(ctx context.Context, c Candidate) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	// With its own etcd, the controller that leads Raft leads all. That takes one
	// election after a death, where waiting for the key to lapse would add seconds.
	mayStand, mayDepose := true, false
	if db.raft != nil {
		changed := db.raft.LeaderChangedNotify()
		mayStand = db.raft.Leader() == db.raft.MemberID()
		mayDepose = mayStand
		go func() {
			if chans.Await(ctx, changed) == nil {
				end(errors.New("etcd has a new leader"))
			}
		}()
		go func() { end(db.awaitHeadless(ctx)) }()
	}
	call, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	res, err := db.etcd.Get(call, leaderKey)
	switch {
	case err != nil:
		return err
	case len(res.Kvs) == 0 && mayStand:
		return db.stand(ctx, c)
	case len(res.Kvs) == 0:
	case mayDepose || string(res.Kvs[0].Value) == db.config.Advertise:
		_, err := db.etcd.Revoke(call, clientv3.LeaseID(res.Kvs[0].Lease))
		return err
	default:
		if err := db.deposeIfOld(call, string(res.Kvs[0].Value), res.Header.Revision); err != nil {
			return err
		}
		db.follow(c, string(res.Kvs[0].Value), fmt.Sprint(res.Kvs[0].Lease))
	}
	return db.awaitChange(ctx, res.Header.Revision)
}

// awaitHeadless returns once the embedded etcd has had no leader for as long as a dead one keeps its place.
// It tells only of a new leader, and its watches go on without any.
func (db *DB) awaitHeadless(ctx context.Context) error {
	for led := time.Now(); time.Since(led) < leaderTTL*time.Second; {
		if err := timers.Sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
		if db.raft.Leader() != 0 {
			led = time.Now()
		}
	}
	return errors.New("etcd has no leader")
}

// awaitChange returns when the leader's key changes after revision.
func (db *DB) awaitChange(ctx context.Context, revision int64) error {
	return db.onLedMember(func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		res := <-db.etcd.Watch(clientv3.WithRequireLeader(ctx), leaderKey, clientv3.WithRev(revision+1))
		return res.Err()
	})
}

// stand tries to become the leader, and if it does, leads until it no longer can.
func (db *DB) stand(ctx context.Context, c Candidate) error {
	call, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	grant, err := db.etcd.Grant(call, leaderTTL)
	if err != nil {
		return err
	}
	defer func() {
		db.follow(c, "", "")
		ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
		defer cancel()
		_, _ = db.etcd.Revoke(ctx, grant.ID) // Otherwise it lapses.
	}()
	leased := clientv3.WithLease(grant.ID)
	won, err := db.etcd.Txn(call).If(clientv3.Compare(clientv3.CreateRevision(leaderKey), "=", 0)).
		Then(clientv3.OpPut(leaderKey, db.config.Advertise, leased), clientv3.OpPut(leaderVersionKey, fmt.Sprint(version.Current), leased)).Commit()
	if err != nil || !won.Succeeded {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	alive, err := db.etcd.KeepAlive(ctx, grant.ID)
	if err != nil {
		return err
	}
	go func() {
		for range alive {
		}
		end(errors.New("the leader's place has lapsed"))
	}()
	go func() { end(cmp.Or(db.awaitChange(ctx, won.Header.Revision), errDeposed)) }()
	return c.Lead(ctx, &Writer{db: db, revision: won.Header.Revision, lease: int64(grant.ID)})
}

package index

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

var errDeposed = errors.New("another controller leads")

// A Writer is the access to etcd of one term's leader. Goroutines may share it.
type Writer struct {
	db *DB
	// revision is that at which the leader's key was made, under lease.
	revision, lease int64
	// wrapped is the index's key, and storedBy the ID of the cluster's key under which etcd has it. Cipher is set once it has.
	wrapped  keyring.Wrapped
	storedBy string
	cipher   atomic.Pointer[keyring.Cipher]
	// version is the cluster's, as the index has it.
	version version.Cluster
	// incomplete says that this term has left an actor's record out.
	incomplete atomic.Bool
}

// Term names the term. Unlike a revision, that does not come again in an etcd that has gone back.
func (w *Writer) Term() string { return fmt.Sprint(w.lease) }

// whileLeading begins a transaction that does nothing once the leader's key is another.
func (w *Writer) whileLeading(ctx context.Context) clientv3.Txn {
	return w.db.etcd.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(leaderKey), "=", w.revision))
}

// Load reads the index. It fails with [keyring.ErrNoKey] if the controller cannot decrypt that.
func (w *Writer) Load(ctx context.Context) (*Contents, error) {
	if err := w.loadVersion(ctx); err != nil {
		return nil, fmt.Errorf("load index: %w", err)
	}
	if err := w.loadKey(ctx); err != nil {
		return nil, fmt.Errorf("load index: %w", err)
	}
	w.db.calendar.recalled.Do(func() { w.db.recallCalendar(ctx) })
	// No lease is granted meanwhile, and decoding the actors is most of the work. IDs begin with a random hex digit.
	const splits = "2468ace"
	var group errgroup.Group
	parts := make([]Contents, len(splits)+1)
	for i := range parts {
		from, to := indexPrefix, clientv3.GetPrefixRangeEnd(indexPrefix)
		if i > 0 {
			from = actorKeys + splits[i-1:i]
		}
		if i < len(splits) {
			to = actorKeys + splits[i:i+1]
		}
		add := func(kv *mvccpb.KeyValue) error {
			part := &parts[i]
			err := part.add(w.cipher.Load(), string(kv.Key), kv.Value)
			if len(part.WrittenBy) < len(part.loaded) {
				part.WrittenBy = append(part.WrittenBy, w.db.calendar.writtenBy(kv.ModRevision))
			}
			return err
		}
		group.Go(func() error { return w.scanRange(ctx, from, to, add) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("load index: %w", err)
	}
	// The actors' keys come before all others.
	x := &parts[len(splits)]
	for _, part := range parts[:len(splits)] {
		x.loaded, x.WrittenBy = append(x.loaded, part.loaded...), append(x.WrittenBy, part.WrittenBy...)
	}
	x.Actors = make([]placement.Record, len(x.loaded))
	for i, r := range x.loaded {
		x.Actors[i] = *r
	}
	if x.Version, x.WatchedFrom = version.Version(w.version.Heard()), w.db.started; x.blank() {
		x.WatchedFrom = time.Now()
	}
	return x, nil
}

// LoadRequests reads what earlier leaders have stored of the calls with a request id.
func (w *Writer) LoadRequests(ctx context.Context) (entries []ledger.Entry, err error) {
	err = w.scanRange(ctx, requestKeys, clientv3.GetPrefixRangeEnd(requestKeys), func(kv *mvccpb.KeyValue) error {
		e, err := decodeRequest(w.cipher.Load(), kv.Value)
		entries = append(entries, e)
		return err
	})
	return entries, err
}

func (w *Writer) scanRange(ctx context.Context, from, to string, each func(*mvccpb.KeyValue) error) error {
	for {
		call, cancel := context.WithTimeout(ctx, etcdTimeout)
		page, err := w.db.etcd.Get(call, from, clientv3.WithRange(to), clientv3.WithLimit(5000))
		cancel()
		if err != nil {
			return err
		}
		for _, kv := range page.Kvs {
			if err := each(kv); err != nil {
				return fmt.Errorf("%s: %w", kv.Key, err)
			}
			from = string(kv.Key) + "\x00"
		}
		if !page.More {
			return nil
		}
	}
}

// Empty deletes the index and the request ids.
func (w *Writer) Empty(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	res, err := w.whileLeading(ctx).Then(clientv3.OpDelete(indexPrefix, clientv3.WithPrefix()), clientv3.OpDelete(requestKeys, clientv3.WithPrefix())).Commit()
	if err != nil {
		return fmt.Errorf("empty the index: %w", err)
	} else if !res.Succeeded {
		return errDeposed
	}
	return nil
}

// Yield ends the term in favour of the named controller. With the user's own etcd all may then stand, this one last.
func (w *Writer) Yield(ctx context.Context, to string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), etcdTimeout)
	defer cancel()
	raft := w.db.raft
	if raft == nil {
		_, err := w.whileLeading(ctx).Then(clientv3.OpDelete(leaderKey)).Commit()
		return err
	}
	for _, m := range raft.Cluster().Members() {
		if m.Name == to {
			return raft.MoveLeader(ctx, uint64(raft.MemberID()), uint64(m.ID))
		}
	}
	return fmt.Errorf("%s is no member of etcd", to)
}

// Voters names the controllers that have a vote in the embedded etcd.
func (w *Writer) Voters() (names []string) {
	if w.db.raft == nil {
		return nil
	}
	for _, m := range w.db.raft.Cluster().Members() {
		if m.Name != "" {
			names = append(names, m.Name)
		}
	}
	return names
}

// RemoveVoter takes that vote from a controller, if it has one.
func (w *Writer) RemoveVoter(ctx context.Context, name string) error {
	if w.db.raft == nil {
		return nil
	}
	for _, m := range w.db.raft.Cluster().Members() {
		if m.Name != name {
			continue
		}
		if _, err := w.db.etcd.MemberRemove(ctx, uint64(m.ID)); err != nil {
			return err
		}
	}
	return nil
}

package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// defaultCapacity is the quota-backend-bytes of an etcd that does not tell its own.
	defaultCapacity = 2 << 30
	// The shares of that capacity: of data in use at which to compact, and at which to refuse new actors; and of the file at which to defragment.
	compactAt, refuseAt, defragmentAt = 0.5, 0.7, 0.9
)

// CheckRoom refuses a new actor while the user's etcd is nearly full.
func (w *Writer) CheckRoom() error {
	if !w.db.full.Load() {
		return nil
	}
	return rpc.Errorf(connect.CodeResourceExhausted, "etcd is nearly full, and its remaining room is for failovers: remove actors, or raise its quota-backend-bytes")
}

// maintainEtcd keeps etcd writable. Once a member's file reaches its quota, an alarm stops all writes,
// and with them elections and failovers, until somebody clears it.
func (db *DB) maintainEtcd(ctx context.Context) {
	for timers.Sleep(ctx, time.Second) == nil {
		if db.following.Load() {
			continue
		}
		call, cancel := context.WithTimeout(ctx, 5*time.Minute)
		var err error
		if db.raft == nil {
			err = db.freeSpace(call)
		} else if len(db.raft.Alarms()) > 0 { // The embedded one has no quota, but earlier releases gave it one.
			err = db.clearSpaceAlarms(call)
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot free space in etcd", "error", err)
			_ = timers.Sleep(ctx, etcdTimeout)
		}
	}
}

// freeSpace does what is due on the user's etcd, which may have other users and so is otherwise left alone.
func (db *DB) freeSpace(ctx context.Context) error {
	var alarmed, full, stuck bool
	for _, endpoint := range db.config.Etcd.Endpoints {
		m, err := db.etcdStatus(ctx, endpoint)
		if err != nil {
			continue // The others may do without it.
		}
		if m.share(m.DbSizeInUse) > compactAt {
			_, err = db.etcd.Compact(ctx, m.Header.Revision, clientv3.WithCompactPhysical())
			if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
				return fmt.Errorf("compact: %w", err)
			}
			m, err = db.etcdStatus(ctx, endpoint)
		}
		// Defragmenting stops a member for a while, so it must be worth it.
		if err == nil && m.share(m.DbSize) > defragmentAt && m.share(m.DbSize-m.DbSizeInUse) > 1-defragmentAt {
			if _, err = db.etcd.Defragment(ctx, endpoint); err == nil {
				m, err = db.etcdStatus(ctx, endpoint)
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", endpoint, err)
		}
		alarmed, full, stuck = alarmed || len(m.Errors) > 0, full || m.share(m.DbSizeInUse) > refuseAt, stuck || m.share(m.DbSize) >= 1
	}
	if !alarmed { // Under an alarm every controller frees space, and this one may have counted history that another is compacting.
		db.full.Store(full)
	}
	switch {
	case alarmed && stuck:
		return errors.New("its live data fills its quota: raise quota-backend-bytes")
	case alarmed:
		return db.clearSpaceAlarms(ctx)
	}
	return nil
}

type etcdStatus struct{ *clientv3.StatusResponse }

func (m etcdStatus) share(bytes int64) float64 {
	return float64(bytes) / float64(cmp.Or(m.DbSizeQuota, defaultCapacity)) // Without a quota it is negative.
}

func (db *DB) etcdStatus(ctx context.Context, endpoint string) (etcdStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	res, err := db.etcd.Status(ctx, endpoint)
	return etcdStatus{res}, err
}

func (db *DB) clearSpaceAlarms(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	res, err := db.etcd.AlarmList(ctx)
	if err != nil {
		return err
	}
	for _, alarm := range res.Alarms {
		if alarm.Alarm != etcdserverpb.AlarmType_NOSPACE {
			continue
		}
		if _, err := db.etcd.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm)); err != nil {
			return err
		}
		slog.Warn("cleared etcd's alarm for lack of space", "member", alarm.MemberID)
	}
	return nil
}

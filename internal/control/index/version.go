package index

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/base/version"
)

// The index holds the cluster's version, and no older controller can load it.

const (
	// versionKey lies among the members, where releases that know no such key fail to decode it, and log its name.
	versionKey = memberKeys + "/upgrade this controller"
	// leaderVersionKey has the version of the leader's build, and lives as long as leaderKey. Versions 4 and 5 write none.
	leaderVersionKey = leaderKey + "-version"
)

// PutVersion sets the Version of [Contents]. The writes after it have that version's format.
func PutVersion(v version.Version) Write { return Write{key: versionKey, value: v} }

// readVersion returns the version under a key, or 0.
func (db *DB) readVersion(ctx context.Context, key string, options ...clientv3.OpOption) (v version.Version, err error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	res, err := db.etcd.Get(ctx, key, options...)
	if err == nil && len(res.Kvs) > 0 {
		err = json.Unmarshal(res.Kvs[0].Value, &v)
	}
	return v, err
}

func (w *Writer) loadVersion(ctx context.Context) error {
	v, err := w.db.readVersion(ctx, versionKey)
	if v > version.Current {
		return fmt.Errorf("the cluster has version %d, and this build %d: upgrade this controller", v, version.Current)
	}
	w.version.Raise(v)
	return err
}

// deposeIfOld takes the embedded etcd's lead from the leader as of a revision, if that cannot load the index.
// It would otherwise stand again for good.
func (db *DB) deposeIfOld(ctx context.Context, address string, revision int64) error {
	if db.raft == nil {
		return nil
	}
	then := clientv3.WithRev(revision)
	needed, err := db.readVersion(ctx, versionKey, then)
	if err != nil || needed > version.Current {
		return err
	}
	if has, err := db.readVersion(ctx, leaderVersionKey, then); err != nil || has >= needed {
		return err
	}
	slog.Warn("deposing a leader whose release is too old for the cluster: upgrade it", "leader", address)
	return db.raft.MoveLeader(ctx, uint64(db.raft.Leader()), uint64(db.raft.MemberID()))
}

// Outdated reports whether the index has members and no version, as that of a cluster below [version.Oldest] has.
func (w *Writer) Outdated(ctx context.Context) (bool, error) {
	if v, err := w.db.readVersion(ctx, versionKey); err != nil || v != 0 {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	members, err := w.db.etcd.Get(ctx, memberKeys, clientv3.WithPrefix(), clientv3.WithCountOnly())
	return err == nil && members.Count > 0, err
}

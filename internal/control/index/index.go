// Package index keeps the leader's records in etcd, and elects that leader.
//
// The index is a cache of the heads in the store, beside what users have wished for. A [DB] runs or reaches etcd, and
// [DB.Campaign] gives the winner of each election a [Writer], whose writes fail once another has won.
// A [Serial] finds out an index that has been put back from a backup. No lock is taken under another.
package index

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// Config describes one controller's access to etcd.
type Config struct {
	// Name is the controller's, Dir holds its private state, and Advertise is the address of its API.
	Name, Dir, Advertise string
	// Controllers are the API addresses of all controllers, and Client calls them.
	Controllers []string
	Client      *http.Client
	// Peers gives, by name, the host:port of each embedded etcd. PeerListen, if set, is bound in place of this one's.
	Peers      map[string]string
	PeerListen string
	// Etcd, if it has endpoints, is used in place of the embedded one.
	Etcd     Etcd
	Identity *pki.Identity
	// Keys are the cluster's.
	Keys *keyring.Cluster
}

// Etcd says how to reach the user's own etcd.
type Etcd struct {
	Endpoints []string
	// Cert, Key and CA are paths of PEM files.
	Cert, Key, CA string
	// Unsynced keeps the embedded one from waiting for its disk. It is for tests, in which no machine loses its power.
	// Those then do not wait for a busy disk; the gain was not measured. It is off, and no setting reaches it, because a
	// power cut could undo what etcd has acknowledged. It has no journal entry.
	Unsynced bool
}

// A DB is one controller's connection to etcd, or its member of the embedded one. Goroutines may share it.
type DB struct {
	config Config
	// ready is set once etcd and raft are.
	ready atomic.Bool
	etcd  *clientv3.Client
	// raft is the embedded etcd, or nil.
	raft *etcdserver.EtcdServer
	// tail follows the log of the embedded etcd.
	tail atomic.Pointer[logTail]
	// following says that another controller is known to lead, and full that the user's etcd has no room for new actors.
	following, full atomic.Bool
	calendar        calendar
	started         time.Time
}

// New returns a DB that serves only [DB.Ready] and [DB.Rejoin] until it has been opened.
func New(config Config) *DB { return &DB{started: time.Now(), config: config} }

// Open returns once etcd can be used. If the embedded server fails later, so does the group. The caller must call stop.
func (db *DB) Open(ctx context.Context, group *errgroup.Group) (stop func(), err error) {
	stop, err = db.openEtcd(ctx, group)
	db.ready.Store(err == nil)
	return stop, err
}

// Ready returns nil once Open has succeeded, and until then the refusal for a call.
func (db *DB) Ready() error {
	if db.ready.Load() {
		return nil
	}
	return rpc.Errorf(connect.CodeUnavailable, "%s waits for a quorum: start most of the controllers, on empty directories if theirs are lost", db.config.Name)
}

package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// openEtcd sets db.etcd. If the embedded server fails later, so does the group.
func (db *DB) openEtcd(ctx context.Context, group *errgroup.Group) (func(), error) {
	if len(db.config.Etcd.Endpoints) > 0 {
		tls, err := transport.TLSInfo{CertFile: db.config.Etcd.Cert, KeyFile: db.config.Etcd.Key, TrustedCAFile: db.config.Etcd.CA}.ClientConfig()
		if err != nil {
			return nil, fmt.Errorf("etcd credentials: %w", err)
		}
		db.etcd, err = clientv3.New(clientv3.Config{
			Endpoints: db.config.Etcd.Endpoints, TLS: tls, DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: etcdTimeout,
			DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(db.requireLeader)},
		})
		if err == nil {
			group.Go(func() error { db.maintainEtcd(ctx); return nil })
		}
		return func() { db.etcd.Close() }, err
	}
	config, err := db.etcdConfig()
	if err != nil {
		return nil, err
	}
	l, err := db.listenForPeers(ctx)
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	db.forgetTail()
	paths := http.NewServeMux()
	paths.HandleFunc(logPath, db.serveLog)
	var ofEtcd atomic.Pointer[http.Handler]
	paths.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if h := ofEtcd.Load(); h != nil {
			(*h).ServeHTTP(w, r)
		} else {
			http.Error(w, "etcd has not started", http.StatusServiceUnavailable)
		}
	})
	// Etcd's own server would know nothing of revocations.
	peers := rpc.NewServer(context.WithoutCancel(ctx), db.config.Identity.ServerTLS(pki.Controller), rpc.Vet(db.config.Identity, paths))
	group.Go(func() error {
		defer context.AfterFunc(ctx, func() { peers.Close() })()
		defer l.Close()
		return rpc.ServeOn(peers, l)
	})
	if err := db.admit(ctx, config); err != nil {
		return nil, err
	}
	logging := zap.NewProductionConfig()
	logging.Level, logging.DisableStacktrace = zap.NewAtomicLevelAt(zap.ErrorLevel), true
	outdated := newOutdatedWatch()
	logger, err := logging.Build(outdated.options()...)
	if err != nil {
		return nil, err
	}
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(logger)
	_, _ = db.tail.Load().account(0) // The first reading is the long one. A new member has nothing to read.
	e, err := embed.StartEtcd(config)
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	ofEtcd.Store(new(db.unlessDisputed(e.Server, etcdhttp.NewPeerHandler(logger, e.Server))))
	go func() {
		if db.awaitStranded(ctx, e.Server) == nil {
			chans.Signal(outdated.found)
		}
	}()
	stop := sync.OnceFunc(func() {
		logging.Level.SetLevel(zap.FatalLevel) // Etcd reports its own closing as an error.
		closed := make(chan struct{})
		go func() {
			e.Server.HardStop() // Close alone waits seconds for peers that may be stopping too.
			e.Close()
			close(closed)
		}()
		select {
		case <-closed:
		case <-outdated.stuck:
		}
	})
	// await returns nil once ready is closed, and otherwise why etcd cannot go on.
	await := func(ready <-chan struct{}) error {
		select {
		case <-ready:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-outdated.found:
		case <-e.Server.StopNotify():
			if len(outdated.found) == 0 {
				return errors.New("etcd has stopped: see the log above")
			}
		}
		stop() // First, since the others let Raft talk to one that has no log.
		return cmp.Or(db.leaveMark(outdatedMark), ErrOutdated)
	}
	if err = await(e.Server.ReadyNotify()); err == nil {
		err = db.leaveMark(joinedMark)
	}
	if err != nil {
		stop()
		return nil, err
	}
	db.etcd, db.raft = v3client.New(e.Server), e.Server
	group.Go(func() error { db.maintainEtcd(ctx); return nil })
	group.Go(func() error {
		if err := await(nil); ctx.Err() == nil {
			return err
		}
		return nil
	})
	return func() { db.etcd.Close(); stop() }, nil
}

func (db *DB) etcdConfig() (*embed.Config, error) {
	if db.config.Peers[db.config.Name] == "" {
		return nil, fmt.Errorf("the peers do not include %s: list every controller, or give the endpoints of an etcd", db.config.Name)
	}
	if err := os.MkdirAll(db.config.Dir, 0o700); err != nil {
		return nil, err
	}
	files, err := db.config.Identity.WriteFiles(filepath.Join(db.config.Dir, "tls"))
	if err != nil {
		return nil, err
	}
	urls := func(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
	var members []string
	for name, address := range db.config.Peers {
		members = append(members, name+"=https://"+address)
	}
	c := embed.NewConfig()
	c.Name, c.Dir = db.config.Name, filepath.Join(db.config.Dir, "etcd")
	c.InitialCluster, c.InitialClusterToken = strings.Join(members, ","), "stet"
	c.ListenPeerUrls, c.AdvertisePeerUrls = nil, urls(db.config.Peers[db.config.Name])
	// Its only client is in this process. The advertised URL marks a member that has started.
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, urls(db.config.Advertise)
	c.PeerTLSInfo = transport.TLSInfo{
		CertFile: files.Cert, KeyFile: files.Key, TrustedCAFile: files.Authority, ServerName: pki.Controller.ServerName(),
	}
	// Nothing reads old revisions. At a quota etcd would stop elections and failovers, with room left on the disk.
	c.AutoCompactionMode, c.AutoCompactionRetention, c.QuotaBackendBytes = embed.CompactorModePeriodic, "30s", -1
	c.UnsafeNoFsync = db.config.Etcd.Unsynced
	c.StrictReconfigCheck = false // It would refuse Rejoin for the very absence that Rejoin ends.
	return c, nil
}

// listenForPeers binds the address on which the embedded etcd meets the others.
func (db *DB) listenForPeers(ctx context.Context) (net.Listener, error) {
	// A stream to a peer that has died must fail, or the next one of that peer waits behind it.
	giveUp := func(_, _ string, c syscall.RawConn) (err error) {
		return cmp.Or(c.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(rafthttp.DefaultConnWriteTimeout.Milliseconds()))
		}), err)
	}
	return (&net.ListenConfig{Control: giveUp}).Listen(ctx, "tcp", cmp.Or(db.config.PeerListen, db.config.Peers[db.config.Name]))
}

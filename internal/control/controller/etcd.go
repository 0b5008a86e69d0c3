package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
)

// openEtcd sets s.etcd. If the embedded server fails later, so does the group.
func (s *server) openEtcd(ctx context.Context, group *errgroup.Group) (func(), error) {
	if len(s.Etcd.Endpoints) > 0 {
		tls, err := transport.TLSInfo{CertFile: s.Etcd.Cert, KeyFile: s.Etcd.Key, TrustedCAFile: s.Etcd.CA}.ClientConfig()
		if err != nil {
			return nil, fmt.Errorf("etcd credentials: %w", err)
		}
		s.etcd, err = clientv3.New(clientv3.Config{Endpoints: s.Etcd.Endpoints, TLS: tls, DialKeepAliveTime: 10 * time.Second})
		if err == nil {
			group.Go(func() error { s.maintainEtcd(ctx); return nil })
		}
		return func() { s.etcd.Close() }, err
	}
	config, err := s.etcdConfig()
	if err != nil {
		return nil, err
	}
	if !wal.Exist(datadir.ToWALDir(config.Dir)) {
		if err := s.askToRejoin(ctx, config); err != nil {
			return nil, err
		}
	}
	logging := zap.NewProductionConfig()
	logging.Level, logging.DisableStacktrace = zap.NewAtomicLevelAt(zap.ErrorLevel), true
	logger, err := logging.Build()
	if err != nil {
		return nil, err
	}
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(logger)
	e, err := embed.StartEtcd(config)
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	stop := func() {
		logging.Level.SetLevel(zap.FatalLevel) // Etcd reports its own closing as an error.
		e.Server.HardStop()                    // Close alone waits seconds for peers that may be stopping too.
		e.Close()
	}
	stopped := errors.New("etcd has stopped: see the log above")
	select {
	case <-e.Server.ReadyNotify():
	case <-e.Server.StopNotify():
		stop()
		return nil, stopped
	case <-ctx.Done():
		stop()
		return nil, ctx.Err()
	}
	if err := os.WriteFile(s.joinedPath(), nil, 0o600); err != nil {
		stop()
		return nil, err
	}
	s.etcd, s.raft = v3client.New(e.Server), e.Server
	group.Go(func() error { s.maintainEtcd(ctx); return nil })
	group.Go(func() error {
		select {
		case <-e.Server.StopNotify():
			return stopped
		case <-ctx.Done():
			return nil
		}
	})
	return func() { s.etcd.Close(); stop() }, nil
}

// joinedPath names a file that exists once this controller has been part of a quorum.
func (s *server) joinedPath() string { return filepath.Join(s.Dir, "etcd", "joined") }

func (s *server) errStarting() error {
	return rpc.Errorf(connect.CodeUnavailable, "%s waits for a quorum: start most of the controllers or, if most have lost their data, empty the directories of all", s.Name)
}

func (s *server) etcdConfig() (*embed.Config, error) {
	if s.Peers[s.Name] == "" {
		return nil, fmt.Errorf("the peers do not include %s: list every controller, or give the endpoints of an etcd", s.Name)
	}
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return nil, err
	}
	files, err := s.Identity.WriteFiles(filepath.Join(s.Dir, "tls"))
	if err != nil {
		return nil, err
	}
	urls := func(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
	var members []string
	for name, address := range s.Peers {
		members = append(members, name+"=https://"+address)
	}
	c := embed.NewConfig()
	c.Name, c.Dir = s.Name, filepath.Join(s.Dir, "etcd")
	c.InitialCluster, c.InitialClusterToken = strings.Join(members, ","), "stet"
	c.ListenPeerUrls, c.AdvertisePeerUrls = urls(cmp.Or(s.PeerListen, s.Peers[s.Name])), urls(s.Peers[s.Name])
	// Its only client is in this process. The advertised URL marks a member that has started.
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, urls(s.Advertise)
	c.PeerTLSInfo = transport.TLSInfo{
		CertFile: files.Cert, KeyFile: files.Key, TrustedCAFile: files.Authority, ClientCertAuth: true,
		ServerName: pki.Controller.ServerName(), AllowedHostnames: []string{pki.Controller.ServerName()}, SkipClientSANVerify: true,
	}
	// Nothing reads old revisions. At a quota etcd would stop elections and failovers, with room left on the disk.
	c.AutoCompactionMode, c.AutoCompactionRetention, c.QuotaBackendBytes = embed.CompactorModePeriodic, "30s", -1
	c.StrictReconfigCheck = false // It would refuse Rejoin for the very absence that Rejoin ends.
	return c, nil
}

// askToRejoin changes the configuration of a controller with an empty disk if
// the others already know it: Raft allows no member to forget what it has promised.
func (s *server) askToRejoin(ctx context.Context, config *embed.Config) error {
	for _, address := range s.Controllers {
		var res *connect.Response[v1.RejoinResponse]
		err := retry.Do(ctx, time.Second, time.Second, func() (err error) {
			call, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			res, err = stetv1connect.NewControlServiceClient(s.peers, "https://"+address).Rejoin(call,
				connect.NewRequest(&v1.RejoinRequest{PeerUrl: config.AdvertisePeerUrls[0].String()}))
			if !connect.IsWireError(err) || connect.CodeOf(err) == connect.CodeFailedPrecondition {
				return retry.Stop(err)
			}
			slog.Warn("waiting to rejoin the controllers", "error", err)
			return err
		})
		if err != nil {
			continue
		}
		if res.Msg.Members != "" {
			config.InitialCluster, config.ClusterState = res.Msg.Members, embed.ClusterStateFlagExisting
		}
		return nil
	}
	return ctx.Err()
}

// Rejoin replaces the caller's member of etcd with a new one.
func (s *server) Rejoin(ctx context.Context, req *connect.Request[v1.RejoinRequest]) (*connect.Response[v1.RejoinResponse], error) {
	if !s.ready.Load() {
		if _, err := os.Stat(s.joinedPath()); err != nil {
			return nil, rpc.Errorf(connect.CodeFailedPrecondition, "%s is new itself", s.Name)
		}
		return nil, s.errStarting()
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	list, err := s.etcd.MemberList(ctx)
	if err != nil {
		return nil, err
	}
	for _, m := range list.Members {
		if !slices.Contains(m.PeerURLs, req.Msg.PeerUrl) {
			continue
		}
		if m.Name != "" && len(m.ClientURLs) == 0 {
			return connect.NewResponse(&v1.RejoinResponse{}), nil
		}
		if _, err := s.etcd.MemberRemove(ctx, m.ID); err != nil {
			return nil, err
		}
	}
	added, err := s.etcd.MemberAdd(ctx, []string{req.Msg.PeerUrl})
	if err != nil {
		return nil, err
	}
	var members []string
	for _, m := range added.Members {
		name := cmp.Or(m.Name, fmt.Sprint(m.ID))
		if m.ID == added.Member.ID {
			name = callerOf(ctx).node
		}
		members = append(members, name+"="+m.PeerURLs[0])
	}
	return connect.NewResponse(&v1.RejoinResponse{Members: strings.Join(members, ",")}), nil
}

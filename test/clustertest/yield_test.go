package clustertest

import (
	"net"
	"net/url"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// outsideEtcd returns the endpoint of an etcd that lasts until the test ends. A quota of 0 is the default.
func outsideEtcd(t *testing.T, quota int64) string {
	config, anyPort := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.Dir, config.LogLevel, config.ListenClientUrls, config.ListenPeerUrls = t.TempDir(), "fatal", anyPort, anyPort
	config.EnableGRPCGateway, config.QuotaBackendBytes, config.UnsafeNoFsync = false, quota, true
	etcd := must(embed.StartEtcd(config))(t)
	t.Cleanup(etcd.Close)
	return "http://" + etcd.Clients[0].Addr().String()
}

func TestLeaderWithoutTheStoreYields(t *testing.T) {
	t.Parallel()
	for name, etcd := range map[string][]string{"embedded": nil, "outside": {outsideEtcd(t, 0)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 2, etcd...)
			c.run("a", "w1")
			_, leader := c.states()
			c.nodes[leader].isolated.Store(true)
			c.nodes["w1"].isolated.Store(true)
			c.eventually("it runs elsewhere", func() bool { return c.where("a") == "running on w2 in epoch 2" })
		})
	}
}

// leaderlessMember returns the endpoint of a stand-in for a member of etcd that has lost its peers.
// As etcd's own interceptors do, it refuses a call that requires a leader. Any other waits.
func leaderlessMember(t *testing.T) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		ctx := stream.Context()
		if len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)) > 0 {
			return rpctypes.ErrGRPCNoLeader
		}
		<-ctx.Done()
		return ctx.Err()
	}))
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return "http://" + l.Addr().String()
}

func TestFailoversOutlastAMemberOfEtcdThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2, outsideEtcd(t, 0), leaderlessMember(t))
	c.run("a", "w1")
	c.nodes["w1"].isolated.Store(true)
	c.eventually("it runs elsewhere", func() bool { return c.where("a") == "running on w2 in epoch 2" })
}

//go:build linux

package join

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/control/revocation"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

// A site has an issuer, and a controller that only lists the revocations.
type site struct {
	t          *testing.T
	cluster    *config.Cluster
	controller *pki.Identity
	store      *blobtest.Memory
	leaderless atomic.Bool
	issuer     string
}

func serve(t *testing.T, run func(context.Context, net.Listener) error) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	var served sync.WaitGroup
	served.Go(func() {
		if err := run(t.Context(), l); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(served.Wait)
	return l.Addr().String()
}

func newSite(t *testing.T, issuer Issuer) *site {
	s := &site{t: t, store: blobtest.NewMemory(), cluster: must(config.NewCluster([]string{"c"}, []string{"s1", "s2", "s3"}))(t)}
	s.controller = must(s.cluster.Authority().Issue(pki.Controller, "c"))(t)
	s.cluster.Shared.Controllers = []string{serve(t, func(ctx context.Context, l net.Listener) error {
		return rpc.Serve(ctx, l, s.controller.ServerTLS(pki.Issuer), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s.leaderless.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			revocation.Lists{Store: s.store, Identity: s.controller}.ServeHTTP(w, r)
		}))
	})}
	issuer.Cluster = s.cluster
	s.issuer = serve(t, issuer.Serve)
	return s
}

// machine returns a new one of a group.
func (s *site) machine(group string) *Member {
	token := must(GroupToken(s.cluster, group, []string{s.issuer}, time.Hour))(s.t)
	return &Member{Role: pki.Worker, Given: must(config.Parse("the token", strings.NewReader(token)))(s.t), Dir: s.t.TempDir()}
}

// showing returns a machine that shows a certificate in place of a group's.
func (s *site) showing(role pki.Role, until time.Time) *Member {
	id := must(s.cluster.Authority().IssueUntil(role, "x", until))(s.t)
	return &Member{Role: pki.Worker, Given: config.File{Issuers: []string{s.issuer}, Identity: string(id.PEM())}, Dir: s.t.TempDir()}
}

func (s *site) join(m *Member) (config.File, error) {
	return m.Join(s.t.Context(), func(why error) { s.t.Log(why) })
}

func (s *site) revoke(role pki.Role, name string) {
	_, list := pki.Revocation(role, name)
	s.controller.Revoke(list)
}

func TestEachMachineOfAGroupGetsItsOwnNameAndKeepsIt(t *testing.T) {
	s := newSite(t, Issuer{Lifetime: time.Hour})
	m := s.machine("spot")
	first, second := must(s.join(m))(t), must(s.join(&Member{Role: m.Role, Given: m.Given, Dir: t.TempDir()}))(t)
	id := first.Renewable
	if id.Role != pki.Worker || !strings.HasPrefix(id.Node, "spot-") || id.Node == second.Renewable.Node || time.Until(id.Expires()) > time.Hour {
		t.Errorf("got %s %s until %v, beside %s", id.Role, id.Node, id.Expires(), second.Renewable.Node)
	}
	if first.S3SecretKey == s.cluster.Shared.S3SecretKey || len(first.ClusterKeys) > 0 || m.Given.S3SecretKey != "" || first.Advertise != "127.0.0.1:7305" {
		t.Errorf("the bundle or the token holds a key of the cluster, or advertises %s", first.Advertise)
	}
	m.Given.Issuers = []string{"127.0.0.1:1"} // A restart needs none.
	if again := must(s.join(m))(t); again.Renewable.Node != id.Node {
		t.Errorf("after a restart it is %s, not %s", again.Renewable.Node, id.Node)
	}
}

func TestAKeptBundleOfAnotherMachineOrClusterIsNotUsed(t *testing.T) {
	s, other := newSite(t, Issuer{Lifetime: time.Hour}), newSite(t, Issuer{Lifetime: time.Hour})
	m := s.machine("spot")
	image := must(s.join(m))(t)
	image.Advertise = "192.0.2.1:7305"
	if err := m.keep(image); err != nil {
		t.Fatal(err)
	}
	if clone := must(s.join(m))(t); clone.Renewable.Node == image.Renewable.Node || clone.Advertise != "127.0.0.1:7305" {
		t.Errorf("a copy of the disk is %s at %s", clone.Renewable.Node, clone.Advertise)
	}
	m.Given = other.machine("new").Given
	if name := must(other.join(m))(t).Renewable.Node; !strings.HasPrefix(name, "new-") {
		t.Errorf("with another cluster's token it is %s", name)
	}
}

func TestBothEndsOfAWorkerShowItsRenewedCertificate(t *testing.T) {
	s := newSite(t, Issuer{Lifetime: time.Hour})
	m := s.machine("spot")
	worker := must(must(s.join(m))(t).Worker())(t)
	server, client := worker.Identity.ServerTLS(pki.Controller), worker.Identity.ClientTLS(pki.Controller)
	toStore := &tls.Config{RootCAs: client.RootCAs, ServerName: client.ServerName, GetClientCertificate: worker.Store.GetCertificate}
	// shown returns the serial numbers that each end of a handshake has seen.
	shown := func(client, server *tls.Config) (toClient, toServer string) {
		near, far := net.Pipe()
		defer near.Close()
		server.SessionTicketsDisabled = true
		c, s, accepted := tls.Client(near, client), tls.Server(far, server), make(chan error)
		go func() { accepted <- s.Handshake() }()
		if err := errors.Join(c.Handshake(), <-accepted); err != nil {
			t.Fatal(err)
		}
		return c.ConnectionState().PeerCertificates[0].SerialNumber.String(), s.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	serials := func() [3]string {
		served, _ := shown(s.controller.ClientTLS(pki.Worker), server)
		_, called := shown(client, s.controller.ServerTLS(pki.Worker))
		_, stored := shown(toStore, s.controller.ServerTLS(pki.Worker))
		return [3]string{served, called, stored}
	}
	before := serials()
	s.revoke(pki.Group, "spot") // Those that have joined go on.
	if err := m.renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	if after := serials(); after[0] == before[0] || after[1] != after[0] || after[2] != after[0] {
		t.Errorf("the certificates were %v, and are %v", before, after)
	}
}

func TestAWorkerGoesOnRenewingAfterAFailure(t *testing.T) {
	s := newSite(t, Issuer{Lifetime: time.Hour})
	m := s.machine("spot")
	name := must(s.join(m))(t).Renewable.Node
	soon := time.Now().Add(20 * time.Second)
	if err := m.identity.Renew(must(s.cluster.Authority().IssueUntil(pki.Worker, name, soon))(t)); err != nil {
		t.Fatal(err)
	}
	s.leaderless.Store(true)
	if err := m.renew(t.Context()); err == nil || errors.As(err, new(verdict)) {
		t.Fatalf("an issuer that cannot learn what is revoked answered: %v", err)
	}
	s.leaderless.Store(false)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- m.KeepRenewed(ctx) }()
	for !m.identity.Expires().After(soon) && time.Now().Before(soon) {
		time.Sleep(10 * time.Millisecond)
	}
	cancel()
	if err := <-ended; err != nil || !m.identity.Expires().After(soon) {
		t.Errorf("the certificate ends at %v: %v", m.identity.Expires(), err)
	}
}

func TestARevokedWorkerIsNotRenewedAndJoinsAnew(t *testing.T) {
	s := newSite(t, Issuer{Lifetime: time.Hour})
	m := s.machine("spot")
	name := must(s.join(m))(t).Renewable.Node
	s.revoke(pki.Worker, name)
	must(s.join(m))(t)
	if err := m.KeepRenewed(t.Context()); !errors.Is(err, pki.ErrRevoked) {
		t.Fatalf("a revoked worker that has restarted got %v", err)
	}
	if next := must(s.join(m))(t).Renewable.Node; next == name {
		t.Errorf("it is %s again", name)
	}
}

// The issuer's controller is cut off, and hears of the revocation only after the renewal.
func TestARenewalOutrunsNoRevocation(t *testing.T) {
	s := newSite(t, Issuer{Lifetime: time.Hour})
	m := s.machine("spot")
	_, revoked := pki.Revocation(pki.Worker, must(s.join(m))(t).Renewable.Node)
	time.Sleep(time.Second) // A revocation counts in seconds.
	s.store.SetFault(func(blobtest.Op, func() error) error { return errors.New("cut off") })
	if err := m.renew(t.Context()); err != nil {
		t.Fatalf("a renewal while the store is away: %v", err)
	}
	s.controller.Revoke(revoked)
	bundle := must(s.join(m))(t)
	keys := pki.WorkerKeys{Key: pki.StoreKey{Access: s.cluster.Shared.S3AccessKey, Secret: s.cluster.Shared.S3SecretKey}, Identity: s.controller}
	if _, valid := keys.Secret(bundle.S3AccessKey); valid {
		t.Error("its renewed key to the store is valid")
	}
	if err := m.renew(t.Context()); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("its renewed certificate is valid: %v", err)
	}
}

// The issuer's clock is ahead of the leader's, by which the worker is revoked.
func TestAnIssuersClockOutrunsNoRevocation(t *testing.T) {
	s := newSite(t, Issuer{Lifetime: time.Hour})
	m := s.machine("spot")
	leaders := time.Now().Unix()
	time.Sleep(time.Second)
	s.controller.Revoke(pki.RevocationList{"worker/" + must(s.join(m))(t).Renewable.Node: leaders})
	if err := m.renew(t.Context()); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("its certificate is valid: %v", err)
	}
}

func TestAGroupThatOnlyTheStoreKnowsToBeRevokedAddsNoWorker(t *testing.T) {
	s := newSite(t, Issuer{Lifetime: time.Hour})
	m := s.machine("spot")
	key, revoked := pki.Revocation(pki.Group, "spot")
	leader := revocation.Lists{Store: s.store, Identity: must(s.cluster.Authority().Issue(pki.Controller, "leader"))(t)}
	if err := leader.Add(t.Context(), key, revoked); err != nil {
		t.Fatal(err)
	}
	if _, err := s.join(m); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("its token has got %v", err)
	}
}

func TestWhatAnIssuerRefuses(t *testing.T) {
	s, later := newSite(t, Issuer{Lifetime: time.Hour}), time.Now().Add(time.Hour)
	revoked, store := s.machine("old"), s.machine("spot")
	s.revoke(pki.Group, "old")
	store.Role = pki.Store
	expired := s.showing(pki.Group, time.Now().Add(2*time.Second))
	time.Sleep(2 * time.Second)
	for want, m := range map[string]*Member{
		"group old are revoked":               revoked,
		"the group's token expired":           expired,
		"good for a worker, and not for a st": store,
		"give a worker the token":             s.showing(pki.Gateway, later),
		"needs one proof":                     {Role: pki.Worker, Given: config.File{Issuers: []string{s.issuer}}, Dir: t.TempDir()},
	} {
		if _, err := s.join(m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestUnderKubernetesOnlyAReviewedTokenCounts(t *testing.T) {
	s := newSite(t, Issuer{Lifetime: time.Hour, Review: func(_ context.Context, token string) (Holder, error) {
		if token != "good" {
			return Holder{}, ErrRefused
		}
		return Holder{Role: pki.Worker, Name: "n", Hosts: []string{"10.0.0.7"}, Zone: "b"}, nil
	}})
	m := &Member{Role: pki.Worker, Dir: t.TempDir()}
	m.Given = config.File{Issuers: []string{s.issuer}, IssuerCA: filepath.Join(m.Dir, "ca"), IssuerToken: filepath.Join(m.Dir, "token")}
	if err := errors.Join(os.WriteFile(m.Given.IssuerCA, s.controller.AuthorityPEM(), 0o600), os.WriteFile(m.Given.IssuerToken, []byte("good\r\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if f := must(s.join(m))(t); f.Renewable.Node != "n" || f.Zone != "b" || f.Advertise != "10.0.0.7:7305" {
		t.Errorf("got %s in %q at %s", f.Renewable.Node, f.Zone, f.Advertise)
	}
	if err := errors.Join(os.WriteFile(m.Given.IssuerToken, []byte("stale"), 0o600), m.renew(t.Context())); !errors.Is(err, ErrRefused) {
		t.Errorf("a renewal for a token that has ended: %v", err)
	}
	if _, err := s.join(s.showing(pki.Worker, time.Now().Add(time.Hour))); !errors.Is(err, ErrRefused) {
		t.Errorf("a renewal for a certificate alone: %v", err)
	}
}

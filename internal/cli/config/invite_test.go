package config

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestATokenNeedsAControllerOnce(t *testing.T) {
	c := must(NewCluster([]string{"127.0.0.1"}, []string{"a", "b", "c"}))
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	c.Shared.Controllers = []string{l.Addr().String()}
	serving, stop := context.WithCancel(t.Context())
	defer stop()
	states := make(chan *tls.ConnectionState, 1)
	go func() {
		_ = rpc.Serve(serving, l, must(c.authority.Issue(pki.Controller, "c")).PublicTLS(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			key, _ := pki.PeerJoinKey(r.TLS, c.Shared.S3SecretKey)
			_, _ = w.Write(key[:])
			states <- r.TLS
		}))
	}()
	want := must(c.Issue(pki.Worker, "w", "10.0.0.9"))
	token := must(load(t, must(c.Invite(want, "w", time.Hour))))
	if text := string(token.Encode()); strings.Contains(text, want.S3SecretKey) || strings.Contains(text, strings.Fields(want.Identity)[2]+"\n    "+strings.Fields(want.Identity)[3]) {
		t.Error("the token shows the bundle's secrets")
	}
	dir := t.TempDir()
	redeem := func() {
		t.Helper()
		got, err := token.Redeem(t.Context(), dir, func(why error) { t.Fatal(why) })
		if got.Hide = nil; err != nil || !bytes.Equal(got.Encode(), want.Encode()) {
			t.Fatalf("the token does not give its bundle: %v", err)
		}
	}
	redeem()
	stop()
	redeem()

	// The controller's clock decides, whatever the node's says.
	state := <-states
	state.VerifiedChains[0][0].NotAfter = time.Now().Add(-time.Second)
	if _, ok := pki.PeerJoinKey(state, c.Shared.S3SecretKey); ok {
		t.Error("an expired token got its key")
	}
	for _, valid := range []time.Duration{0, MaxInvitation + 1} {
		if _, err := c.Invite(want, "w", valid); err == nil {
			t.Errorf("a token lasts %v", valid)
		}
	}
}

func TestATokenDoesNotOpenItselfWithoutS3Keys(t *testing.T) {
	c := must(NewCluster([]string{"127.0.0.1"}, []string{"a", "b", "c"}))
	bundle := must(c.Issue(pki.Worker, "w", "10.0.0.9"))
	c.Shared.S3AccessKey, c.Shared.S3SecretKey = "", ""
	token := must(load(t, must(c.Invite(bundle, "w", time.Hour))))
	opens := func(secret string) bool {
		_, err := newSeal(must(pki.Parse([]byte(token.Identity))).JoinKey(secret)).Open(nil, nil, must(base64.StdEncoding.DecodeString(token.Sealed)), nil)
		return err == nil
	}
	if opens("") || !opens(keyring.SharedSecret("", append(c.Keys, keyring.NewKey(1)))) {
		t.Error("the token's key is not one that only controllers can make")
	}
	c.Keys = nil
	if _, err := c.Invite(bundle, "w", time.Hour); err == nil {
		t.Error("a cluster without any secret has made a token")
	}
}

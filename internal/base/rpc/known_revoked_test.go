//go:build known

package rpc

import (
	"net"
	"net/http"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

func TestKnownAClientLeavesARevokedServer(t *testing.T) {
	issue := pkitest.Issuer(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = Serve(t.Context(), l, issue(pki.Worker, "w").ServerTLS(pki.Gateway), http.NotFoundHandler())
	}()
	gateway := issue(pki.Gateway, "g")
	client := &http.Client{Transport: NewPool(gateway, pki.Worker)}
	reached := func() bool {
		res, err := client.Get("https://" + l.Addr().String())
		return err == nil && res.Body.Close() == nil
	}
	if !reached() {
		t.Fatal("the server does not answer")
	}
	_, list := pki.Revocation(pki.Worker, "w")
	if gateway.Revoke(list); reached() {
		t.Error("a request has gone to the revoked server")
	}
}

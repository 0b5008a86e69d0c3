package rpc

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

func TestAClientLeavesARevokedServer(t *testing.T) {
	issue := pkitest.Issuer(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = Serve(t.Context(), l, issue(pki.Worker, "w").ServerTLS(pki.Gateway), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/stream" {
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
			}
		}))
	}()
	for name, transport := range map[string]func(*pki.Identity) http.RoundTripper{
		"pool":      func(id *pki.Identity) http.RoundTripper { return NewPool(id, pki.Worker) },
		"transport": func(id *pki.Identity) http.RoundTripper { return NewTransport(id, pki.Worker) },
		"cork": func(id *pki.Identity) http.RoundTripper {
			return &http.Transport{DialTLSContext: cork.Dialer((&net.Dialer{}).DialContext, id.ClientTLS(pki.Worker))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			gateway := issue(pki.Gateway, "g")
			client, url := &http.Client{Transport: transport(gateway)}, "https://"+l.Addr().String()
			reached := func() bool {
				res, err := client.Get(url)
				return err == nil && res.Body.Close() == nil
			}
			stream, err := client.Get(url + "/stream")
			if err != nil {
				t.Fatal(err)
			}
			defer stream.Body.Close()
			if (stream.ProtoMajor == 2) != (name != "cork") {
				t.Error("it speaks", stream.Proto)
			}
			_, list := pki.Revocation(pki.Worker, "another")
			if gateway.Revoke(list); !reached() {
				t.Fatal("the server does not answer")
			}
			_, list = pki.Revocation(pki.Worker, "w")
			if gateway.Revoke(list); reached() {
				t.Fatal("a request has gone to the revoked server")
			}
			if _, err := io.ReadAll(stream.Body); err == nil {
				t.Error("its stream has ended in good order")
			}
		})
	}
}

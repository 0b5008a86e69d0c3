package rpc

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

func TestARevocationEndsWhatIsOpen(t *testing.T) {
	for name, c := range map[string]struct {
		http2 bool
		// serve never looks at the request's context.
		serve http.HandlerFunc
	}{
		"a stream that is read": {true, func(w http.ResponseWriter, r *http.Request) {
			w.(http.Flusher).Flush()
			_, _ = io.Copy(io.Discard, r.Body)
		}},
		"a stream that is written": {false, func(w http.ResponseWriter, _ *http.Request) {
			for http.NewResponseController(w).Flush() == nil {
				_, _ = io.WriteString(w, ".")
				time.Sleep(time.Millisecond)
			}
		}},
		"a connection that was taken over": {false, func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
			go io.Copy(io.Discard, conn) //nolint:errcheck // It ends with the connection.
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			issue := pkitest.Issuer(t)
			server := issue(pki.Worker, "w")
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			go func() { _ = Serve(ctx, l, server.ServerTLS(pki.Gateway), Vet(server, c.serve)) }()
			transport := &http.Transport{TLSClientConfig: issue(pki.Gateway, "g").ClientTLS(pki.Worker), ForceAttemptHTTP2: c.http2}
			defer transport.CloseIdleConnections()
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+l.Addr().String(), nil)
			if c.http2 {
				body, more := io.Pipe()
				defer more.Close()
				req.Body = body
			}
			res, err := transport.RoundTrip(req)
			if err != nil {
				t.Fatal(err)
			}
			defer res.Body.Close()

			_, list := pki.Revocation(pki.Gateway, "g")
			server.Revoke(list)
			if _, _ = io.Copy(io.Discard, res.Body); ctx.Err() != nil {
				t.Fatal("it outlasts the revocation")
			}
			req.Body = nil
			if res, err := transport.RoundTrip(req); err == nil {
				if res.Body.Close(); res.StatusCode != http.StatusUnauthorized {
					t.Fatalf("the next request gets %s", res.Status)
				}
			}
		})
	}
}

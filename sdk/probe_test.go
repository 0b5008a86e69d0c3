package sdk

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
)

// A probedListener gives its next connection to held instead of the server, once hold is set. It tells of the others that follow.
type probedListener struct {
	net.Listener
	hold  atomic.Bool
	held  chan net.Conn
	later chan struct{}
}

func (l *probedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.hold.Swap(false) {
		l.held <- conn
		if conn, err = l.Listener.Accept(); err == nil {
			close(l.later)
		}
	}
	return conn, err
}

// serve runs a controller behind l, and returns its user.
func (l *probedListener) serve(t *testing.T, h http.HandlerFunc) user {
	authority, err := pki.NewAuthority()
	check(t, err)
	id, err := authority.Issue(pki.Controller, "controller-1")
	check(t, err)
	ca := filepath.Join(t.TempDir(), "ca.pem")
	check(t, errors.Join(install(), os.WriteFile(ca, authority.CertPEM(), 0o600)))

	server := httptest.NewUnstartedServer(h)
	l.Listener, server.Listener, server.TLS = server.Listener, l, id.PublicTLS()
	server.StartTLS()
	t.Cleanup(server.Close)
	return user{env: append(os.Environ(), "STET_API_KEY=key", "STET_API_URL="+server.URL, "STET_CA="+ca, "PYTHONPATH="+filepath.Join(home, "site"))}
}

func TestAnUploadThatMovesOutlastsAFailedProbe(t *testing.T) {
	t.Parallel()
	l := &probedListener{held: make(chan net.Conn, 1), later: make(chan struct{})}
	var uploads atomic.Int32
	u := l.serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && uploads.Add(1) == 1 {
			l.hold.Store(true)
			select {
			case probe := <-l.held:
				_, _ = io.CopyN(io.Discard, r.Body, 48<<20) // That is more than the kernel has held.
				probe.Close()
			case <-t.Context().Done():
			}
			select {
			case <-l.later: // This is the next probe, or else the next attempt.
			case <-t.Context().Done():
			}
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, "{}")
	})
	_, err := u.run(t.Context(), "node", "--input-type=module", "-e", `
import { Sandbox } from "stet";
AbortSignal.timeout = () => new AbortController().signal; // Only the server fails a probe.
await (await Sandbox.connect("a")).files.write("f", Buffer.alloc(64 << 20));`)
	if check(t, err); uploads.Load() != 1 {
		t.Errorf("the file was sent %d times", uploads.Load())
	}
}

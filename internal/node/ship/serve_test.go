package ship

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
)

// A loop passes a worker's requests straight to a handler.
type loop struct{ http.Handler }

func (l loop) RoundTrip(req *http.Request) (*http.Response, error) {
	answer, req := httptest.NewRecorder(), req.Clone(req.Context())
	req.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{OrganizationalUnit: []string{string(pki.Worker)}}}}}}
	l.ServeHTTP(answer, req)
	return answer.Result(), nil
}

func TestOnlyBytesFromAnotherZoneCountAsCrossed(t *testing.T) {
	server, taken := Server{Mux: http.NewServeMux(), Guard: func(write func() error) error { return write() }, Zone: "zone ä", Crossed: &atomic.Uint64{}}, 0
	server.ServeMoves(func(_, _ string, pack []byte) error { taken += len(pack); return nil })
	for zone, size := range map[string]int{"zone ä": 1, "": 10, "zone b": 100} {
		sender := Sender{Calls: &http.Client{Transport: loop{server.Mux}}, Zone: zone}
		sender.LastCut("target.test", "a")(t.Context(), "key", make([]byte, size))
	}
	if taken != 111 || server.Crossed.Load() != 100 {
		t.Errorf("of %d bytes, %d have crossed", taken, server.Crossed.Load())
	}
}

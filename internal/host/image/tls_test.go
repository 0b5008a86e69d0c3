package image

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAPasswordGoesOutWithoutTLSOnlyIfTheReferenceSaysSo(t *testing.T) {
	for _, scheme := range []string{"", "http://"} {
		var asked, told atomic.Bool
		registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked.Store(true)
			if _, _, ok := r.BasicAuth(); ok {
				told.Store(true)
			}
			w.Header().Set("WWW-Authenticate", `Basic realm="r"`)
			w.WriteHeader(http.StatusUnauthorized)
		}))
		_, err := Pull(t.Context(), scheme+registry.Listener.Addr().String()+"/app", "ci", "secret", registry.Client().Transport)
		if registry.Close(); !asked.Load() || told.Load() != (scheme != "") {
			t.Errorf("with the scheme %q the registry was asked: %v, and has the password: %v (%v)", scheme, asked.Load(), told.Load(), err)
		}
	}
}

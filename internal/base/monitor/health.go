package monitor

import (
	"fmt"
	"net/http"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// RegisterHealth adds [rpc.HealthPath] to mux. Check returns nil for a healthy node.
func RegisterHealth(mux *http.ServeMux, check func() error) {
	mux.Handle(rpc.HealthPath, rpc.Only(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}), pki.Monitor, pki.Controller))
}

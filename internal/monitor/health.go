package monitor

import (
	"fmt"
	"net/http"

	"github.com/stet-run/stet/internal/pki"
	"github.com/stet-run/stet/internal/rpc"
)

// HealthPath answers 200 while a node can do its job, and otherwise 503 with the reason.
const HealthPath = "/healthz"

// RegisterHealth adds HealthPath to mux. Problem returns "" for a healthy node.
func RegisterHealth(mux *http.ServeMux, problem func() string) {
	mux.Handle(HealthPath, rpc.Only(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if problem := problem(); problem != "" {
			http.Error(w, problem, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}), pki.Monitor, pki.Controller))
}

package monitor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// LivePath answers for as long as the process does.
const LivePath = "/livez"

// processHealth is the last check that was registered. Outside tests a process runs one role.
var processHealth atomic.Pointer[func() error]

// RegisterHealth adds [rpc.HealthPath] to mux, and to [Probes]. Check returns nil for a healthy node.
func RegisterHealth(mux *http.ServeMux, check func() error) {
	processHealth.Store(&check)
	mux.Handle(rpc.HealthPath, rpc.Only(answer(check), pki.Monitor, pki.Controller))
}

// Probes serves [rpc.HealthPath] and [LivePath] to anyone, and nothing else. The node is stopping once ctx has ended.
func Probes(ctx context.Context) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+LivePath, answer(func() error { return nil }))
	mux.Handle("GET "+rpc.HealthPath, answer(func() error {
		switch check := processHealth.Load(); {
		case ctx.Err() != nil:
			return errors.New("it is stopping")
		case check == nil:
			return errors.New("it is starting")
		default:
			return (*check)()
		}
	}))
	return mux
}

func answer(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

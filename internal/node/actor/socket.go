package actor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"

	"golang.org/x/net/netutil"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
)

const (
	// socketFile is where, under /run/stet, an actor asks for checkpoints.
	socketFile = "socket"
	// maxCallers bounds the connections that are served at once. Others wait.
	maxCallers = 32
)

// listen serves the actor's own requests until the instance ends. A cut sees a
// connection to the socket as one to the outside, so a restore closes it.
func (in *saver) listen() error {
	dir, err := os.Open(in.path(runDir))
	if err != nil {
		return err
	}
	defer dir.Close()
	// The actor can read this name, and the real path may be too long for one.
	name := fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), socketFile)
	if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l, err := net.ListenUnix("unix", &net.UnixAddr{Name: name})
	if err != nil {
		return err
	}
	l.SetUnlinkOnClose(false)
	mux := http.NewServeMux()
	mux.HandleFunc("POST /checkpoint", in.serveCheckpoint)
	go func() {
		if !in.awaitHeard() { // Its callers wait in the socket's queue.
			l.Close()
			return
		}
		if err := rpc.Serve(in.ctx, netutil.LimitListener(l, maxCallers), nil, mux); err != nil {
			slog.Error("serve an actor's socket", "id", in.ID(), "error", err)
		}
	}()
	return os.Chmod(name, 0o666) //nolint:gosec // For every user in the actor; nobody else can reach its directory.
}

func (in *saver) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Connection", "close")
	label := r.URL.Query().Get("label")
	if err := spec.ValidateLabel(label); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if admit := in.host.config.AdmitLabel; label != "" && admit != nil {
		if err := admit(r.Context(), in.record.Spec.Name); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
	}
	generation, err := in.Checkpoint(r.Context(), label)
	if err != nil {
		http.Error(w, "checkpoint: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]uint64{"generation": generation, "epoch": in.record.Epoch}) // The caller may have left.
}

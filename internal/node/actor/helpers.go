package actor

import (
	"path/filepath"

	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/volume"
)

// helpers are the processes that one start needs. They take longer to load than to do their work.
type helpers struct {
	launched chan struct{} // closed once the rest is set
	server   *volume.Server
	builder  *sandbox.Builder
	err      error
}

// launchHelpers does not wait for them.
func (h *Host) launchHelpers(id string) *helpers {
	l := &helpers{launched: make(chan struct{})}
	go func() {
		defer close(l.launched)
		if l.server, l.err = volume.Launch(filepath.Join(h.actorsDir(), id, volumeDir)); l.err != nil {
			return
		}
		if l.builder, l.err = sandbox.Launch(); l.err != nil {
			l.server.Close()
		}
	}()
	return l
}

func (l *helpers) await() error {
	<-l.launched
	return l.err
}

// dismiss ends those that have not been used.
func (l *helpers) dismiss() {
	if l.await() == nil {
		l.server.Close()
		l.builder.Close()
	}
}

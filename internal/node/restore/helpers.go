package restore

import (
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/volume"
)

// Helpers are the processes that one start needs. They take longer to load than to do their work.
type Helpers struct {
	// Server and Builder are set once Await has returned nil.
	Server   *volume.Server
	Builder  *sandbox.Builder
	launched chan struct{}
	err      error
}

// LaunchHelpers starts those of an instance whose volume is in that directory. It does not wait for them.
func LaunchHelpers(volumeDir string) *Helpers {
	l := &Helpers{launched: make(chan struct{})}
	go func() {
		defer close(l.launched)
		if l.Server, l.err = volume.Launch(volumeDir); l.err != nil {
			return
		}
		if l.Builder, l.err = sandbox.Launch(); l.err != nil {
			l.Server.Close()
		}
	}()
	return l
}

// Await returns once the helpers run, or why they do not.
func (l *Helpers) Await() error {
	<-l.launched
	return l.err
}

// Dismiss ends the helpers that have not been used.
func (l *Helpers) Dismiss() {
	if l.Await() == nil {
		l.Server.Close()
		l.Builder.Close()
	}
}

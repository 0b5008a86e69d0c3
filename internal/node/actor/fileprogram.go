package actor

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/host/fileop"
)

// A fileProgram is the host's copy of the program that makes file calls, once it has one.
type fileProgram struct {
	mu         sync.Mutex
	executable fileop.Executable
}

func (p *fileProgram) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.executable.Close()
}

// openFileProgram takes a while the first time.
func (h *Host) openFileProgram() (_ fileop.Executable, err error) {
	p := &h.fileProgram
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.executable != nil || h.ctx.Err() != nil {
		return p.executable, h.ctx.Err()
	}
	p.executable, err = fileop.OpenExecutable(func(path string, content *io.SectionReader) (*os.File, error) {
		return h.hostFiles.Lend(h.ctx, path, content)
	})
	if err != nil {
		slog.Warn("cannot keep the program for file calls, so they fail on this host", "err", err)
		return nil, err
	}
	return p.executable, nil
}

// asFileCall has cmd run that program.
func (h *Host) asFileCall(cmd *engine.Command) error {
	executable, err := h.openFileProgram()
	if err != nil {
		return fmt.Errorf("the actor's host cannot keep the program for file calls: %w", err)
	}
	cmd.Files, cmd.Urgent, cmd.OtherDirs = executable, true, nil // A relative path must not come to mean another file.
	cmd.Args, cmd.Env = executable.Command(cmd.Args, cmd.Env)
	return nil
}

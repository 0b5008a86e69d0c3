package command

import (
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// Spooled returns a conduit for output that comes through pipes and goes to t. A killed worker loses none of it.
func Spooled(t *outlog.Log) engine.Conduit { return spooled{journal: t} }

type spooled struct {
	engine.Direct
	journal  *outlog.Log
	terminal bool
}

func (s spooled) Read(fd int, stderr bool, p []byte) (int, error) {
	if s.terminal {
		return s.journal.TakeUnspliced(fd, streamOf(stderr), p)
	}
	return s.journal.Take(fd, streamOf(stderr), p)
}

func streamOf(stderr bool) outlog.Stream {
	if stderr {
		return outlog.Stderr
	}
	return outlog.Stdout
}

// A conduit lets the next worker know what this one was copying for a command when it was killed.
type conduit struct {
	engine.Conduit
	command *Command
}

func (c *Command) conduit() conduit {
	return conduit{spooled{journal: c.journal, terminal: c.TTY}, c}
}

// Write leaves a note of doubt, which the note of what was written takes back.
func (d conduit) Write(fd int, p []byte) (int, error) {
	c := d.command
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now.InputInDoubt = true
	c.noteLocked()
	n, err := d.Conduit.Write(fd, p)
	if n <= 0 {
		c.now.InputInDoubt = false
		c.noteLocked()
	}
	return n, err
}

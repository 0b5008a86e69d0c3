package command

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"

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

// Write leaves a note of doubt, which the note of what was written takes back. If the
// worker is killed in between, the next one learns that from the receipt.
func (d conduit) Write(fd int, p []byte) (int, error) {
	c := d.command
	if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0); ready == 0 {
		return 0, unix.EAGAIN // The copier would only say the same.
	}
	input, _ := c.Status()
	n, err := copyOnce(c.receiptPath(), input, fd, p, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.now.InputInDoubt = true
		c.noteLocked()
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if n == 0 && c.now.InputInDoubt && !errors.Is(err, ErrInputInDoubt) {
		c.tookLocked(0)
	}
	return n, err
}

// receiptPath names the file in which the copier tells of the last write. It ends as a spool's name does, so that nobody takes it for a log.
func (c *Command) receiptPath() string {
	return filepath.Join(c.set.config.Dir, c.name()+".input"+outlog.SpoolSuffix)
}

// settleInput finds out how the write ended that a killed worker had begun.
func (c *Command) settleInput() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.now.InputInDoubt {
		return
	}
	if n, ok := lateOutcome(c.receiptPath(), c.now.Input); ok {
		c.tookLocked(n)
	}
}

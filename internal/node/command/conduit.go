package command

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// Spooled returns a conduit for output that comes through pipes and goes to t. A killed worker loses none of it.
func Spooled(t *outlog.Log) engine.Conduit { return spooled{journal: t} }

type spooled struct {
	engine.Direct
	journal *outlog.Log
}

func (s spooled) Read(fd int, stderr bool, p []byte) (int, error) {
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
	return conduit{Spooled(c.journal), c}
}

func (d conduit) Read(fd int, stderr bool, p []byte) (int, error) {
	c := d.command
	if !c.TTY {
		return d.Conduit.Read(fd, stderr, p)
	}
	n, err := c.journal.TakeUnspliced(func(spool *os.File) error { return readOnce(c.set.receiptPath(c.name(), outputReceipt), fd, spool) }, streamOf(stderr), p)
	if !errors.Is(err, unix.EAGAIN) {
		return n, err
	}
	// EAGAIN is taken for the end of the output of a command that has exited, so it must be the terminal's own, and not that of a copier that has died.
	return c.journal.TakeUnspliced(func(spool *os.File) error { return outlog.Fill(spool, fd) }, streamOf(stderr), p)
}

// Write leaves a note of doubt, which the note of what was written takes back. If the
// worker is killed in between, the next one learns that from the receipt.
func (d conduit) Write(fd int, p []byte) (int, error) {
	c := d.command
	input, _ := c.Status()
	n, err := writeOnce(c.set.receiptPath(c.name(), inputReceipt), input, fd, p, func() {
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

// A command's receipts tell of the last write to its input, and of the last read from its terminal.
const inputReceipt, outputReceipt = ".input", ".output"

// receiptPath names a receipt of the command whose log has that name. It ends as a spool's name does, so that nobody takes it for a log.
func (s *Set) receiptPath(name, kind string) string {
	return filepath.Join(s.config.Dir, name+kind+outlog.SpoolSuffix)
}

// settleInput finds out how the write ended that a killed worker had begun.
func (c *Command) settleInput() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.now.InputInDoubt {
		return
	}
	if r, ok := lateReceipt(c.set.receiptPath(c.name(), inputReceipt)); ok && r.At == c.now.Input && !r.UnderWay {
		c.tail = nil
		c.tookLocked(int(r.Wrote))
	}
}

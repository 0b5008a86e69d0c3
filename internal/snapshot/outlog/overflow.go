package outlog

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// A log that finds the disk full moves to memory until there is room again. Meanwhile its file has
// the mode outdated, which takes no room, so that the next process does not take that for all of it.
// No usual chmod of a directory tree sets it.
const outdated = os.ModeSticky

var errOutdated = errors.New("its newest output was only in memory, as the disk was full")

func memoryFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("log", unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(fd), "log"), os.NewSyscallError("keep a log in memory", err)
}

// keptLocked returns what can still be read of the log.
func (t *Log) keptLocked() page.Ranges {
	all := page.Ranges{{Start: uint64(t.start), End: uint64(t.end)}}
	return t.marked.unsaved().Union(all)
}

// copyToLocked returns the window as it is once it has been copied to an empty file.
func (t *Log) copyToLocked(file *os.File) (window, error) {
	next := window{file, t.window.base}
	return next, errors.Join(next.fill(t.window, t.keptLocked()), next.truncate(t.end))
}

// overflowLocked moves the log to memory if err says that the disk is full, and reports whether it is there.
func (t *Log) overflowLocked(err error) bool {
	if !errors.Is(err, unix.ENOSPC) || t.closed {
		return false
	} else if t.inMemory {
		return true
	}
	file, err := memoryFile()
	if err != nil {
		return false
	}
	next, err := t.copyToLocked(file)
	if err != nil || t.window.file.Chmod(0o600|outdated) != nil {
		file.Close()
		return false
	}
	// Version 5 does not know that mode, but cannot open a link to itself. A full XFS makes none.
	if link := t.path + slidingSuffix; !t.removed && os.Symlink(filepath.Base(t.path), link) == nil && os.Rename(link, t.path) != nil {
		_ = os.Remove(link) // Otherwise the log stays in memory.
	}
	t.window.file.Close()
	t.window, t.inMemory = next, true
	time.AfterFunc(returnEvery, t.returnToDisk)
	return true
}

const returnEvery = 250 * time.Millisecond

func (t *Log) returnToDisk() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed && !t.removed && (t.unspooled || t.returnLocked() != nil) {
		time.AfterFunc(returnEvery, t.returnToDisk)
	}
}

func (t *Log) returnLocked() error {
	if room.Of(filepath.Dir(t.path)).Free <= int64(t.keptLocked().Len()) {
		return unix.ENOSPC
	}
	file, err := os.OpenFile(t.path+slidingSuffix, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	next, err := t.copyToLocked(file)
	if err = t.window.replace(t.path, next, err); err == nil {
		t.inMemory = false
	}
	return err
}

// takeAnyway repeats a take that the disk has had no room for, and that has therefore read nothing, with the log in memory.
func (t *Log) takeAnyway(take func() (int, error)) (int, error) {
	n, err := take()
	t.mu.Lock()
	again := n == 0 && t.overflowLocked(err)
	t.mu.Unlock()
	if again {
		n, err = take()
	}
	if n == 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.unspooled = false
	}
	return n, err
}

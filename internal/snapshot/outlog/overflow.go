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

var errOutdated = errors.New("some of its output was only in the last worker's memory, as the disk had lost it, or was full like /run")

// A place is where a log's window is.
type place int

const (
	onDisk place = iota
	inRefuge
	// inProcess is the last resort, which no other process can open.
	inProcess
)

// isOutdated reports whether the log at path has left its disk.
func isOutdated(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode()&(outdated|os.ModeSymlink) != 0
}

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
	return next, errors.Join(next.fill(t.window, nil), t.rewriteLocked(next), next.truncate(t.end))
}

// overflowLocked moves the log to its next place if err says that this one is full, and reports whether it has.
func (t *Log) overflowLocked(err error) bool {
	if !errors.Is(err, unix.ENOSPC) || t.closed || t.place == inProcess {
		return false
	}
	return t.place == onDisk && !t.removed && t.moveLocked(inRefuge) == nil || t.moveLocked(inProcess) == nil
}

func (t *Log) moveLocked(to place) error {
	// The file of a log that is leaving its refuge stays open, whatever fails here.
	if err := removeRefuge(t.path); err != nil {
		return err
	}
	create := memoryFile
	if to == inRefuge {
		create = func() (*os.File, error) { return createRefuge(t.path, int64(t.keptLocked().Len())) }
	}
	file, err := create()
	if err != nil {
		return err
	}
	next, err := t.copyToLocked(file)
	if err == nil && t.place == onDisk {
		err = t.leaveDiskLocked()
	}
	if err != nil {
		file.Close()
		return err
	}
	t.window.file.Close()
	t.window, t.place = next, to
	return nil
}

func (t *Log) leaveDiskLocked() error {
	if err := t.window.file.Chmod(0o600 | outdated); err != nil {
		return err
	}
	// Version 5 does not know that mode, but cannot open a link to itself. A full XFS makes none.
	if link := t.path + slidingSuffix; !t.removed && os.Symlink(filepath.Base(t.path), link) == nil && os.Rename(link, t.path) != nil {
		_ = os.Remove(link) // Otherwise the log stays in memory.
	}
	time.AfterFunc(returnEvery, t.returnToDisk)
	return nil
}

const returnEvery = 250 * time.Millisecond

func (t *Log) returnToDisk() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed || t.removed || !t.unspooled && t.returnLocked() == nil {
		return
	}
	if t.place == inRefuge {
		t.overflowLocked(checkRefuges(0))
	}
	time.AfterFunc(returnEvery, t.returnToDisk)
}

func (t *Log) returnLocked() error {
	if len(t.gaps) > 0 { // The next process would trust the new file.
		return errGap
	}
	if room.Of(filepath.Dir(t.path)).Free <= int64(t.keptLocked().Len()) {
		return unix.ENOSPC
	}
	file, err := os.OpenFile(t.path+slidingSuffix, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	next, err := t.copyToLocked(file)
	if err = t.window.replace(t.path, next, err); err == nil {
		t.place = onDisk
		_ = removeRefuge(t.path) // It no longer counts, and otherwise goes with the instance.
	}
	return err
}

// takeAnyway repeats a take that the disk has had no room for, and that has therefore read nothing, with the log in memory.
func (t *Log) takeAnyway(take func() (int, error)) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for {
		tried := t.place
		t.mu.Unlock()
		n, err := take()
		if t.mu.Lock(); n > 0 {
			return n, err
		}
		if t.unspooled = false; !errors.Is(err, unix.ENOSPC) || t.place == tried && !t.overflowLocked(err) {
			return n, err
		}
	}
}

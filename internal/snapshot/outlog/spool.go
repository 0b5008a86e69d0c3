package outlog

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/retry"
)

// SpoolSuffix makes the name of a log's spool, the file that holds what was last taken from a
// pipe. The spool begins with where the log ended then (8 bytes), and the stream (1).
const SpoolSuffix = ".spool"

const spoolHeader = 9

// A spool whose stream has the bit padded goes on with unread, a byte that no UTF-8 text holds.
const padded, unread = 0x80, "\xff"

// openSpool outwaits a lack of descriptors, as during the restore of an actor that has very many: a failure would end this one.
func (t *Log) openSpool() (spool *os.File, err error) {
	t.mu.Lock()
	place, path := t.place, t.path
	t.unspooled = place != onDisk
	if t.mu.Unlock(); place == inProcess {
		return memoryFile()
	} else if place == inRefuge {
		path = refugeOf(path)
	}
	open := func() error {
		if spool, err = os.OpenFile(path+SpoolSuffix, os.O_RDWR|os.O_CREATE, 0o600); errors.Is(err, unix.EMFILE) {
			return err
		}
		return nil
	}
	if open() != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		_ = retry.Do(ctx, time.Millisecond, 100*time.Millisecond, open) // Err has the outcome.
	}
	return spool, err
}

// Take is a read from a pipe that does not block, after which the caller appends the bytes to the
// log. If the process is killed in between, the next [Open] does that. Calls must take turns.
func (t *Log) Take(pipe int, stream Stream, p []byte) (int, error) {
	return t.takeAnyway(func() (int, error) { return t.splice(pipe, stream, p) })
}

func (t *Log) splice(pipe int, stream Stream, p []byte) (int, error) {
	spool, err := t.openSpool()
	if err != nil {
		return 0, err
	}
	defer spool.Close()
	if err := spool.Truncate(spoolHeader); err != nil {
		return 0, err
	}
	if _, err := spool.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(t.End())), byte(stream))); err != nil {
		return 0, err
	}
	// The kernel takes from the pipe exactly what it has put in the file.
	moved, err := unix.Splice(pipe, nil, int(spool.Fd()), nil, len(p), unix.SPLICE_F_NONBLOCK)
	if err != nil {
		return 0, err
	}
	return spool.ReadAt(p[:moved], spoolHeader)
}

// TakeUnspliced is [Log.Take] for a terminal, from which the kernel does not splice. It calls fill, which has [Fill]
// called on the spool, best by a process that outlives this one. P must hold a page.
func (t *Log) TakeUnspliced(fill func(spool *os.File) error, stream Stream, p []byte) (int, error) {
	return t.takeAnyway(func() (int, error) { return t.takeFilled(fill, stream, p) })
}

func (t *Log) takeFilled(fill func(spool *os.File) error, stream Stream, p []byte) (int, error) {
	spool, err := t.openSpool()
	if err != nil {
		return 0, err
	}
	defer spool.Close()
	if err := spool.Chmod(0o600); err != nil { // It is no longer armed.
		return 0, err
	}
	blank := append(binary.LittleEndian.AppendUint64(nil, uint64(t.End())), byte(stream)|padded)
	blank = append(blank, strings.Repeat(unread, page.Size-spoolHeader)...)
	if _, err := spool.Write(blank); err != nil { // Within one page, that is whole or not at all.
		return 0, err
	}
	if err := fill(spool); err != nil {
		return 0, err
	}
	n, err := spool.ReadAt(blank, 0)
	if n < spoolHeader {
		return 0, err
	}
	info, err := spool.Stat()
	if err != nil {
		return 0, err
	}
	_, _, data := parseSpool(blank[:n], info)
	if len(data) == 0 && blank[spoolHeader-1]&padded != 0 { // The one who was to fill it has died.
		return 0, unix.EAGAIN
	}
	return copy(p, data), nil
}

// A padded spool that has the mode armed is as long as the read that is to fill it, and has the time zero until that
// has written to it. So the kernel records the count and the read together, whatever the bytes are.
const armed = 0o100

// Fill reads once from fd straight into a spool of [Log.TakeUnspliced]. Nobody else may read fd.
// The process may be killed at any point.
func Fill(spool *os.File, fd int) error {
	n, err := fillArmed(spool, fd)
	if err != nil {
		return err
	}
	// What follows marks the end of the output, and serves an earlier release's worker.
	var stream [1]byte
	if _, err := spool.ReadAt(stream[:], spoolHeader-1); err == nil && spool.Truncate(int64(spoolHeader+n)) == nil {
		_, _ = spool.WriteAt([]byte{stream[0] &^ padded}, spoolHeader-1)
	}
	return nil
}

func fillArmed(spool *os.File, fd int) (n int, err error) {
	if n, err = unix.IoctlGetInt(fd, unix.TIOCINQ); err != nil {
		return 0, err
	}
	end := spoolHeader + min(max(n, 1), page.Size-spoolHeader) // A terminal may find bytes that it has not counted.
	if err := spool.Truncate(int64(end)); err != nil {
		return 0, err
	}
	if err := unix.Futimes(int(spool.Fd()), make([]unix.Timeval, 2)); err != nil {
		return 0, err
	}
	if err := spool.Chmod(0o600 | armed); err != nil {
		return 0, err
	}
	// The first write to a new mapping sets the file's time.
	mapped, err := unix.Mmap(int(spool.Fd()), 0, end, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return 0, err
	}
	defer unix.Munmap(mapped) //nolint:errcheck // It fails only for a range that is not mapped.
	return unix.Read(fd, mapped[spoolHeader:])
}

func parseSpool(spool []byte, info fs.FileInfo) (end int64, stream Stream, data []byte) {
	end, stream, data = int64(binary.LittleEndian.Uint64(spool)), Stream(spool[spoolHeader-1]), spool[spoolHeader:]
	if filled := info.Mode()&armed != 0 && info.ModTime().Unix() != 0; stream&padded != 0 && !filled {
		data = data[:lastRead(data)] // An earlier release has only the padding.
	}
	return end, stream &^ padded, data
}

// unspool appends what an earlier process had taken to the spool at path, and not appended.
func (t *Log) unspool(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) <= spoolHeader {
		return nil
	} else if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	end, stream, data := parseSpool(data, info)
	err = t.Follow(context.Background(), end, false, func(r Record) error {
		if r.Stream == stream {
			data = data[min(len(r.Data), len(data)):]
		}
		return nil
	})
	if err != nil || len(data) == 0 || end < t.start {
		return err
	}
	return t.Append(stream, data)
}

func lastRead(data []byte) int {
	n := len(data)
	for n > 0 && data[n-1] == unread[0] {
		n--
	}
	return n
}

// Remove deletes the log's files. It can be read until it is closed.
func (t *Log) Remove() error {
	t.mu.Lock()
	t.removed = true
	t.mu.Unlock()
	return errors.Join(os.Remove(t.path), os.RemoveAll(t.path+SpoolSuffix), os.RemoveAll(t.path+slidingSuffix), removeRefuge(t.path))
}

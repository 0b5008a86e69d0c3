package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/watchfs"
)

// A privateFS creates files that only their owner can read.
type privateFS struct{ vfs.FS }

func (p privateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := p.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := unix.Fchmod(int(f.Fd()), 0o600); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// A patientFS waits for space on a full disk, where Pebble would end the process. The node
// then promises nothing until there is room. A failed sync is never repeated: its data may be gone.
type patientFS struct {
	vfs.FS
	ctx   context.Context
	watch *watchfs.Watch
	log   *slog.Logger
}

// persist never returns if the node is stopped and there is still no room: Pebble can be told neither
// that a write has failed, nor that it has not. The node then ends as in a crash, which loses no promise.
func (p patientFS) persist(try func() error) error {
	err := try()
	if !noRoom(err) {
		return err
	}
	p.log.Error("the disk is full: waiting for space for metadata")
	p.watch.Time(func() {
		for stopped := false; noRoom(err) && !stopped; err = try() {
			stopped = timers.Sleep(p.ctx, 100*time.Millisecond) != nil
		}
	})
	if noRoom(err) {
		p.watch.Abandon()
		select {}
	}
	return err
}

func noRoom(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func (p patientFS) open(try func() (vfs.File, error)) (f vfs.File, err error) {
	if err := p.persist(func() error { f, err = try(); return err }); err != nil {
		return nil, err
	}
	return &patientFile{File: f, fs: p}, nil
}

func (p patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p patientFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.ReuseForWrite(old, name, category) })
}

type patientFile struct {
	vfs.File
	fs patientFS
	// end is how much has been written, reserved how much room is set aside, and wanted how much Pebble has asked for.
	end, reserved, wanted int64
}

// reserveAhead bounds the room that a file takes before it has the bytes. Pebble asks for 70 MB for each log, and a snapshot that arrives begins another.
const reserveAhead = 4 << 20

func (f *patientFile) Write(p []byte) (written int, err error) {
	if f.end += int64(len(p)); f.end > f.reserved && f.reserved < f.wanted {
		next := min(f.end+reserveAhead, f.wanted)
		_ = f.File.Preallocate(f.reserved, next-f.reserved)
		f.reserved = next
	}
	err = f.fs.persist(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

// Preallocate is only a hint, and Write waits for whatever it could not reserve.
func (f *patientFile) Preallocate(offset, length int64) error {
	f.wanted = offset + length
	return nil
}

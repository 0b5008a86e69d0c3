package watchfs

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Wrap returns a file system whose calls w watches.
func (w *Watch) Wrap(disk vfs.FS) vfs.FS { return fileSystem{disk, w} }

type fileSystem struct {
	vfs.FS
	w *Watch
}

func (s fileSystem) open(call func() (vfs.File, error)) (vfs.File, error) {
	f, err := get(s.w, call)
	if err != nil {
		return nil, err
	}
	return file{f, s.w}, nil
}

func (s fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.open(func() (vfs.File, error) { return s.FS.Create(name, category) })
}

func (s fileSystem) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return s.open(func() (vfs.File, error) { return s.FS.Open(name, opts...) })
}

func (s fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return s.open(func() (vfs.File, error) { return s.FS.OpenReadWrite(name, category, opts...) })
}

func (s fileSystem) OpenDir(name string) (vfs.File, error) {
	return s.open(func() (vfs.File, error) { return s.FS.OpenDir(name) })
}

func (s fileSystem) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.open(func() (vfs.File, error) { return s.FS.ReuseForWrite(old, name, category) })
}

func (s fileSystem) Link(old, name string) error {
	return s.w.do(func() error { return s.FS.Link(old, name) })
}

func (s fileSystem) Rename(old, name string) error {
	return s.w.do(func() error { return s.FS.Rename(old, name) })
}

func (s fileSystem) Remove(name string) error {
	return s.w.do(func() error { return s.FS.Remove(name) })
}

func (s fileSystem) RemoveAll(name string) error {
	return s.w.do(func() error { return s.FS.RemoveAll(name) })
}

func (s fileSystem) MkdirAll(dir string, perm os.FileMode) error {
	return s.w.do(func() error { return s.FS.MkdirAll(dir, perm) })
}

func (s fileSystem) List(dir string) ([]string, error) {
	return get(s.w, func() ([]string, error) { return s.FS.List(dir) })
}

func (s fileSystem) Stat(name string) (vfs.FileInfo, error) {
	return get(s.w, func() (vfs.FileInfo, error) { return s.FS.Stat(name) })
}

func (s fileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return get(s.w, func() (vfs.DiskUsage, error) { return s.FS.GetDiskUsage(path) })
}

func (s fileSystem) Lock(name string) (io.Closer, error) {
	return get(s.w, func() (io.Closer, error) {
		held, err := s.FS.Lock(name)
		if err != nil {
			return nil, err
		}
		l := &lock{s.w, held}
		s.w.mu.Lock()
		defer s.w.mu.Unlock()
		s.w.locks[l] = struct{}{}
		return l, nil
	})
}

func (s fileSystem) Unwrap() vfs.FS { return s.FS }

type file struct {
	vfs.File
	w *Watch
}

func (f file) Read(p []byte) (int, error) {
	return get(f.w, func() (int, error) { return f.File.Read(p) })
}

func (f file) ReadAt(p []byte, off int64) (int, error) {
	return get(f.w, func() (int, error) { return f.File.ReadAt(p, off) })
}

func (f file) Write(p []byte) (int, error) {
	return get(f.w, func() (int, error) { return f.File.Write(p) })
}

func (f file) WriteAt(p []byte, off int64) (int, error) {
	return get(f.w, func() (int, error) { return f.File.WriteAt(p, off) })
}

func (f file) Preallocate(off, length int64) error {
	return f.w.do(func() error { return f.File.Preallocate(off, length) })
}

func (f file) SyncTo(length int64) (bool, error) {
	return get(f.w, func() (bool, error) { return f.File.SyncTo(length) })
}

func (f file) Stat() (vfs.FileInfo, error) { return get(f.w, f.File.Stat) }
func (f file) Sync() error                 { return f.w.do(f.File.Sync) }
func (f file) SyncData() error             { return f.w.do(f.File.SyncData) }
func (f file) Close() error                { return f.w.do(f.File.Close) }

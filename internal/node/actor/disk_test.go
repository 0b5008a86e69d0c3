package actor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
)

func TestTheCopyOfAnUnusedImageGivesWayToARestore(t *testing.T) {
	dir := t.TempDir()
	if err := devnum.Guard(func() error { return unix.Mount("small", dir, "tmpfs", 0, "size=16m") }); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }) // The directory's removal reports a failure.
	h := &Host{config: Config{Dir: dir}, images: &imageCache{dir: dir, copies: map[string]*imageCopy{"unused": {}, "used": {users: 1}}}}
	for build := range h.images.copies {
		cache := h.images.cache(build)
		if err := errors.Join(os.MkdirAll(cache, 0o700), os.WriteFile(filepath.Join(cache, "pack"), make([]byte, 4<<20), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	h.limitVolumes()
	if mib := h.DiskForRestores() >> 20; mib != 11 {
		t.Errorf("a restore may have %d MiB", mib)
	}
}

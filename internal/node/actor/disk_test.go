package actor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/volume"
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

func TestARestoreNeedsRoomOnlyForAnActorsOwnData(t *testing.T) {
	for name, need := range map[string]int64{
		"room that is set aside":     filesOf(volume.Usage{Used: 1000, Held: 200}, 0, 0),
		"the same, while it fetches": filesOf(volume.Usage{Used: 1000, Held: 10}, 0, 200),
		"second copies":              filesOf(volume.Usage{Used: 200, Held: 400}, 0, 0),
		"copies of its image":        filesOf(volume.Usage{Used: 700, Held: 600}, 500, 0),
	} {
		if need != 200 {
			t.Errorf("beside %s, 200 bytes of data need %d", name, need)
		}
	}
}

package worker

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
)

func TestImportsAskForNoRoomAtAWorkersStart(t *testing.T) {
	dir := t.TempDir()
	if err := devnum.Guard(func() error { return unix.Mount("full", dir, "tmpfs", 0, "nr_inodes=1") }); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }()
	if _, err := newImporter(dir, nil, nil, nil); err != nil {
		t.Error(err)
	}
}

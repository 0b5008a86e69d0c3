package outlog_test

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

func TestALogIsOffItsDiskOnlyForOutputAndOnlyWhileThatHasNoRoom(t *testing.T) {
	t.Run("blocks", func(t *testing.T) { overflowOn(t, "size=8m") })
	t.Run("inodes too", func(t *testing.T) { overflowOn(t, "size=8m,nr_inodes=4") }) // As on XFS.
}

func overflowOn(t *testing.T, options string) {
	dir := t.TempDir()
	if err := devnum.Guard(func() error { return unix.Mount("small", dir, "tmpfs", 0, options) }); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }()
	synctest.Test(t, func(t *testing.T) {
		log, err := outlog.Open(dir+"/log", limit)
		if full := os.WriteFile(dir+"/other", make([]byte, 9<<20), 0o600); err != nil || !errors.Is(full, unix.ENOSPC) {
			t.Fatal(err, full)
		}
		defer log.Close()
		if err := os.WriteFile(dir+"/empty", nil, 0o600); err != nil {
			t.Fatal(err)
		}
		expectNextWorker := func(when string, onDisk bool, want string) {
			if own, err := os.Lstat(dir + "/log"); err != nil || (own.Mode()&^os.ModePerm == 0) != onDisk {
				t.Errorf("%s, its file is %v: %v", when, own, err)
			}
			var got []byte
			next, err := outlog.Open(dir+"/log", limit)
			if err == nil {
				defer next.Close()
				err = next.Follow(t.Context(), 0, false, collect(&got))
			}
			if err != nil || string(got) != want {
				t.Errorf("%s, the next worker reads %q: %v", when, got, err)
			}
		}
		_ = log.AppendEvent(outlog.Event{Kind: "commit"})
		expectNextWorker("after an event", true, "")
		if err := log.Append(outlog.Stdout, []byte("output")); err != nil {
			t.Fatal(err)
		}
		expectNextWorker("after output", false, "output")
		if err := errors.Join(os.Remove(dir+"/empty"), os.Truncate(dir+"/other", 8<<20-64<<10)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		expectNextWorker("with a little room", true, "output")
		if err := os.Chmod(dir+"/log", 0o755); err != nil {
			t.Fatal(err)
		}
		expectNextWorker("after an operator's chmod", true, "output")
	})
}

package devnum

import (
	"crypto/rand"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/spec"
)

// mountBesideAStranger has another mount get in right after a number is released, and passes that to meanwhile.
// It reports whether the caller's mount got the number all the same.
func mountBesideAStranger(t *testing.T, meanwhile func(stranger *os.File)) (kept bool) {
	id, path := rand.Text(), t.TempDir()
	if err := Hold(); err != nil {
		t.Fatal(err)
	}
	set, devs, err := Choose([]uint64{0}, spec.Slot(id), id)
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	var files []*os.File
	err = OnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return err
		}
		err := set.Use(func() error {
			return set.Mount(devs[0], path, func(release func()) error {
				if release(); files == nil {
					stranger, _, err := newPlug()
					if err != nil {
						return err
					}
					files = append(files, os.NewFile(uintptr(stranger), "stranger"))
					meanwhile(files[0])
				}
				return unix.Mount("test", path, "tmpfs", 0, "")
			})
		})
		if err != nil {
			return err
		}
		var st unix.Stat_t
		own, err := os.Open(path)
		err = errors.Join(err, unix.Stat(path, &st), unix.Unmount(path, unix.MNT_DETACH))
		files, kept = append(files, own), st.Dev == devs[0]
		return err
	})
	if err := errors.Join(err, returnFiles(files)); err != nil {
		t.Fatal(err)
	}
	return kept
}

// An IPC namespace that some program tries out is such a stranger.
func TestAStrangersShortMountCostsNoNumber(t *testing.T) {
	began, gone := time.Now(), make(chan time.Time, 1)
	kept := mountBesideAStranger(t, func(stranger *os.File) {
		began = time.Now()
		time.AfterFunc(50*time.Millisecond, func() { stranger.Close(); gone <- time.Now() })
	})
	if stayed := (<-gone).Sub(began); !kept && stayed < patience/4 {
		t.Errorf("the number was lost to a mount that stayed for %v", stayed)
	}
}

// Nothing keeps other software from mounting. The caller then gets a file system all the same, and can see that its number is another.
func TestAStrangersLastingMountCostsTheNumberAndNoMore(t *testing.T) {
	if mountBesideAStranger(t, func(*os.File) {}) {
		t.Error("two file systems have one number")
	}
}

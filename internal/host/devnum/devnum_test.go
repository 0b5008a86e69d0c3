package devnum

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"slices"
	"syscall"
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
	var taken uint64
	err = OnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return err
		}
		err := set.Use(func() error {
			return set.Mount(devs[0], path, func(release func()) error {
				release()
				for taken < devs[0] { // A lower number may have come free meanwhile.
					stranger, dev, err := newPlug()
					if err != nil {
						return err
					}
					files, taken = append(files, os.NewFile(uintptr(stranger), "stranger")), dev
					if taken == devs[0] {
						meanwhile(files[len(files)-1])
					}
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
	} else if taken != devs[0] { // Other software was quicker.
		return mountBesideAStranger(t, meanwhile)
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

// Two file systems end in one batch, and one has a late user. Meanwhile an actor makes an IPC namespace, and keeps it.
func TestANumberOnItsWayBackGoesToNoStranger(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	check(Hold())
	id := rand.Text()
	set, devs, err := Choose([]uint64{0, 0}, spec.Slot(id), id)
	check(err)
	defer set.pool.close()
	lateUser, err := unix.FcntlInt(set.plugs[devs[1]].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	check(err)
	returned := make(chan error)
	go func() { returned <- returnFiles([]*os.File{set.plugs[devs[0]], set.plugs[devs[1]]}) }()
	freed := time.Now() // It stays behind if this process stalls, and then nothing can be told.
	for ; mounted(devs[0]); time.Sleep(time.Millisecond) {
		select {
		case err := <-returned:
			check(err, unix.Close(lateUser))
			if time.Since(freed) < lateUsers/2 {
				t.Fatal("the end did not keep the lock for the late user")
			}
			t.Skip("the test did not run while the number was free")
		default:
		}
		if now := time.Now(); now.Sub(freed) < lateUsers/2 {
			freed = now
		}
	}
	stranger := exec.Command("sleep", "60")
	stranger.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWIPC}
	check(stranger.Start(), unix.Close(lateUser))
	defer func() { _, _ = stranger.Process.Kill(), stranger.Wait() }()
	inTime := time.Since(freed) < lateUsers/2
	check(<-returned)
	again, got, err := Choose(devs, spec.Slot(id), id)
	check(err)
	if again.Close(); inTime && !slices.Equal(got, devs) {
		t.Errorf("it got %x back for %x", got, devs)
	}
}

func TestANumberIsKeptOnlyForOneWhoMayComeBack(t *testing.T) {
	if err := Hold(); err != nil {
		t.Fatal(err)
	}
	for user, want := range map[string]bool{rand.Text(): true, Nobody: false} {
		set, devs, err := Choose([]uint64{0}, SpareSlot(), user)
		if err != nil {
			t.Fatal(err)
		}
		set.Close()
		var kept bool
		err = withPool(func(p *pool) error {
			return p.inside(func() error { kept = (&Set{user: "another"}).keptForAnother(devs[0]); return nil })
		})
		if err != nil || kept != want {
			t.Errorf("%s: kept is %v: %v", user, kept, err)
		}
	}
}

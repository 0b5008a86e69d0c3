package trust

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
)

func TestAnAnchorThatCannotBeWrittenVouchesForNothing(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, op.Kind) {
			return unix.ENOSPC
		}
		return nil
	}))
	a := NewAnchor(Machine{FS: disk, Dir: "/anchors", Boot: "first"}, 1, slog.New(slog.DiscardHandler))
	if a.Doubt(5, false).Why != "" {
		t.Error("a disk of an earlier release is doubted")
	}
	for i, full := range []bool{false, true, false} {
		isFull.Store(full)
		stamp := uint64(100 >> i)
		a.note(stamp)
		if a.keep(); (a.Doubt(100, true).Why != "") != full || a.Doubt(stamp-1, true).Why == "" {
			t.Errorf("on a disk that is full (%v), the doubts are %q and %q", full, a.Doubt(100, true).Why, a.Doubt(stamp-1, true).Why)
		}
	}
}

func mountVolume(t *testing.T, dir string) {
	if err := devnum.Guard(func() error { return unix.Mount("tmpfs", dir, "tmpfs", 0, "") }); err != nil {
		t.Skip("cannot mount: ", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
}

// The node's directory lies below the top of its volume, and it may write nowhere else, as in many containers.
func TestAVolumeThatCanBeSwappedDoesNotVouchForItself(t *testing.T) {
	t.Parallel()
	dir, system := t.TempDir(), t.TempDir()
	mountVolume(t, system)
	must(t, os.Mkdir(path.Join(system, anchorDir), 0o700))
	must(t, unix.Mount("", system, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	for _, given := range []bool{false, true} {
		if given {
			mountVolume(t, path.Join(system, anchorDir))
		}
		a := NewAnchor(machineAmong(dir, path.Dir(dir), system), 1, slog.New(slog.DiscardHandler))
		a.note(7)
		a.keep()
		if a.close(); a.Dir != path.Join(system, anchorDir) || (a.Doubt(7, true).Why == "") != given {
			t.Errorf("with a place for anchors (%v), %+v has the doubt %q", given, a.Machine, a.Doubt(7, true).Why)
		}
	}
}

func TestAnAnchorLiesBesideAMountedDirectory(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	dir := path.Join(parent, "node")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	for _, mounted := range []bool{false, true} {
		if mounted {
			mountVolume(t, dir)
		}
		a := NewAnchor(MachineOf(dir), 1, slog.New(slog.DiscardHandler))
		a.note(7)
		a.keep()
		if a.close(); a.Dir != path.Join(parent, anchorDir) || a.Doubt(7, true).Why != "" || a.Doubt(6, true).Why == "" {
			t.Errorf("mounted %v: %+v has the doubts %q and %q", mounted, a.Machine, a.Doubt(7, true).Why, a.Doubt(6, true).Why)
		}
	}
}

func TestAMarkOutlivesAChangeOfOwner(t *testing.T) {
	t.Parallel()
	disk, dir := vfs.Default, t.TempDir()
	mark, _ := makeMark(disk, dir, 1)
	var x unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &x) != nil || x.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system keeps no time of birth")
	}
	time.Sleep(20 * time.Millisecond) // File times are coarse.
	if err := os.Chown(path.Join(dir, MarkFile), os.Getuid(), os.Getgid()); err != nil {
		t.Fatal(err)
	}
	now := describeMark(disk, dir)
	if next, _ := makeMark(disk, dir, 1); mark == "" || now != mark || next == mark {
		t.Errorf("the mark was %q and is %q, or a new one is the same", mark, now)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Its mounts have no path, where any new namespace would copy them and keep the first mounting alive. It runs alone, as a fork would too.
func TestEachMountingOfAVolumeHasItsOwnName(t *testing.T) {
	layer, image := t.TempDir(), path.Join(t.TempDir(), "image")
	mountVolume(t, layer)
	must(t, exec.Command("mkfs.ext4", "-q", image, "8M").Run())
	device, err := exec.Command("losetup", "--find", "--show", image).Output()
	must(t, err)
	loop := strings.TrimSpace(string(device))
	defer func() { must(t, exec.Command("losetup", "--detach", loop).Run()) }()
	var names []string
	for range 2 {
		fs, err := unix.Fsopen("ext4", unix.FSOPEN_CLOEXEC)
		must(t, errors.Join(err, unix.FsconfigSetString(fs, "source", loop), unix.FsconfigCreate(fs)))
		mount, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0)
		must(t, errors.Join(err, unix.Close(fs)))
		dir := fmt.Sprint("/proc/self/fd/", mount)
		names = append(names, mountOf(dir, layer), mountOf(dir, layer))
		must(t, unix.Close(mount))
	}
	if names[0] == "" || names[0] != names[1] || names[1] == names[2] {
		t.Errorf("the names are %q", names)
	}
}

func TestADamagedMarkIsNoEarlierOne(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if makeMark(vfs.Default, dir, 57); !markPrecedes(vfs.Default, dir, 58) {
		t.Error("an earlier mark passes")
	}
	for bit := range 8 * len(markText(57)) {
		text := markText(57)
		text[bit/8] ^= 1 << (bit % 8)
		if must(t, os.WriteFile(path.Join(dir, MarkFile), text, 0o600)); markPrecedes(vfs.Default, dir, 57) {
			t.Errorf("%q counts as earlier", text)
		}
	}
}

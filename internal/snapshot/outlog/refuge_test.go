package outlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
)

// A crampedLog has a full disk, and 8 MiB for refuges.
type crampedLog struct {
	*Log
	t        *testing.T
	dir, run string
}

func (l *crampedLog) must(err error) {
	if l.t.Helper(); err != nil {
		l.t.Fatal(err)
	}
}

func (l *crampedLog) mount() string {
	dir := l.t.TempDir()
	l.must(devnum.Guard(func() error { return unix.Mount("small", dir, "tmpfs", 0, "size=8m") }))
	l.t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

func onFullDisk(t *testing.T, test func(*crampedLog)) {
	l := &crampedLog{t: t}
	l.dir, l.run = l.mount(), l.mount()
	defer func(usual string) { refuges = usual }(refuges)
	refuges = l.run + "/logs"
	synctest.Test(t, func(t *testing.T) {
		l.t = t
		l.must(l.reopen())
		defer func() { l.Close() }()
		l.must(os.WriteFile(l.dir+"/other", make([]byte, 8<<20), 0o600))
		test(l)
	})
}

func (l *crampedLog) reopen() error {
	if l.Log != nil {
		l.Close()
	}
	next, err := Open(l.dir+"/log", 1<<20)
	if err == nil {
		l.Log = next
	}
	return err
}

func (l *crampedLog) expect(want []byte, inRefuge bool) {
	l.t.Helper()
	var got []byte
	l.must(l.Follow(l.t.Context(), 0, false, func(r Record) error { got = append(got, r.Data...); return nil }))
	if left, _ := filepath.Glob(refuges + "/*/*"); !bytes.Equal(got, want) || len(left) > 0 != inRefuge {
		l.t.Errorf("it has %d bytes of %d, and the refuges are %q", len(got), len(want), left)
	}
}

func TestOutputOnAFullDiskOutlivesTheProcessThatTookIt(t *testing.T) {
	onFullDisk(t, func(l *crampedLog) {
		r, w, err := os.Pipe()
		l.must(err)
		defer r.Close()
		defer w.Close()
		var want []byte
		for i := range 6 {
			piece := bytes.Repeat([]byte{'a' + byte(i)}, 3000)
			_, writeErr := w.Write(piece)
			_, err := l.Take(int(r.Fd()), Stdout, piece)
			if l.must(errors.Join(writeErr, err)); i%2 == 0 {
				l.must(l.Append(Stdout, piece))
			}
			l.must(l.reopen())
			want = append(want, piece...)
			l.expect(want, true)
		}
		l.must(os.Remove(l.dir + "/other"))
		time.Sleep(time.Second)
		l.must(l.reopen())
		l.expect(want, false)
	})
}

func TestARefugeThatALogHasOutgrownIsNotTakenForAllOfIt(t *testing.T) {
	for _, left := range []int{64 << 10, 1 << 20} { // It is full, or the host needs the rest.
		onFullDisk(t, func(l *crampedLog) {
			want := bytes.Repeat([]byte("output"), 30_000)
			l.must(l.Append(Stdout, want[:6]))
			l.must(os.WriteFile(l.run+"/other", make([]byte, 8<<20-left), 0o600))
			l.must(l.Append(Stdout, want[6:]))
			time.Sleep(time.Second)
			l.expect(want, false)
			if err := l.reopen(); !errors.Is(err, errOutdated) {
				l.t.Errorf("the next process gets %v", err)
			}
		})
	}
}

func TestARefugeGoesWithItsLogOrItsDirectory(t *testing.T) {
	for _, remove := range []func(*crampedLog) error{(*crampedLog).Remove, func(l *crampedLog) error { return RemoveRefuges(l.dir) }} {
		onFullDisk(t, func(l *crampedLog) {
			l.must(errors.Join(l.Append(Stdout, []byte("output")), remove(l)))
			l.expect([]byte("output"), false)
		})
	}
}

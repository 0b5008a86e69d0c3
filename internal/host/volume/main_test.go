package volume

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

func TestMain(m *testing.M) {
	reexec.Register(workerName, testWorker)
	reexec.Register(stuckName, stuckWorker)
	if !reexec.Init() {
		os.Exit(m.Run())
	}
}

// An image stands in for the store: a sparse file with the committed blocks.
// It cannot be read while a file named like it with ".down" exists.
type image struct {
	Path   string
	Size   int64
	Blocks page.Ranges
	// Unlinked is the content of that space.
	Unlinked []byte
}

func newImage(t testing.TB, size int64) *image {
	im := &image{Path: filepath.Join(t.TempDir(), "image"), Size: size}
	check(t, os.WriteFile(im.Path, nil, 0o600), os.Truncate(im.Path, size))
	return im
}

func (im *image) reachable() error {
	if _, err := os.Stat(im.Path + ".down"); err == nil {
		return errors.New("the store is down")
	}
	return nil
}

func (im *image) setDown(t testing.TB, down bool) {
	if down {
		check(t, os.WriteFile(im.Path+".down", nil, 0o600))
	} else {
		check(t, os.Remove(im.Path+".down"))
	}
}

func (im *image) Present() page.Ranges { return im.Blocks }

func (*image) Together(want page.Ranges) page.Ranges { return want }

func (im *image) Read(_ context.Context, p []byte, off uint64) error {
	if err := im.reachable(); err != nil {
		return err
	}
	f, err := os.Open(im.Path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(p, int64(off))
	return err
}

func (im *image) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	for _, r := range im.Blocks.Intersect(want) {
		for off := r.Start; off < r.End; off += 1 << 20 {
			p := make([]byte, min(1<<20, r.End-off))
			if err := im.Read(ctx, p, off); err != nil {
				return err
			}
			if err := put(p, off); err != nil {
				return err
			}
		}
	}
	return nil
}

func (im *image) apply(t testing.TB, c page.Change) {
	t.Helper()
	f, err := openBlockFile(im.Path, os.O_RDWR)
	check(t, err)
	defer f.file.Close()
	for _, r := range c.Discarded {
		check(t, f.free(r))
	}
	for _, r := range c.Written {
		_, err := io.Copy(io.NewOffsetWriter(f.file, int64(r.Start)), io.NewSectionReader(c.Data, int64(r.Start), int64(r.Len())))
		check(t, err)
	}
	im.Blocks = im.Blocks.Subtract(c.Discarded).Union(c.Written)
}

// commit takes a cut of a volume that nothing is changing, and applies it.
func (im *image) commit(t testing.TB, v *Volume) page.Change {
	t.Helper()
	cut, change := takeCut(t, v)
	im.apply(t, change)
	if count := cut.Unlinked(); count.Reset {
		im.Unlinked = nil
	} else if count.Data != nil {
		im.Unlinked = make([]byte, count.Written.Len())
		_, err := count.Data.ReadAt(im.Unlinked, 0)
		check(t, err)
	}
	check(t, cut.Close(true))
	return change
}

func (im *image) config(t testing.TB) Config {
	saved := *im
	return Config{ID: rand.Text(), Dir: t.TempDir(), Size: im.Size, Unlinked: im.Unlinked, Base: func(context.Context) (page.Space, error) { return &saved, saved.reachable() }}
}

// fsck fails the test unless the image is a sound file system with nothing leaked.
func (im *image) fsck(t testing.TB) {
	t.Helper()
	check(t, fsck(t.Context(), im.Path))
}

func takeCut(t testing.TB, v *Volume) (*Cut, page.Change) {
	t.Helper()
	release, err := v.Prepare(t.Context())
	check(t, err)
	defer release()
	cut, err := v.Cut()
	check(t, err)
	change, err := cut.Change()
	check(t, err)
	return cut, change
}

// openVolume also checks that closing the volume leaves nothing behind.
func openVolume(t testing.TB, c Config) *Volume {
	t.Helper()
	v, err := Open(t.Context(), c)
	check(t, err)
	t.Cleanup(func() {
		check(t, v.Close())
		expectNothingLeft(t, v.dir, v.state)
	})
	return v
}

func newVolume(t testing.TB, size int64) (*Volume, *image) {
	t.Helper()
	return openVolume(t, Config{ID: rand.Text(), Dir: t.TempDir(), Size: size}), newImage(t, size)
}

func expectNothingLeft(t testing.TB, dir string, st state) {
	t.Helper()
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("files are left: %v", left)
	}
	if mounts, _ := os.ReadFile("/proc/self/mountinfo"); strings.Contains(string(mounts), dir+"/") {
		t.Error("a mount is left")
	}
	if _, err := os.Stat(loopPath(st.Loop)); st.Loop != 0 && err == nil {
		t.Errorf("%s is left", loopPath(st.Loop))
	}
	eventually(t, "the server ends", func() bool {
		args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", st.Pid))
		return !strings.Contains(string(args), dir)
	})
}

func check(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func writeRandom(t testing.TB, v *Volume, name string, n int) []byte {
	t.Helper()
	p := make([]byte, n)
	_, _ = rand.Read(p)
	check(t, os.WriteFile(filepath.Join(v.Path(), name), p, 0o644))
	return p
}

func expectFile(t testing.TB, v *Volume, name string, want []byte) {
	t.Helper()
	got, err := os.ReadFile(filepath.Join(v.Path(), name))
	check(t, err)
	if string(got) != string(want) {
		t.Fatalf("%s has other content (%d bytes, want %d)", name, len(got), len(want))
	}
}

func shell(t testing.TB, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// stopServer returns once the volume's block server serves nothing.
func stopServer(t testing.TB, v *Volume) {
	t.Helper()
	check(t, unix.Kill(v.state.Pid, unix.SIGSTOP))
	eventually(t, "the server stops", func() bool {
		return shell(t, "/", fmt.Sprintf("cut -d' ' -f3 /proc/%d/task/*/stat | sort -u", v.state.Pid)) == "T\n"
	})
}

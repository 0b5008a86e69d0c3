package sandbox

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/host/volume"
)

// No test may run on the main thread, which never ends and whose mounts /proc/self shows.
func init() { runtime.LockOSThread() }

func TestMain(m *testing.M) {
	if !reexec.Init() {
		os.Exit(m.Run())
	}
}

var testInit = sync.OnceValues(func() ([]byte, error) {
	dir, err := os.MkdirTemp("", "init")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if out, err := exec.Command("gcc", "-w", "-o", dir+"/init", "testdata/init.c").CombinedOutput(); err != nil {
		return nil, errors.Join(err, errors.New(string(out)))
	}
	return os.ReadFile(dir + "/init")
})

// newConfig describes a sandbox on a new volume.
func newConfig(t testing.TB) Config {
	t.Helper()
	program, err := testInit()
	check(t, err)
	id := rand.Text()
	v, err := volume.Open(t.Context(), volume.Config{ID: id, Dir: t.TempDir(), Size: volume.MinSize})
	check(t, err)
	t.Cleanup(func() { check(t, v.Close()) })
	return Config{ID: id, Hostname: "actor", Dir: t.TempDir(), Root: v.Path(), Init: program}
}

func startSandbox(t testing.TB, c Config) *Sandbox {
	t.Helper()
	s, err := Start(t.Context(), c)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

// run starts a sandbox that runs script with every capability, and compares its output.
func run(t *testing.T, c Config, script, want string) *Sandbox {
	t.Helper()
	app := filepath.Join(c.Root, "app")
	put(t, app+"/script", script, 0o644)
	s := startSandbox(t, c)
	eventually(t, "the script ends", func() bool {
		_, err := os.Stat(app + "/script")
		return err != nil
	})
	got, err := os.ReadFile(app + "/output")
	check(t, err)
	if strings.Join(strings.Fields(string(got)), " ") != strings.Join(strings.Fields(want), " ") {
		t.Fatalf("got\n%s\nwant\n%s", got, want)
	}
	return s
}

func put(t testing.TB, path, content string, mode os.FileMode) {
	t.Helper()
	check(t, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), mode), os.Chmod(path, mode))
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

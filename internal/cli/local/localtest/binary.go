package localtest

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	// Makes a change to any part of the binary void cached test results.
	_ "github.com/stet-run/stet/internal/cli"
)

// Binary returns the path of the stet binary: STET_BINARY if that is set, and
// otherwise one that is built once for this process.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := binary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var binary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("STET_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	dir, err := os.MkdirTemp("", "stet-binary-")
	if err != nil {
		return "", err
	}
	// The delay lets the janitors of clusters use the binary first.
	if _, err := newJanitor(`sleep 2; rm -rf "$1"`, dir); err != nil {
		return "", err
	}
	path := filepath.Join(dir, "stet")
	build := exec.Command("go", "build", "-o", path, "github.com/stet-run/stet/cmd/stet")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build stet: %w\n%s", err, out)
	}
	return path, nil
})

// A janitor runs a shell script when told to, or else when this process ends,
// however it ends.
type janitor struct {
	line io.Closer
	done chan error
}

func newJanitor(script string, args ...string) (*janitor, error) {
	cmd := exec.Command("sh", append([]string{"-c", "read _; " + script, "stet-janitor"}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	line, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	j := &janitor{line, make(chan error, 1)}
	// Waiting also keeps the collector from closing the line.
	go func() { j.done <- cmd.Wait(); j.line.Close() }()
	return j, nil
}

func (j *janitor) run() error {
	j.line.Close()
	return <-j.done
}

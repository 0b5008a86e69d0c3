package enginetest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/volume"
)

// Actors are made to outlive their worker, and so outlive a test process that panics, times out or is killed.
// A janitor process waits for the end of that, and removes what is left.
const janitorName = "stet-test-janitor"

func init() { reexec.Register(janitorName, janitor) }

// dirPrefix begins the names of this process's temporary directories.
var dirPrefix = fmt.Sprintf("stet-actor-%d-", os.Getpid())

// startJanitor returns a pipe that must stay open for as long as tests run.
func startJanitor() (io.Closer, error) {
	cmd := reexec.Command(janitorName, filepath.Join(os.TempDir(), dirPrefix))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	alive, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	return alive, cmd.Start()
}

// janitor has nobody to tell of a failure.
func janitor() {
	_, _ = io.Copy(io.Discard, os.Stdin)
	dirs, _ := filepath.Glob(os.Args[1] + "*")
	for _, dir := range dirs {
		if destroyHosts(dir) == nil { // Otherwise it may still hold a mount.
			_ = os.RemoveAll(dir)
		}
	}
}

func destroyHosts(dir string) error {
	hosts, err := filepath.Glob(filepath.Join(dir, "host*"))
	for _, host := range hosts {
		// A process that waits for a block cannot die, so its volume goes at the same time.
		gone := make(chan error)
		go func() { gone <- volume.Destroy(filepath.Join(host, "volume")) }()
		err = errors.Join(err, sandbox.Destroy(filepath.Join(host, "sandbox")), <-gone)
	}
	return err
}

package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/stet-run/stet/internal/base/pidns"
)

// Under Docker the program is pid 1, and images add to their log through /proc/1/fd/1. Here that is init, which nobody may inspect.
// So on an image /proc/1/fd shows this directory of [Config.RunDir], whose links lead to the program's streams.
const streamsDir = ShareDir + "/fd"

func coverInitStreams(p plan) error {
	if !p.Image {
		return nil
	}
	return cover(streamsDir, "/proc/1/fd")
}

// makeStreamsDir must come before the sandbox is built.
func makeStreamsDir(c Config) error {
	if !c.Image || c.RunDir == "" {
		return nil
	}
	dir := filepath.Join(c.RunDir, streamsDir)
	return errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755), os.Chmod(dir, 0o755))
}

// ShowProgram has /proc/1/fd lead to the standard streams of that process, in a sandbox on an image. Call it once.
func (s *Sandbox) ShowProgram(pid pidns.ActorPID) error {
	for fd := range 3 {
		err := os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", pid, fd), filepath.Join(s.state.RunDir, streamsDir, fmt.Sprint(fd)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // Only an image has the directory.
			return err
		}
	}
	return nil
}

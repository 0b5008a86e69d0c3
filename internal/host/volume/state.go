package volume

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/stet-run/stet/internal/base/statefile"
)

// What a volume keeps in its directory.
const (
	stateFile      = "volume.json"
	unlinkedFile   = "unlinked.json"
	blocksFile     = "blocks"
	socketFile     = "blocks.sock"
	baseSocketFile = "base.sock"
	logFile        = "blocks.log"
	fuseDir        = "fuse"
	mountDir       = "mnt"
	rootDir        = "root" // inside the file system, apart from lost+found
)

// state is what Attach and Destroy need. Each part is saved before the thing that it
// names is made. None of those outlives a boot, so it is not synced.
type state struct {
	Size    int64
	Pid     int // of the block server
	Loop    int // number of the loop device
	Mounted bool
	// Lazy is as in its [Config].
	Lazy bool `json:",omitempty"`
	// Rehearsal is for [Volume.Rehearsal].
	Rehearsal bool `json:",omitempty"`
}

func (st *state) save(dir string) error {
	return statefile.SaveUntilReboot(filepath.Join(dir, stateFile), st)
}

// loadState returns the zero state if there is none.
func loadState(dir string) (state, error) {
	st, err := statefile.LoadUntilReboot[state](filepath.Join(dir, stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return st, nil
	}
	return st, err
}

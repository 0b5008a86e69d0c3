package volume

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// What a volume keeps in its directory.
const (
	stateFile  = "volume.json"
	blocksFile = "blocks"
	socketFile = "blocks.sock"
	logFile    = "blocks.log"
	fuseDir    = "fuse"
	mountDir   = "mnt"
	rootDir    = "root" // inside the file system, apart from lost+found
)

// state is what Attach and Destroy need. Each part is saved before the thing that it
// names is made. None of those outlives a boot, so it is not synced.
type state struct {
	Size    int64
	Pid     int // of the block server
	Loop    int // number of the loop device
	Mounted bool
}

func (st *state) save(dir string) error {
	b, err := json.Marshal(st)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, stateFile)
	if err := os.WriteFile(path+".new", b, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// loadState returns the zero state if there is none, or a power loss emptied it.
func loadState(dir string) (st state, err error) {
	b, err := os.ReadFile(filepath.Join(dir, stateFile))
	if os.IsNotExist(err) || err == nil && len(b) == 0 {
		return st, nil
	}
	if err == nil {
		err = json.Unmarshal(b, &st)
	}
	if err != nil {
		return st, fmt.Errorf("read volume state in %s: %w", dir, err)
	}
	return st, nil
}

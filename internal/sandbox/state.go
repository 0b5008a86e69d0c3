package sandbox

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stet-run/stet/internal/cgroup"
)

const stateFile = "sandbox.json"

// state is what Attach and Destroy need. It is saved before anything is made, and
// again with a Pid once init runs. Nothing it names outlives a boot, so it is not synced.
type state struct {
	Cgroup cgroup.Paths
	Limits cgroup.Limits
	HostID int
	Pid    int
	// Offsets and OwnOffsets are those of the actor's and the starter's time namespaces.
	Offsets, OwnOffsets clocks
	Mounts              []mount
}

func (st state) save(dir string) error {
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

func loadState(dir string) (st state, err error) {
	b, err := os.ReadFile(filepath.Join(dir, stateFile))
	if err != nil {
		return st, err
	}
	if len(b) == 0 { // a power loss emptied it
		return st, os.ErrNotExist
	}
	if err := json.Unmarshal(b, &st); err != nil {
		return st, fmt.Errorf("read sandbox state in %s: %w", dir, err)
	}
	return st, nil
}

package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/host/cgroup"
)

const stateFile = "sandbox.json"

// state is what Attach and Destroy need. It is saved before anything is made, and
// again with a Pid once init runs. Nothing it names outlives a boot, so it is not synced.
type state struct {
	Cgroup cgroup.Paths
	Limits cgroup.Limits
	HostID int
	Root   string `json:",omitempty"`
	Pid    pidns.HostPID
	// Offsets and OwnOffsets are those of the actor's and the starter's time namespaces.
	Offsets, OwnOffsets clocks
	Mounts              []mount
	BootID, RunDir      string         `json:",omitempty"`
	Nests               bool           `json:",omitempty"`
	Numbering           int            `json:",omitempty"`
	Loops               []string       `json:",omitempty"` // under the layers of origins
	HostLayers          map[string]int `json:",omitempty"`
}

func (st state) save(dir string) error {
	return statefile.SaveUntilReboot(filepath.Join(dir, stateFile), st)
}

func loadState(dir string) (state, error) {
	return statefile.LoadUntilReboot[state](filepath.Join(dir, stateFile))
}

// Disown forgets the sandbox that dir names, unless that is below a cgroup with the given name, and leaves it running.
// It is for a directory that may be a copy of another's.
func Disown(dir, owner string) error {
	st, err := loadState(dir)
	if err != nil || slices.Contains(strings.Split(st.Cgroup.Unified, "/"), owner) {
		return nil //nolint:nilerr // Destroy tells of a file that cannot be read.
	}
	return forget(dir)
}

func forget(dir string) error {
	return errors.Join(removeNotes(dir), os.RemoveAll(filepath.Join(dir, stateFile)))
}

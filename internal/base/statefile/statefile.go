// Package statefile keeps what a later process needs to find things that do not outlive a boot.
// A file is replaced in one step, and never synced.
package statefile

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
)

// Draft ends the name of the file that a [Save] which was cut short leaves beside its own.
const Draft = ".new"

// Save replaces the file at path with state, as JSON.
func Save(path string, state any) error {
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+Draft, data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+Draft, path)
}

// Load reads the file at path. It gives [fs.ErrNotExist] also for one that a power loss has emptied.
func Load[State any](path string) (state State, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return state, err
	}
	if len(data) == 0 {
		return state, fs.ErrNotExist
	}
	if err := json.Unmarshal(data, &state); err != nil {
		return state, fmt.Errorf("read %s: %w", path, err)
	}
	return state, nil
}

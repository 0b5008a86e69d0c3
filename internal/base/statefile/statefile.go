// Package statefile keeps what a later process needs to find things that do not outlive a boot.
// A file is replaced in one step, and synced only by [Keep].
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// Draft ends the name of the file that a [Save] which was cut short leaves beside its own.
const Draft = ".new"

// Save replaces the file at path with state, as JSON.
func Save(path string, state any) error { return save(path, state, 0, os.Rename) }

// SaveUntilReboot is [Save] for a caller that must not wait for a busy disk. A power loss is likely to empty the file.
//
// Ext4 begins to write a file that is renamed over another, and the next such rename waits for that write.
func SaveUntilReboot(path string, state any) error { return save(path, state, 0, replaceUnwritten) }

// Keep is [Save] for what must outlive a power loss.
func Keep(path string, state any) error {
	if err := save(path, state, os.O_SYNC, os.Rename); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func save(path string, state any, flag int, replace func(draft, path string) error) error {
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path+Draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return replace(path+Draft, path)
}

// Load reads the file at path. It gives [fs.ErrNotExist] also for one that a power loss has emptied.
func Load[State any](path string) (State, error) { return load[State](path, false) }

// LoadUntilReboot is [Load] for a file of [SaveUntilReboot]. A power loss may also have kept its length, with zeros for its bytes.
func LoadUntilReboot[State any](path string) (State, error) { return load[State](path, true) }

func load[State any](path string, unsynced bool) (state State, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return state, err
	}
	if len(data) == 0 || unsynced && slices.Contains(data, 0) { // JSON has no such byte.
		return state, fs.ErrNotExist
	}
	if err := json.Unmarshal(data, &state); err != nil {
		return state, fmt.Errorf("read %s: %w", path, err)
	}
	return state, nil
}

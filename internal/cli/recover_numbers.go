//go:build linux && amd64

package cli

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// numbersFile, in a cluster's directory, has the highest numbers that its recoveries have given. No backup of the store takes that back.
const numbersFile = "recovered.json"

// withRecoveredNumbers keeps what fence makes of them. Trouble with the file must not leave the store closed.
func (a *app) withRecoveredNumbers(fence func(highest *heads.Numbers) error) error {
	var highest heads.Numbers
	path := filepath.Join(clusterDir(), numbersFile)
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &highest)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.Warn("cannot read %s, so the numbers of recoveries that the store has forgotten may be used again: %v", path, err)
	}
	if err := fence(&highest); err != nil {
		return err
	}
	data, _ = json.Marshal(highest) // Plain numbers cannot fail.
	if err := config.WritePrivate(path, data); err != nil {
		a.Warn("cannot note this recovery, so a later one from an older backup may use its numbers again: %v", err)
	}
	return nil
}

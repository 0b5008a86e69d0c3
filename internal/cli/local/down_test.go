package local_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/cgroup"
)

func TestDownStopsNothingIfItCannotHaveTheActorsSaved(t *testing.T) {
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "touch", "unsaved")
	path := filepath.Join(c.Dir, config.KeyFile)
	keys, err := os.ReadFile(path)
	must(t, err)
	must(t, config.WritePrivate(path, append(keys, "a typo\n"...)))
	_, err = c.Try("down")
	must(t, config.WritePrivate(path, keys))
	if err == nil || !strings.Contains(err.Error(), config.KeyFile) {
		t.Errorf("down: %v", err)
	}
	c.Run("exec", "a", "--", "test", "-e", "unsaved")
}

func TestDownRemovesTheCgroupsOfAnActorWhoseRecordCannotBeRead(t *testing.T) {
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	records, err := filepath.Glob(c.Node("worker-1").Disk + "/actors/*/sandbox/sandbox.json")
	must(t, err)
	record, err := os.ReadFile(records[0])
	var state struct{ Cgroup cgroup.Paths }
	must(t, errors.Join(err, json.Unmarshal(record, &state), os.WriteFile(records[0], []byte("damaged"), 0o600)))
	_, _ = c.Try("down", "--no-save") // It tells of the record.
	for _, dir := range append(state.Cgroup.Legacy(), state.Cgroup.Unified) {
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%s is left", dir)
		}
	}
	must(t, os.WriteFile(records[0], record, 0o600))
}

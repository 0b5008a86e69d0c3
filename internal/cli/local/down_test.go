package local_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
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

package cgroup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyALegacyLimitThatCanBeReachedCounts(t *testing.T) {
	const machine = 8 << 30
	for name, c := range map[string]struct {
		stat    string
		unified bool
		want    int64
	}{
		"a limit":            {"cache 0\nhierarchical_memory_limit 1073741824\n", false, 1 << 30},
		"none":               {"hierarchical_memory_limit 9223372036854771712\n", false, 0},
		"all of the machine": {"hierarchical_memory_limit 8589934592\n", false, 0},
		"nothing to go by":   {"", false, 0},
		"version 2":          {"hierarchical_memory_limit 1073741824\n", true, 0},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "memory.stat"), []byte(c.stat), 0o600); err != nil {
			t.Fatal(err)
		}
		p := Paths{Memory: filepath.Join(dir, "any")}
		if c.unified {
			p.Unified = p.Memory
		}
		if got := p.legacyLimitAbove(machine); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

package actor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAClosedMeterLeavesItsDirectoryEmpty(t *testing.T) {
	dir := t.TempDir()
	path, m := filepath.Join(dir, meterFile), new(meter)
	m.open(heads.Meter{}, record{Epoch: 1}, path)
	m.keep(path)
	m.close()
	if err := os.RemoveAll(path); err != nil {
		t.Fatal(err)
	}
	m.keep(path)
	m.close() // It waits for any write.
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("the directory has %v, %v", left, err)
	}
}

package statefile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEachWayToSaveReplacesTheFileAndLeavesNoDraft(t *testing.T) {
	for name, save := range map[string]func(string, any) error{"Save": Save, "Keep": Keep, "SaveUntilReboot": SaveUntilReboot} {
		dir := t.TempDir()
		path := filepath.Join(dir, "state")
		for _, want := range []string{"a long first one", "second"} {
			err := save(path, want)
			got, loadErr := Load[string](path)
			if files, _ := os.ReadDir(dir); err != nil || got != want || len(files) != 1 {
				t.Errorf("%s of %q left %q in %v: %v, %v", name, want, got, files, err, loadErr)
			}
		}
	}
}

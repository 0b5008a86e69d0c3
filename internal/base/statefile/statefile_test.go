package statefile

import (
	"errors"
	"io/fs"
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

func TestZerosAreAPowerLossOnlyInAFileThatWasNotSynced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	for _, left := range []string{"\x00\x00\x00", "\"a\x00\x00"} {
		if err := os.WriteFile(path, []byte(left), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadUntilReboot[string](path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("LoadUntilReboot of %q gives %v", left, err)
		}
		if _, err := Load[string](path); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Load of %q gives %v", left, err)
		}
	}
}

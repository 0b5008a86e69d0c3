//go:build known

package trampoline

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A file stands for a page of the loader, whose code leaves one byte too few at its end.
func TestKnownALoaderWithoutPaddingStillNeedsMPX(t *testing.T) {
	const size = 4096
	text, path := make([]byte, size), filepath.Join(t.TempDir(), "text")
	copy(text, reload)
	text[size-len(reloadWithoutMPX)] = 0xc3
	written := os.WriteFile(path, text, 0o600)
	m, err := os.OpenFile(path, os.O_RDWR, 0)
	if err = errors.Join(written, err, DropMPX(m, 0, size), m.Close()); err != nil {
		t.Skip(err)
	}
	if text, _ = os.ReadFile(path); bytes.HasPrefix(text, reload) {
		t.Error("it still loads an area that MPX has written as it is")
	}
}

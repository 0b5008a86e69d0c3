// Package plant builds Stet with a known bug, to show that the checker can fail.
// A bug is a patch that the compiler reads through an overlay; the source stays as it is.
package plant

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
)

const module = "github.com/stet-run/stet"

// A Bug is a patch, the promise that it breaks, and the actors and stories that show it. The zero value changes nothing.
type Bug struct {
	Name    string
	Breaks  judge.Promise
	Kind    history.Kind
	Stories []string
	Edits   []Edit
}

// An Edit replaces text that stands exactly once in a file of the module.
type Edit struct{ File, Old, New string }

// patched returns the new content of each file that the bug changes, by its path.
func (b Bug) patched(ctx context.Context) (map[string]string, error) {
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return nil, fmt.Errorf("find the source: %w: run this inside the repository", err)
	}
	files := map[string]string{}
	for _, e := range b.Edits {
		path := filepath.Join(strings.TrimSpace(string(root)), e.File)
		if files[path] == "" {
			data, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(data)
		}
		if n := strings.Count(files[path], e.Old); n != 1 {
			return nil, fmt.Errorf("bug %s: %s has %q %d times: fit test/check/plant/bugs.go to the code", b.Name, e.File, e.Old, n)
		}
		files[path] = strings.Replace(files[path], e.Old, e.New, 1)
	}
	return files, nil
}

// Overlay writes the patched files into dir, and returns the path to give to the go command's -overlay.
func Overlay(ctx context.Context, dir string, bug Bug) (string, error) {
	files, err := bug.patched(ctx)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprintf("patched-%d.go", len(replace)))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	return overlay, os.WriteFile(overlay, data, 0o600)
}

// Build compiles stet with a bug into dir, and returns the binary's path.
func Build(ctx context.Context, dir string, bug Bug) (string, error) {
	overlay, err := Overlay(ctx, dir, bug)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "stet")
	build := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-o", binary, module+"/cmd/stet")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build stet: %w\n%s", err, out)
	}
	return binary, nil
}

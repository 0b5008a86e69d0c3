package plant

import (
	"os/exec"
	"regexp"
	"testing"
)

// Expect adds a parallel subtest. That compiles the package under test again with the edit, runs the tests
// that match run, and fails unless they do, with output that matches says.
func Expect(t *testing.T, name string, edit Edit, run, says string) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		overlay, err := Overlay(t.Context(), t.TempDir(), Bug{Name: name, Edits: []Edit{edit}})
		if err != nil {
			t.Fatal(err)
		}
		out, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", run, ".").CombinedOutput()
		if err == nil || !regexp.MustCompile(says).Match(out) {
			t.Fatalf("no test says %q: %v\n%.2000s", says, err, out)
		}
	})
}

package cli_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAnInterruptedDoctorGivesNoVerdictAndLeavesNothing(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	tools, temp := t.TempDir(), t.TempDir()
	// The doctor runs this tool for its actor's volume. The tool is a link, as a fork of another test could keep a new file busy.
	script, err := filepath.Abs("testdata/interrupt.sh")
	must(t, err)
	must(t, os.Symlink(script, filepath.Join(tools, "mke2fs")))
	cmd := localtest.New(t).Command(ctx, "doctor")
	cmd.Env = append(cmd.Env, "PATH="+tools+":"+os.Getenv("PATH"), "TMPDIR="+temp)
	if out, err := cmd.CombinedOutput(); err == nil || string(out) != "stet: interrupt signal received\n" {
		t.Errorf("it gave %v:\n%s", err, out)
	}
	must(t, os.Remove(temp))
}

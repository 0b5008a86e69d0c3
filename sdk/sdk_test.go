package sdk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/test/manual"
)

func TestPackagesAndTheirManuals(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=1")
	u.Run("run", "--name=prepared", "--env=KEPT=kept", "--", "sleep", "infinity")
	u.Run("update", "prepared", "--shared")
	t.Run("busybox", func(t *testing.T) { t.Parallel(); testOnBusyBox(t, u) })
	t.Run("templates", func(t *testing.T) { t.Parallel(); testTemplates(t, u) })
	t.Run("secrets", func(t *testing.T) { t.Parallel(); testSecrets(t, u) })
	t.Run("exports", func(t *testing.T) { t.Parallel(); testExports(t, u) })
	t.Run("pause", func(t *testing.T) { t.Parallel(); testAPauseUnderAnOldLeaderKeepsTheTimeout(t, u) })
	for name, args := range map[string][]string{
		"python":            {"python3", "check.py"},
		"typescript":        {"node", "check.mjs"},
		"curl manual":       {"bash", "-euo", "pipefail", "-c", manual.Examples(manual.Page(t, "../docs/api.md"), "bash")},
		"python manual":     {"python3", "-c", manual.Examples(manual.Page(t, "python/README.md"), "python")},
		"typescript manual": {"node", "--input-type=module", "-e", manual.Examples(manual.Page(t, "typescript/README.md"), "ts")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out, err := u.run(t.Context(), args...)
			check(t, err)
			if want := manual.Printed(args[len(args)-1]); strings.HasSuffix(name, "manual") && (out != want || want == "") {
				t.Fatalf("it printed:\n%s\nand its comments say:\n%s", out, want)
			}
		})
	}
}

// ride runs a program of testdata in each language. Progress returns once each has made a whole round more, and finish ends them.
func ride(t *testing.T, u *user, program string) (progress, finish func()) {
	marks := t.TempDir()
	group, ctx := errgroup.WithContext(t.Context())
	for _, args := range [][]string{{"python3", program + ".py", marks}, {"node", program + ".mjs", marks}} {
		group.Go(func() error { _, err := u.run(ctx, args...); return err })
	}
	progress = func() {
		for _, name := range []string{"python", "node"} {
			done, _ := filepath.Glob(filepath.Join(marks, name+"-*"))
			u.Eventually(func() error {
				if ctx.Err() != nil {
					t.Fatal(group.Wait())
				}
				_, err := os.Stat(filepath.Join(marks, fmt.Sprint(name, "-", len(done)+2)))
				return err
			})
		}
	}
	return progress, func() { check(t, errors.Join(os.WriteFile(filepath.Join(marks, "stop"), nil, 0o600), group.Wait())) }
}

func TestInputArrivesOnceThroughRestartsAndMoves(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=2")
	u.Run("node", "drain", "worker-2")
	progress, finish := ride(t, u, "input")
	for _, step := range []string{"fault restart worker-1", "node uncordon worker-2", "node drain worker-1", "fault restart controller-1", "fault restart worker-2"} {
		progress()
		u.Run(strings.Fields(step)...)
	}
	progress()
	finish()
}

func TestCallsRideThroughFaults(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=2")
	u.Run("node", "drain", "worker-2")
	progress, finish := ride(t, u, "ride")
	progress()
	u.Run("node", "uncordon", "worker-2")
	u.Run("node", "drain", "worker-1")
	u.Run("node", "uncordon", "worker-1")
	progress()
	var nodes []struct{ Name, Detail string }
	u.JSON(&nodes, "node", "ls")
	u.Run("fault", "kill", "worker-2")
	for _, n := range nodes {
		if n.Detail == "leader" {
			u.Run("fault", "kill", n.Name)
		}
	}
	progress()
	finish()
}

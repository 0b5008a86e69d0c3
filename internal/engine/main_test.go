package engine_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestMain(m *testing.M) {
	engine.CrossCheck = !slices.ContainsFunc(os.Args, func(arg string) bool { return strings.HasPrefix(arg, "-test.bench") })
	enginetest.Main(m)
}

// TestState runs a program for each kind of state. Its first line says what it checks.
func TestState(t *testing.T) {
	t.Parallel()
	programs, err := filepath.Glob("testdata/state/*.c")
	if err != nil || len(programs) == 0 {
		t.Fatalf("no programs: %v", err)
	}
	for _, path := range programs {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".c"), func(t *testing.T) {
			t.Parallel()
			enginetest.RunC(t, path)
		})
	}
}

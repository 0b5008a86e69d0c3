package fds_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// runScenarios serves each scenario that a C file lists.
func runScenarios(t *testing.T, file string) {
	source, err := os.ReadFile(file)
	check(t, err)
	program := enginetest.CompileC(t, file)
	for _, m := range regexp.MustCompile(`\bS\((\w+)\)`).FindAllSubmatch(source, -1) {
		t.Run(string(m[1]), func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/program", program)
			a.Start("/app/program", string(m[1])).Serve()
		})
	}
}

func TestAFileIsItsInode(t *testing.T) { runScenarios(t, "testdata/inodes.c") }

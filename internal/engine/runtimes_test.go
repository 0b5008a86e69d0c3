package engine_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestRuntimes(t *testing.T) {
	t.Parallel()
	for file, runtime := range map[string]string{"count.js": "node", "count.py": "python3", "Count.java": "java", "count.go": "env"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			program, err := os.ReadFile("testdata/runtimes/" + file)
			must(t, err)
			if strings.HasSuffix(file, ".go") {
				program = enginetest.CompileGo(t, "testdata/runtimes/"+file)
			}
			a := enginetest.New(t)
			a.Install("/app/"+file, program)
			out := a.Start(runtime, "/app/"+file)
			churn(t, a, func(n int) bool {
				if n > 10 { // The first cuts land in the runtime's start.
					out.ExpectCount("tick\n", strings.Count(out.String(), "tick\n")+1)
				}
				return n > *cuts*2/5
			})
			must(t, out.Session().CloseInput())
			out.Succeed()
		})
	}
}

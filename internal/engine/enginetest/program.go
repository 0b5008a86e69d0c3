package enginetest

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/tracee"
)

//go:embed testdata/prelude.h
var prelude []byte

// CompileC compiles a C file on the host, after testdata/prelude.h, and returns the executable.
func CompileC(t testing.TB, path string, flags ...string) []byte {
	t.Helper()
	dir := t.TempDir()
	header, out := filepath.Join(dir, "prelude.h"), filepath.Join(dir, "program")
	if err := os.WriteFile(header, prelude, 0o600); err != nil {
		t.Fatal(err)
	}
	return build(t, out, exec.Command("gcc", append([]string{"-O1", "-Wall", "-Werror", "-Wno-return-type", "-pthread", "-include", header, "-o", out, path}, flags...)...))
}

// CompileGo builds a Go package or file on the host, and returns the executable.
func CompileGo(t testing.TB, path string) []byte {
	t.Helper()
	out := filepath.Join(t.TempDir(), "program")
	return build(t, out, exec.Command("go", "build", "-o", out, path))
}

func build(t testing.TB, out string, cmd *exec.Cmd) []byte {
	t.Helper()
	if text, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, text)
	}
	program, err := os.ReadFile(out)
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// StartC compiles a C file, installs it in /app under its name less ".c", and starts it.
func (a *Actor) StartC(path string, args ...string) *Output {
	a.t.Helper()
	name := "/app/" + strings.TrimSuffix(filepath.Base(path), ".c")
	a.Install(name, CompileC(a.t, path))
	return a.Start(append([]string{name}, args...)...)
}

// RunC runs a C file in a new actor, and does what it asks for until it exits with code 0.
// testdata/prelude.h gives it CHECK, checkpoint, cut and refused.
func RunC(t testing.TB, path string, args ...string) {
	t.Helper()
	New(t).StartC(path, args...).Serve()
}

var request = regexp.MustCompile(`<<([a-z]+) ?(.*)>>\r?\n`)

// Serve does what the command asks for through the prelude's functions, until it exits.
// It must ask at least once, exit with code 0, and never print FAIL.
func (o *Output) Serve() {
	a := o.actor
	a.t.Helper()
	served := 0
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		exited, text := o.Exited(), []byte(o.String())
		requests := request.FindAllSubmatch(text, -1)
		switch {
		case bytes.Contains(text, []byte("FAIL")):
			a.must(errors.New("a check failed"))
		case len(requests) > served:
			a.answer(string(requests[served][1]), string(requests[served][2]))
			o.Send("\n")
			served, began = served+1, time.Now()
		case exited:
			if o.Succeed(); served == 0 {
				a.must(errors.New("the program asked for nothing"))
			}
			return
		case time.Since(began) > a.Timeout:
			a.must(errors.New("the program hangs"))
		}
	}
}

func (a *Actor) answer(verb, words string) {
	a.t.Helper()
	switch verb {
	case "cut":
		a.Cut()
	case "checkpoint":
		a.Cut()
		a.Move()
	case "refused":
		_, err := a.TryCut(engine.CutOptions{}, true)
		if _, ok := errors.AsType[*tracee.UnsupportedError](err); !ok || !strings.Contains(err.Error(), words) {
			a.must(fmt.Errorf("want a cut refused for %q, got error %q", words, fmt.Sprint(err)))
		}
	default:
		a.must(fmt.Errorf("unknown request %q", verb))
	}
}

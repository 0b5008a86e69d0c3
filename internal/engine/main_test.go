package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestMain(m *testing.M) { enginetest.Main(m) }

func TestShellCarriesOn(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	shell := a.Start("sh")
	shell.Send("x=41; echo set\n")
	shell.Expect("set\n")
	t.Log(a.Cut().Pause, a.Cut().Pause, a.Cut().Pause)
	a.Move()
	a.Move()
	shell.Send("echo $((x+1)); exit 7\n")
	shell.Expect("42\n")
	if code := shell.Wait(); code != 7 {
		t.Errorf("exit code %d, want 7", code)
	}
}

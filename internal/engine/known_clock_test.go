//go:build known

package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The program makes the system call itself, after the restore.
func TestKnownAnotherWaitForgetsAChildsTime(t *testing.T) {
	a := enginetest.New(t)
	a.Install("/app/program", enginetest.CompileC(t, "testdata/reaped_time.c", "-DOWN_CALL"))
	a.Start("/app/program").Serve()
}

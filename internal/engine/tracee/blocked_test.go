package tracee_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestACallThatBlocksInANewProcessFailsByItself(t *testing.T) {
	v := startVictim(t, "testdata/victim.c")
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	g, err := tracee.Stop(ctx, v.pid, patient)
	must(t, err)
	child, err := g.Procs[0].Fork(0)
	must(t, err)
	if _, err := child.Syscall(unix.SYS_PAUSE); !errors.Is(err, tracee.ErrBlocked) || ctx.Err() != nil {
		t.Errorf("the call gives %v", err)
	}
	_, err = g.Release()
	must(t, errors.Join(err, child.Kill()))
	v.check("afterwards")
}

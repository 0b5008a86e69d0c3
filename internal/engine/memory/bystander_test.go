package memory_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

// stepInACut has bystander.c take its step after a cut has gone through shared memory and listed the mappings, and before its pause.
func stepInACut(t *testing.T, a *enginetest.Actor, name string) {
	a.Method = memory.CopyAhead
	out := a.StartC("testdata/bystander.c", name)
	out.Expect("ready")
	listed, cut := make(chan struct{}), make(chan error, 1)
	stepping, stepped := context.WithCancel(t.Context())
	defer stepped()
	memory.AfterListing(t, sync.OnceFunc(func() {
		close(listed)
		<-stepping.Done()
	}))
	go func() {
		_, err := a.TryCut(engine.CutOptions{}, true)
		cut <- err
	}()
	select {
	case <-listed:
	case err := <-cut:
		t.Fatalf("the cut has listed nothing ahead: %v", err)
	}
	out.Send("\n")
	out.Expect("stepped")
	stepped()
	check(t, <-cut)
	out.Send("\n")
	out.Succeed()
}

func TestACutSplitsNoMapping(t *testing.T) {
	stepInACut(t, enginetest.New(t), "replaces")
}

func TestSharedMemoryThatIsFreedDuringACutTakesNoRoom(t *testing.T) {
	a := enginetest.New(t)
	a.Memory = 100 << 20
	a.Move()
	stepInACut(t, a, "frees")
}

// cutBeside takes cuts while a loop of bystander.c checks itself. No order of events may fail that, so none is forced.
func cutBeside(t *testing.T, name string) {
	a := enginetest.New(t)
	a.Method = memory.CopyAhead
	out := a.StartC("testdata/bystander.c", name)
	out.Expect("ready")
	for range 20 {
		a.Cut()
	}
	out.Send("\n")
	out.Succeed()
}

func TestCutsFillNoHole(t *testing.T) {
	t.Parallel()
	cutBeside(t, "punches")
}

// It is not parallel, as another test's child has copies of this process's descriptors until it executes.
func TestCutsKeepNoTmpfsBusy(t *testing.T) {
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	cutBeside(t, "unmounts")
}

func TestSegmentsOfOneIDKeepTheirOwnBytes(t *testing.T) {
	t.Parallel()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	enginetest.RunC(t, "testdata/bystander.c", "segments")
}

func TestARestoreKeepsTheHolesUnderPrivatePages(t *testing.T) {
	t.Parallel()
	enginetest.RunC(t, "testdata/bystander.c", "memfd")
	if engine.CanNest() == nil {
		enginetest.RunC(t, "testdata/bystander.c", "tmpfs")
	}
}

func TestPagesOfAFileThatForksShareAreHashedOnce(t *testing.T) {
	t.Parallel()
	a, out := start(t, memory.CopyAhead, enginetest.CompileC(t, "testdata/bystander.c"), "forks")
	out.Expect("ready")
	if hashed := a.Cut().Memory.Hashed; hashed > 32<<20 {
		t.Errorf("eight processes share 8 MiB, and the pause hashed %d", hashed>>20)
	}
	out.Send("\n")
	out.Expect("stepped")
	answer(t, a, "compare")
}

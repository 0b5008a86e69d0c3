package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

func TestAKernelThatLetsOnlyTracersForceAnAccessSavesProtectedPages(t *testing.T) {
	enginetest.Unforced(t)
	for _, method := range []memory.Method{memory.Auto, memory.Twin} {
		a := enginetest.New(t)
		a.Method = method
		a.StartC("testdata/protected.c").Serve()
	}
}

func TestAKernelThatLetsOnlyTracersForceAnAccessSavesATracedThread(t *testing.T) {
	needKernel(t)
	enginetest.Unforced(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/traced_vdso.c", "0", "2")
	out.Expect("<<stopped>>")
	a.Cut()
	a.Failover()
	out.Send("\n")
	out.Succeed()
}

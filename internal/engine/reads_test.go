package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestTheReadsOfAProcessThatNobodyReapsAreNoticed(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/unreaped.c")
	out.Expect("ready\n")
	reads := func() uint64 {
		n, known := engine.Reads(a.Sandbox)
		if !known {
			t.Fatal("the reads are not known")
		}
		return n
	}
	for i, reader := range []string{"an older child", "a zombie", "an ignored child"} {
		before := reads()
		out.Send("\n")
		if out.ExpectCount("read\n", i+1); reads() == before {
			t.Errorf("the read of %s is missed", reader)
		}
	}
}

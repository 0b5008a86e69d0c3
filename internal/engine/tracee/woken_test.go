package tracee_test

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Not parallel: it changes what every test sees of the host.
func TestALoadShortensNoWriteWithoutBTF(t *testing.T) {
	t.Cleanup(tracee.HideMarks())
	for _, story := range []string{"bystander", "writers"} {
		t.Run(story, func(t *testing.T) { signalDuringALoad(t, story) })
	}
}

func signalDuringALoad(t *testing.T, story string) {
	a := enginetest.New(t)
	out := a.StartC("../testdata/lazy.c", story)
	out.Expect("<<ready>>")
	a.Source = &enginetest.Slow{Store: a.Store, Delay: time.Hour}
	a.Hold()
	if err := a.TryRestore(); err != nil {
		t.Fatal(err)
	}
	a.Source.Stuck.Store(true)
	if err := a.Tree.Resume(); err != nil {
		t.Fatal(err)
	}
	out.Send("\n")
	out.Expect("<<signalled>>")
	time.Sleep(100 * time.Millisecond) // If the signal comes only after the load, the test passes too.
	a.Source.Stuck.Store(false)
	if err := a.Tree.Loaded(t.Context()); err != nil {
		t.Fatal(err)
	}
	out.Send("\n")
	out.Expect("<<done>>")
	out.Send("\n")
	out.Succeed()
}

package command

import (
	"context"
	"errors"
	"syscall"
	"testing"
)

var errWorkerKilled = errors.New("the worker was killed")

// A target counts its signals. Its worker is killed before step number dies of the next one.
type target struct {
	script
	dies, got int
}

func (p *target) SignalGroup(_ syscall.Signal, note func(bool) error) error {
	for i, step := range []func() error{
		func() error { return note(false) },
		func() error { p.got++; return nil },
		func() error { return note(true) },
		func() error { return nil },
	} {
		if i == p.dies {
			p.dies = -1
			return errWorkerKilled
		} else if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func TestASignalIsNeverDoubledByItsWorkersDeath(t *testing.T) {
	for dies, want := range []struct {
		got int
		err error
	}{{1, nil}, {0, ErrSignalInDoubt}, {1, ErrSignalInDoubt}, {1, nil}} {
		p := &target{dies: dies}
		config := Config{Dir: t.TempDir(), Epoch: 1, Fail: func(err error) { t.Error(err) }, Spawn: func(context.Context, Spec) (Process, error) { return p, nil }}
		attempt := func() error {
			ctx, end := context.WithCancel(t.Context())
			set := NewSet(ctx, config)
			defer set.Close()
			defer end()
			if err := errors.Join(set.Recover(), set.Adopt([]Process{p})); err != nil {
				t.Fatal(err)
			}
			return set.Once("r", func() error { return set.Get("s").SignalFor("r", syscall.SIGINT) })
		}
		if first, again := attempt(), attempt(); !errors.Is(first, errWorkerKilled) || !errors.Is(again, want.err) || p.got != want.got {
			t.Errorf("killed before step %d: %v, then %v, and %d signals", dies, first, again, p.got)
		}
	}
}

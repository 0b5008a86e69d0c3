package command

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
)

// endedCommand returns one that has ended, in a set that end ends.
func endedCommand(t *testing.T) (_ *Command, end func()) {
	ctx, end := context.WithCancel(t.Context())
	s := &script{writes: make(chan write)}
	set := NewSet(ctx, Config{Dir: t.TempDir(), Epoch: 1, Fail: func(err error) { t.Error(err) }, Spawn: func(context.Context, Spec) (Process, error) { return s, nil }})
	t.Cleanup(set.Close)
	c, err := set.Start(Spec{ID: "s", Args: []string{"x"}, Request: "r"})
	if err != nil {
		t.Fatal(err)
	}
	close(s.writes)
	new(heard).all(t, c)
	return c, end
}

func TestARemovalAfterTheLastCutStandsOnlyIfThatIsCalledOff(t *testing.T) {
	for _, committed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, end := endedCommand(t)
			defer end()
			c.set.Mark(1, true)
			removed := make(chan error, 1)
			go func() { removed <- c.set.Remove(c) }()
			synctest.Wait()
			if c.set.Settle(committed); committed {
				synctest.Wait()
				end()
			}
			if err := <-removed; (err != nil) != committed || (c.set.Get("s") != nil) != committed {
				t.Fatalf("with the cut committed: %v, the removal gave %v", committed, err)
			}
		})
	}
}

// By then they may be those of the actor's next instance.
func TestASetThatHasEndedTouchesNoFiles(t *testing.T) {
	c, end := endedCommand(t)
	end()
	c.set.Close()
	_ = c.set.Once("signal", func() error { return nil })
	if err := c.set.Remove(c); err == nil {
		t.Error("the removal succeeded")
	}
	if _, err := os.Stat(filepath.Join(c.set.config.Dir, c.name())); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(filepath.Join(c.set.config.Dir, pastName)); err == nil {
		t.Error("it has written to the past")
	}
}

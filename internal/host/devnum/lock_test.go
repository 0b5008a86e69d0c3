package devnum

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// holdOn runs f under the lock on dir. Like a holder that is stopped, it shows no sign of life.
func holdOn(t *testing.T, dir string, how int, f func()) { holdLively(t, dir, how, 0, f) }

func holdLively(t *testing.T, dir string, how int, lively time.Duration, f func()) {
	l, err := openLock(dir)
	if err == nil {
		l.lively = min(l.lively, lively)
		err = l.hold(how, func() error { f(); return nil })
	}
	if err != nil {
		t.Error(err)
	}
}

// shareWithoutRest keeps shared holders overlapping until the test ends, and counts those that hold the lock.
func shareWithoutRest(t *testing.T, dir string) *atomic.Int32 {
	var holders atomic.Int32
	var sharers sync.WaitGroup
	for range 8 {
		sharers.Go(func() {
			for t.Context().Err() == nil {
				holdOn(t, dir, unix.LOCK_SH, func() { holders.Add(1); time.Sleep(5 * time.Millisecond); holders.Add(-1) })
			}
		})
	}
	t.Cleanup(sharers.Wait)
	for holders.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	return &holders
}

func TestSharedHoldersThatOverlapLetAnExclusiveOneIn(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "lock")
	holders := shareWithoutRest(t, dir)
	for range 20 {
		holdOn(t, dir, unix.LOCK_EX, func() {
			if n := holders.Load(); n != 0 {
				t.Errorf("the exclusive holder ran beside %d others", n)
			}
		})
	}
}

func TestAStoppedHolderIsPassed(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]int{"shared": unix.LOCK_SH, "exclusive": unix.LOCK_EX} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(t.TempDir(), "lock")
			holdOn(t, dir, how, func() {
				shareWithoutRest(t, dir)
				passed := make(chan struct{})
				go holdOn(t, dir, unix.LOCK_EX, func() { close(passed) })
				select {
				case <-passed:
				case <-time.After(time.Minute):
					t.Error("an exclusive holder waits for ever")
				}
			})
		})
	}
}

func TestASlowHolderIsPassedOnlyOnceItsSignsOfLifeEnd(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]int{"shared": unix.LOCK_SH, "exclusive": unix.LOCK_EX} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const lively = 2 * patience
			dir, began := filepath.Join(t.TempDir(), "lock"), time.Now()
			holdLively(t, dir, how, lively, func() {
				holdOn(t, dir, unix.LOCK_EX, func() {
					if waited := time.Since(began); waited < lively {
						t.Errorf("it was passed after %v", waited)
					}
				})
			})
		})
	}
}

// A paused worker may hold the lock for minutes, while the machine's other workers go on mounting.
func TestThoseWhoPassAStoppedHolderKeepApart(t *testing.T) {
	t.Parallel()
	for _, resumes := range []bool{false, true} {
		dir := filepath.Join(t.TempDir(), "lock")
		stopped, resume, entered := make(chan struct{}), make(chan struct{}), make(chan struct{})
		goOn := sync.OnceFunc(func() { close(resume) })
		go holdOn(t, dir, unix.LOCK_EX, func() { close(stopped); <-resume })
		<-stopped
		holdOn(t, dir, unix.LOCK_EX, func() {
			if resumes {
				goOn()
			}
			began := time.Now()
			go holdOn(t, dir, unix.LOCK_SH, func() { close(entered) })
			select {
			case <-entered:
				if time.Since(began) < patience {
					t.Error("a shared holder ran beside the exclusive one")
				}
			case <-time.After(10 * glance):
			}
		})
		<-entered
		goOn()
	}
}

// Holders that follow one another look like one that never tires.
func TestNoSignsOfLifeKeepAWaiterForLong(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "lock")
	l, err := openLock(dir)
	if err != nil {
		t.Fatal(err)
	}
	l.lively = time.Hour
	_ = l.hold(unix.LOCK_EX, func() error {
		passed := make(chan struct{})
		go holdOn(t, dir, unix.LOCK_SH, func() { close(passed) })
		select {
		case <-passed:
		case <-time.After(time.Minute):
			t.Error("it waits for as long as the lock changes hands")
		}
		return nil
	})
}

package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestAWorkerThatHangsWhileItFreesIDsHoldsUpNoOther(t *testing.T) {
	c, cgroup := claims(filepath.Join(t.TempDir(), "ids")), t.TempDir()
	stale, err := c.take(filepath.Join(cgroup, "gone"))
	err = errors.Join(err, c.open(func(locks *os.File) error {
		if err := lockByte(locks, stale, unix.F_WRLCK); err != nil {
			return err
		}
		done := make(chan error, 1)
		go func() {
			first, err := c.take(cgroup)
			if first == stale {
				err = errors.New("it got the range whose link the other is about to remove")
			}
			done <- errors.Join(err, c.sweep())
		}()
		select {
		case err := <-done:
			return err
		case <-time.After(time.Minute):
			return errors.New("it waits for the other")
		}
	}))
	if err != nil {
		t.Fatal(err)
	}
	if first, err := c.take(cgroup); first != stale || err != nil {
		t.Errorf("the freed range %d is not used again: %d, %v", stale, first, err)
	}
}

func TestNoTwoSandboxesHaveTheSameIDs(t *testing.T) {
	c, cgroups := claims(filepath.Join(t.TempDir(), "ids")), t.TempDir()
	var held sync.Map
	var workers errgroup.Group
	for worker := range 8 {
		workers.Go(func() (err error) {
			for n := 0; n < 300 && err == nil; n++ {
				cgroup := filepath.Join(cgroups, fmt.Sprint(worker, "-", n))
				made := os.Mkdir(cgroup, 0o700)
				first, taken := c.take(cgroup)
				if other, twice := held.LoadOrStore(first, cgroup); twice {
					return fmt.Errorf("%s and %s both have %d", cgroup, other, first)
				}
				swept := c.sweep()
				held.Delete(first)
				err = errors.Join(made, taken, swept, os.Remove(cgroup))
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		t.Error(err)
	}
}

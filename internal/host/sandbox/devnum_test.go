package sandbox

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/host/devnum"
)

// Two clusters on one machine can draw the same slot.
func TestAStrangerLeavesTheNumbersOfAnActorThatIsBetweenSandboxes(t *testing.T) {
	t.Parallel()
	actor, stranger := newConfig(t), newConfig(t)
	for spec.Slot(stranger.ID) != spec.Slot(actor.ID) {
		stranger.ID = rand.Text()
	}
	first := startSandbox(t, actor)
	check(t, first.Close())
	for dir, dev := range startSandbox(t, stranger).Devices().Overlays {
		if first.Devices().IsOverlay(dev) {
			t.Errorf("the stranger's %s took %#x", dir, dev)
		}
	}
}

// On a busy machine a child takes that long to close its copies of descriptors. After Close, any mount could take the number.
func TestCloseWaitsForAnOverlaysLateUser(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, newConfig(t))
	late, err := s.Open("/usr", unix.O_PATH)
	check(t, err)
	began := time.Now()
	letGo := time.AfterFunc(400*time.Millisecond, func() { late.Close() })
	check(t, s.Close())
	if letGo.Stop() {
		if took := time.Since(began); took < time.Second {
			t.Errorf("Close left the overlay's number to chance after %v", took)
		}
		late.Close()
	}
}

const deadWorker = "dead-worker"

func init() {
	reexec.Register(deadWorker, func() {
		var c Config
		err := json.NewDecoder(os.Stdin).Decode(&c)
		if err == nil {
			var s *Sandbox
			if s, err = Start(context.Background(), c); err == nil {
				err = json.NewEncoder(os.Stdout).Encode(s.Devices())
			}
		}
		if err != nil {
			panic(err)
		}
	})
}

// It is not parallel, as another test's mount could take a number in the moment for which that is free.
func TestAKilledWorkersNumbersComeFreeOnlyUnderTheLock(t *testing.T) {
	c := newConfig(t)
	config, err := json.Marshal(c)
	check(t, err, devnum.Hold())
	t.Cleanup(func() { check(t, Destroy(c.Dir)) })
	worker := reexec.Command(deadWorker)
	worker.Stdin, worker.Stderr, worker.SysProcAttr = bytes.NewReader(config), os.Stderr, nil
	out, err := worker.Output()
	check(t, err, json.Unmarshal(out, &c.Devices))

	remains := Outlast([]string{c.Dir, t.TempDir()})
	defer remains.Release()
	if remains.ReleaseEnded() {
		t.Fatal("a sandbox that runs is not held")
	}
	check(t, Destroy(c.Dir))
	usr := c.Devices.Overlays["/usr"]
	set, got, err := devnum.Choose([]uint64{usr}, spec.Slot(c.ID), c.ID)
	check(t, err)
	if set.Close(); got[0] == usr {
		t.Error("the number came free when the sandbox ended")
	}
	if !remains.ReleaseEnded() {
		t.Fatal("a sandbox that has ended is still held")
	}
	if now := startSandbox(t, c).Devices().Overlays; !maps.Equal(now, c.Devices.Overlays) {
		t.Errorf("the successor has %v, not %v", now, c.Devices.Overlays)
	}
}

// A fork waits for every cut that is under way, and every start on the machine would wait behind this Close.
// The test is not parallel, as it keeps the process from forking.
func TestCloseWaitsForNoFork(t *testing.T) {
	s := startSandbox(t, newConfig(t))
	syscall.ForkLock.Lock()
	allow := time.AfterFunc(30*time.Second, syscall.ForkLock.Unlock)
	err := s.Close()
	if !allow.Stop() {
		t.Fatal("Close has waited for the fork")
	}
	syscall.ForkLock.Unlock()
	check(t, err)
}

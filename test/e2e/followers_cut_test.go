package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// awaitProbes returns once the leader has made so many further probes of a follower that stalls.
func (a hotAgent) awaitProbes(further int) {
	count := func() (probes int) {
		for _, leader := range []string{"controller-1", "controller-2", "controller-3"} {
			log, _ := os.ReadFile(a.c.Node(leader).Log)
			probes += strings.Count(string(log), "msg=probe ")
		}
		return probes
	}
	want := count() + further
	a.c.Eventually(func() error {
		if count() < want {
			return errors.New("the leader does not wait for the follower")
		}
		return nil
	})
}

// The drain finds the dead worker empty while the follower stalls, so the head names the older generation at that time.
func TestADrainNamesTheGenerationThatAFollowerCommits(t *testing.T) {
	t.Parallel()
	a := startHot(t, "3", starved, "--lease=5s")
	a.c.Checkpoint(a.Name) // It spends the budget, so that no commit overtakes the follower's cut.
	_, before := a.ahead()
	a.c.Run("fault", "hang", before.Node)
	a.c.Run("fault", "hang", before.Follower)
	a.wipe(before.Node)
	a.awaitProbes(1)
	began, drained := make(chan struct{}), make(chan error, 1)
	noteBegun := sync.OnceFunc(func() { close(began) })
	admin := a.c.Client()
	go func() {
		defer noteBegun()
		drained <- admin.Drain(t.Context(), []string{before.Node}, func(*v1.DrainResponse) { noteBegun() })
	}()
	<-began
	a.awaitProbes(2)
	stored := a.stored()
	a.c.Run("fault", "resume", before.Follower)
	now := a.awaitFailover(before)
	want := fmt.Sprintf("rolled back to generation %d,", now.RestoredFrom)
	if err := <-drained; now.RestoredFrom <= stored || err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("the store had generation %d, the actor runs from %d, and the drain says: %v", stored, now.RestoredFrom, err)
	}
}

func TestAForcedDrainKeepsAnActorsFilesBesideItsFollowersCut(t *testing.T) {
	t.Parallel()
	const program = `import os, time
while not os.path.exists("block"):
    memory = os.urandom(20 << 20)
    time.sleep(0.2)
held = os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
time.sleep(3600)`
	c := localtest.Start(t, "--workers", "2", "--bandwidth", starved)
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "python3", "-c", program)
	c.Checkpoint("a")
	awaitFollower(c, "a")
	c.Run("exec", "a", "--", "sh", "-c", "echo cut >early")
	awaitFollower(c, "a")
	c.Run("exec", "a", "--", "touch", "block")
	c.Await("a", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "cannot save") })
	c.Run("exec", "a", "--", "sh", "-c", "echo work >note")

	_, err := c.Try("node", "drain", "worker-1", "--timeout", "100ms", "--force")
	told := regexp.MustCompile(`generation (\d+) keeps its last files`).FindStringSubmatch(fmt.Sprint(err))
	if told == nil {
		t.Fatalf("the drain does not tell where the files are: %v", err)
	}
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
	if files := c.Run("exec", "a", "--", "ls"); !strings.Contains(files, "early") || strings.Contains(files, "note") {
		t.Errorf("the actor has not gone back to its follower's cut, and has the files %q", files)
	}
	c.Run("fork", "a", "files", "--generation", told[1], "--suspended")
	note := filepath.Join(t.TempDir(), "note")
	c.Run("cp", "files:note", note)
	if text, _ := os.ReadFile(note); string(text) != "work\n" {
		t.Errorf("the file that was kept has %q", text)
	}
}

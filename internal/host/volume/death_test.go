package volume

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/cgroup"
)

const workerName = "test-worker"

// testWorker opens two volumes, leaves a cut of each open, and writes until it is killed.
func testWorker() {
	var last *Volume
	for _, dir := range os.Args[1:] {
		v, err := Open(context.Background(), Config{ID: rand.Text(), Dir: dir, Size: smallSize})
		must(err)
		must(os.WriteFile(filepath.Join(v.Path(), "before"), []byte("in the cut"), 0o644))
		_, err = v.Cut()
		must(err)
		must(os.WriteFile(filepath.Join(v.Path(), "after"), []byte("still dirty"), 0o644))
		must(v.limitDirty(tightLimit))
		last = v
	}
	fmt.Println()
	for p := make([]byte, 8<<20); ; {
		_ = os.WriteFile(filepath.Join(last.Path(), "busy"), p, 0o644)
	}
}

func startWorker(t *testing.T, attr *syscall.SysProcAttr) (worker *exec.Cmd, dirs []string) {
	dirs = []string{t.TempDir(), t.TempDir()}
	worker = reexec.Command(workerName, dirs[0], dirs[1])
	worker.SysProcAttr, worker.Stderr = attr, os.Stderr
	ready, err := worker.StdoutPipe()
	check(t, err, worker.Start())
	t.Cleanup(func() {
		_ = worker.Process.Kill()
		_ = worker.Wait()
		for _, dir := range dirs {
			st, err := loadState(dir)
			check(t, err, Destroy(dir))
			expectNothingLeft(t, dir, st)
		}
	})
	_, err = ready.Read(make([]byte, 1))
	check(t, err)
	return worker, dirs
}

func TestVolumeOutlivesItsWorker(t *testing.T) {
	t.Parallel()
	worker, dirs := startWorker(t, nil)
	_ = worker.Process.Kill()
	_ = worker.Wait()
	for _, dir := range dirs {
		v, err := Attach(dir, Source{})
		check(t, err)
		t.Cleanup(func() { check(t, v.Close()) })
		if strict, _ := os.ReadFile(fmt.Sprintf("/sys/block/loop%d/bdi/strict_limit", v.state.Loop)); string(strict) != "0\n" {
			t.Error("the actor is still slowed")
		}
		im := newImage(t, smallSize)
		im.commit(t, v)
		im.fsck(t)
		restored := openVolume(t, im.config(t))
		expectFile(t, restored, "before", []byte("in the cut"))
		expectFile(t, restored, "after", []byte("still dirty"))
	}
}

func TestDeadNodeLetsGoOfItsDevices(t *testing.T) {
	t.Parallel()
	node, err := cgroup.Below("stet-test-" + rand.Text())
	check(t, err)
	t.Cleanup(func() { check(t, cgroup.Remove(node)) })
	_, err = cgroup.Create(node, cgroup.Limits{})
	check(t, err)
	group, err := os.Open(node.Unified)
	check(t, err)
	defer group.Close()
	_, dirs := startWorker(t, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, UseCgroupFD: true, CgroupFD: int(group.Fd())})

	check(t, cgroup.Remove(node))
	for _, dir := range dirs {
		st, err := loadState(dir)
		check(t, err)
		eventually(t, "the device is unbound", func() bool {
			_, err := os.Stat(fmt.Sprintf("/sys/block/loop%d/loop", st.Loop))
			return err != nil
		})
	}
}

const stuckName = "test-stuck-worker"

// stuckWorker restores a volume, and then looks for a file while the store is down.
func stuckWorker() {
	im := new(image)
	must(json.Unmarshal([]byte(os.Args[2]), im))
	v, err := Open(context.Background(), Config{
		ID: rand.Text(), Dir: os.Args[1], Size: im.Size, Unlinked: im.Unlinked, LoadAfter: time.Hour,
		Base: func(context.Context) (page.Space, error) { return im, nil },
	})
	must(errors.Join(err, os.WriteFile(im.Path+".down", nil, 0o600)))
	fmt.Println()
	_, _ = os.Stat(filepath.Join(v.Path(), "a/b/c"))
	select {}
}

// Until it has ended no other worker can start, and supply the block.
func TestAKilledWorkerEndsThoughItWaitsForABlock(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	shell(t, v.Path(), "mkdir -p a/b/c")
	im.commit(t, v)
	saved, err := json.Marshal(im)
	check(t, err)
	dir := t.TempDir()
	defer func() { check(t, Destroy(dir)) }()
	worker := reexec.Command(stuckName, dir, string(saved))
	ready, err := worker.StdoutPipe()
	check(t, err, worker.Start())
	_, err = ready.Read(make([]byte, 1))
	check(t, err)
	eventually(t, "a fetch fails", func() bool {
		log, _ := os.ReadFile(filepath.Join(dir, logFile))
		return strings.Contains(string(log), "attempt=2")
	})
	check(t, worker.Process.Kill())
	ended := make(chan error, 1)
	go func() { ended <- worker.Wait() }()
	eventually(t, "the worker ends", func() bool { return len(ended) > 0 })
}

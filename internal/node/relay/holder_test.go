package relay

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// holderOf waits for a directory's holder to run.
func holderOf(t *testing.T, dir string) int {
	for range 3000 {
		paths, _ := filepath.Glob("/proc/[0-9]*/environ")
		for _, path := range paths {
			if env, _ := os.ReadFile(path); bytes.Contains(env, []byte(holderVariable+"="+dir+"/")) {
				pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
				return pid
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Fatal("no holder runs")
	return 0
}

func killHolder(t *testing.T, dir string) {
	p, err := os.FindProcess(holderOf(t, dir))
	for check(t, err); p.Kill() == nil; {
		time.Sleep(time.Millisecond)
	}
}

// restartAround restarts a worker that has one socket held. Stop must close the first.
func restartAround(t *testing.T, stop func(n *Node, dir string)) {
	config := Config{Dir: t.TempDir()}
	node, err := Open(config)
	check(t, err)
	c, _ := connected(t)
	defer c.close(false)
	check(t, c.socket.control(func(fd int) error { node.holder.hold(rand.Text(), c.encode(), fd); return nil }))
	for answered := false; !answered; time.Sleep(time.Millisecond) { // The first may have been slow to start.
		node.holder.mu.Lock()
		answered = node.holder.conn != nil
		node.holder.mu.Unlock()
	}
	stop(node, config.Dir)
	node, err = Open(config)
	check(t, err)
	defer node.Close()
	defer node.Recovered()
	if len(node.unclaimed) != 1 {
		t.Errorf("the next worker has found %d connections", len(node.unclaimed))
	}
}

func TestAHolderThatHasDiedIsReplaced(t *testing.T) {
	restartAround(t, func(n *Node, dir string) {
		killHolder(t, dir)
		killHolder(t, dir) // Only the watch can have started this one.
		n.Close()
	})
}

func TestAStoppedHolderAnswersTheNextWorker(t *testing.T) {
	restartAround(t, func(n *Node, dir string) {
		n.Close()
		check(t, unix.Kill(holderOf(t, dir), unix.SIGSTOP))
	})
}

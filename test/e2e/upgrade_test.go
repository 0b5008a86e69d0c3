package e2e

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

var oldBinary = flag.String("old", "", "the stet `binary` that TestUpgrade starts from (default: the present one)")

// A tally is a client of a counter that wants each number once, and in order.
type tally struct {
	// gate is held for reading around each request.
	gate    *sync.RWMutex
	last    atomic.Int64
	longest time.Duration
}

func (y *tally) count(ctx context.Context, t *testing.T, url string) {
	for timers.Sleep(ctx, 20*time.Millisecond) == nil {
		y.gate.RLock()
		began := time.Now()
		got, err := localtest.Fetch(context.WithoutCancel(ctx), url+"/add")
		y.gate.RUnlock()
		y.longest = max(y.longest, time.Since(began))
		if want := y.last.Add(1); err != nil || got != strconv.FormatInt(want, 10) {
			t.Errorf("a counter said %q, %v; want %d", got, err, want)
			return
		}
	}
}

// groupsOf returns the directory of a process's cgroup in each hierarchy.
func groupsOf(t *testing.T, pid int) (dirs []string) {
	process, err := procfs.NewProc(pid)
	must(t, err)
	groups, err := process.Cgroups()
	must(t, err)
	mounts, err := procfs.GetMounts()
	must(t, err)
	for _, g := range groups {
		i := slices.IndexFunc(mounts, func(m *procfs.MountInfo) bool {
			if len(g.Controllers) == 0 {
				return m.FSType == "cgroup2"
			}
			_, has := m.SuperOptions[g.Controllers[0]]
			return m.FSType == "cgroup" && has
		})
		if i >= 0 {
			dirs = append(dirs, filepath.Join(mounts[i].MountPoint, strings.TrimPrefix(g.Path, mounts[i].Root)))
		}
	}
	return dirs
}

// swapWorker gives a worker's actors, block servers and watchdog, as they run, to a process of the present binary.
func swapWorker(t *testing.T, c *localtest.Cluster, name string) {
	node := c.Node(name)
	old, err := procfs.NewProc(node.Pid)
	must(t, err)
	stat, err := old.Stat()
	must(t, err)
	groups := groupsOf(t, stat.PPID)
	must(t, syscall.Kill(stat.PPID, syscall.SIGSTOP)) // Its keeper would start the old binary again.
	must(t, syscall.Kill(node.Pid, syscall.SIGTERM))
	c.Eventually(func() error {
		if stat, err := old.Stat(); err == nil && (stat.State != "Z" || stat.NumThreads > 1) {
			return fmt.Errorf("the old %s still runs", name)
		}
		return nil
	})
	const script = `keeper=$1 stet=$2 bundle=$3 log=$4; shift 4
		for group; do echo $$ >"$group/cgroup.procs" || exit; done
		nsenter -t "$keeper" -m -n setsid "$stet" worker --config "$bundle" >>"$log" 2>&1 &`
	args := []string{"-c", script, "sh", strconv.Itoa(stat.PPID), localtest.Binary(t), config.BundlePath(c.Dir, name), node.Log}
	if out, err := exec.Command("sh", append(args, groups...)...).CombinedOutput(); err != nil {
		t.Fatalf("start the new %s: %v: %s", name, err, out)
	}
}

// Every node is replaced while counters and self-checking agents work. The only gateway is spared requests meanwhile.
func TestUpgradeLosesNothing(t *testing.T) {
	t.Parallel()
	servers := []string{"store-1", "store-2", "store-3", "controller-1", "controller-2", "controller-3", "gateway-1"}
	workers := []string{"worker-1", "worker-2", "worker-3"}
	t.Run("workers last", func(t *testing.T) { upgrade(t, slices.Concat(servers, workers)) })
	if *oldBinary != "" {
		slices.Reverse(servers)
		t.Run("workers first", func(t *testing.T) { upgrade(t, slices.Concat(workers, servers)) })
	}
}

func upgrade(t *testing.T, order []string) {
	c := localtest.New(t)
	old := c.With(*oldBinary)
	old.Up()
	var (
		gate    sync.RWMutex
		clients sync.WaitGroup
		tallies []*tally
		agents  []*bench.Agent
	)
	ctx, stop := context.WithCancel(t.Context())
	defer clients.Wait()
	defer stop()
	for i, language := range []string{"c", "python", "node"} {
		node, y := fmt.Sprint("worker-", i+1), &tally{gate: &gate}
		agents, tallies = append(agents, startAgent(t, c, language, node, 500*time.Millisecond)), append(tallies, y)
		url := runCounter(old, "on-"+node, "--node", node, "--interval", "500ms")
		clients.Go(func() { y.count(ctx, t, url) })
	}
	parked := runCounter(old, "parked")
	expect(t, parked+"/add", 1)
	var first struct{ Generation uint64 }
	old.JSON(&first, "checkpoint", "parked", "--label", "first")
	expect(t, parked+"/add", 2)
	old.Run("suspend", "parked")

	for _, node := range order {
		switch node {
		case "worker-1":
			swapWorker(t, c, node)
			c.Checkpoint("on-" + node)
			if a := c.Inspect("on-" + node); a.Epoch != 1 {
				t.Errorf("the new process did not keep its actor: %+v", a)
			}
			c.Run("move", "on-"+node, "--to", "worker-3") // An old worker takes what the new build has saved.
		case "worker-2", "worker-3":
			c.Run("node", "drain", node)
			c.Run("fault", "wipe", node)
			c.Run("fault", "start", node)
			c.Run("node", "uncordon", node)
		case "gateway-1":
			func() {
				gate.Lock()
				defer gate.Unlock()
				c.Run("fault", "kill", node)
				c.Run("fault", "start", node)
				must(t, agents[0].FirstAnswer(ctx))
			}()
		default:
			c.Run("fault", "kill", node)
			c.Run("fault", "start", node)
		}
		c.Checkpoint("on-worker-2")
		c.AwaitReady()
	}
	c.Run("node", "drain", "worker-1") // Nothing of the old build is left running.
	stop()
	clients.Wait()

	for i, a := range agents {
		name := fmt.Sprint("on-worker-", i+1)
		expect(t, c.Inspect(name).URLs[8000]+"/add", int(tallies[i].last.Load())+1)
		t.Logf("%s: %d requests, the longest %v", name, tallies[i].last.Load(), tallies[i].longest.Round(time.Millisecond))
		must(t, a.Check(t.Context()))
		c.Run("fsck", a.Name)
		c.Run("fsck", name)
	}
	c.Run("resume", "parked")
	expect(t, parked+"/add", 3)
	c.Run("rollback", "parked", fmt.Sprint(first.Generation))
	expect(t, parked+"/add", 2)
}

// replace starts nodes again with the cluster's own binary, one at a time.
func replace(c *localtest.Cluster, nodes []string) {
	for _, node := range nodes {
		c.Run("fault", "kill", node)
		c.Run("fault", "start", node)
		c.AwaitReady()
	}
}

// A lease is short only where worker and controllers both know how. In every mix a cut-off host is replaced, and heard no more.
func TestMixedReleasesFailOver(t *testing.T) {
	t.Parallel()
	if *oldBinary == "" {
		t.Skip("it needs -old")
	}
	for name, upgraded := range map[string][]string{
		"controllers":   {"controller-1", "controller-2", "controller-3"},
		"workers":       {"worker-1", "worker-2"},
		"all but one":   {"worker-1", "worker-2", "controller-1", "controller-2"},
		"one successor": {"worker-2", "controller-1", "controller-2", "controller-3"},
	} {
		t.Run(name, func(t *testing.T) {
			c := localtest.New(t)
			old := c.With(*oldBinary)
			old.Up("--workers", "2")
			replace(c, upgraded)
			outside := listen(t, c)
			old.Run("run", "--name", "a", "--node", "worker-1", "--", "python3", "-c", shouter, networktest.Public.String())
			c.Eventually(outside.hasHeard("1"))
			time.Sleep(lease.TTL) // The first grant is a long one.
			old.Checkpoint("a")
			c.Run("fault", "isolate", "worker-1", "--from", "controller,store")
			c.Eventually(outside.hasHeard("1", "2"))
			c.Run("fault", "heal", "worker-1")
			c.AwaitReady()
			must(t, outside.hasHeard("1", "2")())
		})
	}
}

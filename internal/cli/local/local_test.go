package local_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

const (
	patience = 30 * time.Second
	short    = 300 * time.Millisecond
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// namespace opens a node's network namespace.
func namespace(t testing.TB, c *localtest.Cluster, node string) *os.File {
	t.Helper()
	ns, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", c.Node(node).Pid))
	must(t, err)
	t.Cleanup(func() { ns.Close() })
	return ns
}

// footprint lists the processes in a cluster's cgroups.
func footprint(t *testing.T, c *localtest.Cluster) (cgroup string, pids []int) {
	cgroup = filepath.Dir(c.Node("worker-1").Cgroup)
	must(t, filepath.WalkDir(cgroup, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == "cgroup.procs" {
			data, _ := os.ReadFile(path)
			for field := range strings.FieldsSeq(string(data)) {
				pid, _ := strconv.Atoi(field)
				pids = append(pids, pid)
			}
		}
		return nil
	}))
	return cgroup, pids
}

func processState(pid int) string {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return ""
	}
	return string(stat[strings.LastIndexByte(string(stat), ')')+2])
}

// downLeavesNothing runs 'stet down' and looks for what the cluster had.
func downLeavesNothing(t *testing.T, c *localtest.Cluster) {
	t.Helper()
	cgroup, pids := footprint(t, c)
	handles := map[int]int{} // A busy host soon gives a pid to another process.
	for _, pid := range pids {
		if fd, err := unix.PidfdOpen(pid, 0); !errors.Is(err, unix.ESRCH) {
			must(t, err)
			defer unix.Close(fd)
			handles[pid] = fd
		}
	}
	c.Run("down")
	for pid, fd := range handles {
		if ended, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); ended != 1 {
			t.Errorf("process %d is left, in state %s", pid, processState(pid))
		}
	}
	_ = filepath.WalkDir("/sys/fs/cgroup", func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasPrefix(filepath.Base(path), filepath.Base(cgroup)) {
			t.Errorf("%s is left", path)
		}
		return nil
	})
	lists, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
	for _, list := range append(lists, "/proc/self/mountinfo") {
		if data, _ := os.ReadFile(list); strings.Contains(string(data), filepath.Dir(c.Dir)) {
			t.Errorf("%s still names the cluster", list)
		}
	}
}

func TestPartitions(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	// passes reports whether a datagram gets from one node to another.
	port := uint16(9000)
	passes := func(from, to string, patience time.Duration) bool {
		port++
		addr := netip.AddrPortFrom(c.Node(to).Service.Addr(), port)
		sink := nt.ListenPacket(t, namespace(t, c, to), addr.String())
		conn, err := network.DialFrom(t.Context(), namespace(t, c, from), "udp", addr)
		must(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte{1})
		must(t, errors.Join(err, sink.SetReadDeadline(time.Now().Add(patience))))
		_, _, err = sink.ReadFrom([]byte{0})
		return err == nil
	}
	paths := [][2]string{{"worker-1", "store-1"}, {"store-1", "worker-1"}, {"worker-1", "store-2"}, {"worker-1", "controller-1"}, {"store-1", "store-2"}}
	for _, test := range []struct {
		flags string
		lost  []int
	}{
		{"", []int{0, 1, 2, 3}},
		{"--direction=in", []int{1}},
		{"--direction=out --from=store", []int{0, 2}},
		{"--from=store-1,controller", []int{0, 1, 3}},
	} {
		c.Run(strings.Fields("fault isolate worker-1 " + test.flags)...)
		for i, p := range paths {
			if lost := slices.Contains(test.lost, i); lost && passes(p[0], p[1], short) || !lost && !passes(p[0], p[1], patience) {
				t.Errorf("isolate %s: from %s to %s, want lost = %v", test.flags, p[0], p[1], lost)
			}
		}
		c.Run("fault", "heal", "worker-1")
	}
	c.AwaitReady()
}

func TestFaultsOfEveryRole(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	for _, node := range []string{"worker-1", "store-2", "controller-3", "gateway-1"} {
		first := c.Node(node)
		c.Run("fault", "hang", node)
		c.Eventually(func() error {
			if state := processState(first.Pid); state != "T" {
				return fmt.Errorf("%s is in state %s", node, state)
			}
			return nil
		})
		c.Run("fault", "pause", node)
		if data, _ := os.ReadFile(filepath.Join(first.Cgroup, "cgroup.freeze")); string(data) != "1\n" {
			t.Errorf("%s is not paused", node)
		}
		c.Run("fault", "resume", node)
		if processState(first.Pid) == "T" {
			t.Errorf("%s is still stopped", node)
		}
		c.Run("fault", "restart", node)
		if pid := c.Node(node).Pid; pid == 0 || pid == first.Pid {
			t.Errorf("%s has pid %d after a restart, and had %d", node, pid, first.Pid)
		}

		mark := filepath.Join(first.Disk, "mark")
		must(t, os.WriteFile(mark, nil, 0o600))
		c.Run("fault", "kill", node)
		if _, err := os.Stat(mark); err != nil || c.Node(node).Pid != 0 {
			t.Errorf("after kill, %s has pid %d and its disk says %v", node, c.Node(node).Pid, err)
		}
		if _, err := c.Try("fault", "pause", node); err == nil || !strings.Contains(err.Error(), "stet fault start") {
			t.Errorf("pause of a dead node: %v", err)
		}
		c.Run("fault", "wipe", node)
		if _, err := os.Stat(mark); err == nil {
			t.Errorf("%s kept its disk", node)
		}
		c.Run("fault", "start", node)
	}
	c.AwaitReady()
	downLeavesNothing(t, c)
}

// The controllers call a dead node ready until they have missed it.
func TestUpWaitsForTheSuccessorOfANodeThatHasJustDied(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	for _, node := range []string{"worker-1", "gateway-1", "store-2"} {
		c.Run("fault", "wipe", node)
		c.Run("up")
		c.Run("node", "health", node)
	}
}

func TestDownSavesActorsWhateverHasFailed(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name=a", "--node=worker-1", "--port=80", "--interval=0", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "sh", "-c", "echo kept > note")
	before := c.Inspect("a")

	c.Run("fault", "kill", "store-1")
	c.Run("fault", "pause", "store-2")
	c.Run("fault", "isolate", "controller-1")
	c.Run("fault", "kill", "worker-2")
	hub := filepath.Join(filepath.Dir(c.Node("worker-1").Cgroup), "hub")
	must(t, os.WriteFile(filepath.Join(hub, "cgroup.kill"), []byte("1"), 0))
	downLeavesNothing(t, c)
	c.Run("down")
	if _, err := c.Try("ls"); err == nil {
		t.Error("a cluster that is down answered")
	}

	c.Run("up")
	if after := c.Inspect("a"); after.State != "running" || after.RestoredFrom == 0 || after.URLs[80] != before.URLs[80] {
		t.Errorf("was %+v, is %+v", before, after)
	}
	if got := c.Run("exec", "a", "--", "cat", "note"); got != "kept\n" {
		t.Errorf("the note reads %q", got)
	}
	must(t, filepath.WalkDir(c.Dir, func(path string, e fs.DirEntry, _ error) error {
		if info, err := e.Info(); err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		if e.Name() == "nodes" {
			return filepath.SkipDir
		}
		return nil
	}))
	downLeavesNothing(t, c)
}

func TestDownNamesWhatTheLastWorkerHasLost(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	c.Run("checkpoint", "a")
	c.Run("fault", "kill", "worker-1")
	if _, err := c.Try("down"); err == nil || !strings.Contains(err.Error(), "a was not saved") {
		t.Errorf("down gave %v", err)
	}
	c.Run("up")
	if a := c.Inspect("a"); a.State != "running" {
		t.Errorf("it is %+v", a)
	}
}

func TestACopyOfTheDirectoryLeavesTheOriginalsActorsAlone(t *testing.T) {
	t.Parallel()
	c, copied := localtest.Start(t, "--workers=1", "--lease=5s"), localtest.New(t)
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	c.Run("exec", "a", "--", "sh", "-c", "echo unsaved > note")
	must(t, filepath.WalkDir(c.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if !slices.Contains([]string{"local.json", "sandbox.json", "volume.json"}, filepath.Base(path)) {
			return nil
		}
		to := copied.Dir + strings.TrimPrefix(path, c.Dir)
		data, err := os.ReadFile(path)
		return errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o700), os.WriteFile(to, data, 0o600))
	}))
	copied.Run("down")
	if got, a := c.Run("exec", "a", "--", "cat", "note"), c.Inspect("a"); got != "unsaved\n" || a.Epoch != 1 {
		t.Errorf("the note reads %q, and the actor is %+v", got, a)
	}
}

func TestWorkStaysAtRiskThroughARestartWithoutTheStore(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	asked := time.Now()
	c.Run("checkpoint", "a")
	saved := time.Now()
	c.Run("fault", "kill", "store-1")
	c.Run("fault", "kill", "store-2")
	c.Run("fault", "restart", "worker-1")
	api := c.Client()
	c.Eventually(func() error {
		least := time.Since(saved)
		o, err := api.Overview(t.Context())
		if err != nil || o.Risk.GetBlocked() == 0 {
			return fmt.Errorf("the overview is %v, %w", o, err)
		}
		// An overview is used again for some milliseconds.
		if age := o.Risk.Oldest.AsDuration(); age < least/2 || age > time.Since(asked) {
			t.Errorf("the last cut was %v to %v ago, and the risk is %v", least, time.Since(asked), o.Risk)
		}
		return nil
	})
	c.Eventually(func() error {
		if metrics, err := c.Try("node", "metrics", "worker-1"); !strings.Contains(metrics, "\nstet_actor_checkpoint_age_seconds") {
			return fmt.Errorf("the metrics lack its age: %w", err)
		}
		return nil
	})
}

func TestTheWorkOfAWorkerThatDoesNotAnswerIsAtRisk(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	c.Run("checkpoint", "a")
	c.Run("fault", "isolate", "worker-1", "--from=controller")
	api := c.Client()
	c.Eventually(func() error {
		o, err := api.Overview(t.Context())
		if err != nil || o.States["unreachable"] == 0 || len(o.Actors) == 0 || o.Actors[0].CheckpointAge == nil {
			return fmt.Errorf("the overview is %v, %w", o, err)
		}
		if age := o.Actors[0].CheckpointAge.AsDuration(); o.Risk.GetOldest().AsDuration() != age || o.Risk.GetUnsaved().AsDuration() != age {
			t.Errorf("an actor has %v unsaved, and the risk is %v", age, o.Risk)
		}
		return nil
	})
}

func TestOutbound(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--allow=10.0.0.0/8")
	at := func(addr netip.Addr) netip.AddrPort { return netip.AddrPortFrom(addr, 7) }
	nt.Echo(t, c.World.Outside, at(nt.Public))
	nt.Echo(t, c.World.Outside, at(nt.Private))
	nt.Echo(t, c.World.Host, at(netip.IPv4Unspecified()))

	worker := namespace(t, c, "worker-1")
	must(t, nt.Reach(worker, "tcp", at(nt.Public), 16<<20, patience))
	must(t, nt.Reach(worker, "udp", at(nt.Public), 3000, patience))
	for _, closed := range []netip.AddrPort{at(nt.Host), netip.AddrPortFrom(nt.Public, 8)} {
		if err := nt.Reach(worker, "tcp", closed, 1, patience); !errors.Is(err, unix.ECONNREFUSED) {
			t.Errorf("%s: %v, want a refusal", closed, err)
		}
	}
	if nt.Reach(worker, "udp", at(nt.Host), 1, short) == nil {
		t.Error("a datagram reached the host")
	}

	c.Run("run", "--name=a", "--", "sleep", "infinity")
	talk := func(host string, port uint16) (string, error) {
		return c.Try("exec", "a", "--", "bash", "-c", fmt.Sprintf("exec 3<>/dev/tcp/%s/%d && echo hello >&3 && head -1 <&3", host, port))
	}
	for _, host := range []string{"mock.test", nt.Private.String()} {
		if got, err := talk(host, 7); got != "hello\n" {
			t.Errorf("%s: %q, %v", host, got, err)
		}
	}
	for _, closed := range []netip.AddrPort{at(nt.Host), c.Node("controller-1").Service, c.Node("store-1").Service, c.Node("worker-1").Service} {
		if _, err := talk(closed.Addr().String(), closed.Port()); err == nil || !strings.Contains(err.Error(), "refused") {
			t.Errorf("%s: %v, want a refusal", closed, err)
		}
	}
}

func TestAFailedUpSaysWhyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	must(t, os.MkdirAll(filepath.Join(c.Dir, "nodes"), 0o700))
	must(t, os.WriteFile(filepath.Join(c.Dir, "nodes", "store-2"), nil, 0o600))
	if _, err := c.Try("up", "--port=0"); err == nil || !strings.Contains(err.Error(), "start store-2") {
		t.Errorf("got %v", err)
	}
	info, err := local.Describe(c.Dir, "store-1")
	must(t, err)
	if _, err := os.Stat(filepath.Dir(info.Cgroup)); err == nil {
		t.Error("the cluster's cgroup is left")
	}
}

func BenchmarkOutbound(b *testing.B) {
	const size = 64 << 20
	c := localtest.Start(b, "--workers=1")
	service, worker := netip.AddrPortFrom(nt.Public, 7), namespace(b, c, "worker-1")
	nt.Echo(b, c.World.Outside, service)
	b.SetBytes(size)
	for b.Loop() {
		must(b, nt.Reach(worker, "tcp", service, size, patience))
	}
}

package cgroup

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/pidns"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestPathsOnEachKindOfHost(t *testing.T) {
	unified := &procfs.MountInfo{FSType: "cgroup2", Root: "/", MountPoint: "/cg"}
	memory := &procfs.MountInfo{FSType: "cgroup", Root: "/box", MountPoint: "/memory", SuperOptions: map[string]string{"memory": ""}}
	mounts := []*procfs.MountInfo{memory, unified}
	for _, own := range []string{"/node", "/node/" + Leaf} {
		p, err := below("a", []procfs.Cgroup{{Path: own}}, mounts)
		if want := "/cg/node/a"; err != nil || p != (Paths{want, want, want, want}) || len(p.Legacy()) != 0 {
			t.Errorf("from %s: %v, %v", own, p, err)
		}
	}

	hybrid := func(node string) Paths {
		p, err := below("a", []procfs.Cgroup{{HierarchyID: 4, Controllers: []string{"memory"}, Path: "/box/x"}, {Path: node}}, mounts)
		check(t, err)
		return p
	}
	p := hybrid("/one")
	if !strings.HasPrefix(p.Memory, "/memory/x/a-") || p.Pids != "/cg/one/a" || p.Memory == hybrid("/two").Memory {
		t.Errorf("hybrid: %v and %v", p, hybrid("/two"))
	}

	if _, err := below("a", []procfs.Cgroup{{Path: "/"}}, mounts[:1]); err == nil {
		t.Error("no error without the unified hierarchy")
	}
	for _, name := range []string{"", ".", "..", "a/b", "/a", Leaf} {
		if _, err := below(name, []procfs.Cgroup{{Path: "/"}}, mounts); err == nil {
			t.Errorf("name %q was accepted", name)
		}
	}
}

// populate makes a group with one process in it.
func populate(t *testing.T, l Limits) (*Group, *exec.Cmd) {
	p, err := ForActor("stet-test-" + rand.Text())
	check(t, err)
	t.Cleanup(func() { check(t, Remove(p)) })
	g, err := Create(p, l)
	check(t, err)
	cmd := exec.Command("sleep", "600")
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	for _, dir := range p.all() {
		check(t, write(dir, "cgroup.procs", strconv.Itoa(cmd.Process.Pid)))
	}
	return g, cmd
}

func TestLifeOfAGroup(t *testing.T) {
	limits := Limits{Memory: 64 * mib, Pids: 5}
	g, cmd := populate(t, limits)
	pids, err1 := g.Procs()
	_, err2 := g.CPUTime()
	_, err3 := g.MemoryUsage()
	check(t, err1, err2, err3)
	if !slices.Equal(pids, []pidns.HostPID{pidns.HostPID(cmd.Process.Pid)}) {
		t.Errorf("processes %v", pids)
	}
	if _, err := Create(g.paths, limits); err == nil {
		t.Error("replaced a group that is in use")
	}

	expectLimit := func(want int) {
		t.Helper()
		b, _ := os.ReadFile(filepath.Join(g.paths.Memory, g.memoryFile("memory.limit_in_bytes", "memory.max")))
		if string(b) != strconv.Itoa(want*mib)+"\n" {
			t.Errorf("limit %q, want %d MiB", b, want)
		}
	}
	release, err1 := g.Headroom(8 * mib)
	_, err2 = g.Headroom(16 * mib)
	check(t, err1, err2)
	expectLimit(88)
	release()
	release()
	expectLimit(80)
	_, err := Open(g.paths, limits)
	check(t, err)
	expectLimit(64)

	check(t, write(g.UnifiedPath(), "cgroup.freeze", "1"), Remove(g.paths))
	if cmd.Wait() == nil {
		t.Error("the process was not killed")
	}
	for _, dir := range g.paths.all() {
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%s is left", dir)
		}
	}
}

func TestVacate(t *testing.T) {
	g, cmd := populate(t, Limits{})
	leaf := filepath.Join(g.UnifiedPath(), Leaf)
	t.Cleanup(func() { check(t, Remove(Paths{leaf, leaf, leaf, leaf})) })
	check(t, vacate(g.UnifiedPath()))
	if pids, err := procs(leaf); err != nil || !slices.Equal(pids, []pidns.HostPID{pidns.HostPID(cmd.Process.Pid)}) {
		t.Errorf("the leaf has %v, %v", pids, err)
	}
}

func TestABoostEndsAtItsReleaseOrWithItsProcess(t *testing.T) {
	g, _ := populate(t, Limits{})
	file := "cpu.shares"
	if g.paths.CPU == g.paths.Unified {
		file = "cpu.weight"
	}
	weight := func() string {
		b, err := os.ReadFile(filepath.Join(g.paths.CPU, file))
		if err != nil {
			t.Skip("no processor controller:", err)
		}
		return string(b)
	}
	ordinary := weight()
	release := g.Boost()
	boosted := weight()
	release()
	released := weight()
	g.Boost()
	_, err := Open(g.paths, Limits{})
	if check(t, err); len(boosted) <= len(ordinary) || released != ordinary || weight() != ordinary {
		t.Errorf("the weights are %q, %q, %q and %q", ordinary, boosted, released, weight())
	}
}

func TestALimitOnProcessorsOutlastsBoostsAndThrottles(t *testing.T) {
	g, _ := populate(t, Limits{})
	if err := g.LimitCPUs(0.2); err != nil {
		t.Skip("no processor controller:", err)
	}
	quota := func() (text string) {
		for _, file := range []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"} {
			b, _ := os.ReadFile(filepath.Join(g.paths.CPU, file))
			text += string(b)
		}
		return strings.Join(strings.Fields(text), " ")
	}
	expect := func(want string) {
		t.Helper()
		if got := quota(); got != want {
			t.Errorf("the quota is %q, want %q", got, want)
		}
	}
	limited := quota()
	release := g.Throttle()
	expect("1000 100000")
	release()
	expect(limited)

	unboost := g.Boost()
	boosted := quota()
	g.Throttle()()
	expect(boosted)
	unboost()
	expect(limited)
}

func TestAGroupsReadsAreKnown(t *testing.T) {
	if _, err := os.Stat("/proc/self/io"); err != nil {
		t.Skip(err)
	}
	g, cmd := populate(t, Limits{})
	if readers, known := g.Readers(); !known || len(readers) != 1 || readers[0].Pid != pidns.HostPID(cmd.Process.Pid) {
		t.Errorf("they are %v, %v", readers, known)
	}
}

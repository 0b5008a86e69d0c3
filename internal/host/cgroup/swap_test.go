package cgroup

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"
)

const mib = 1 << 20

func TestMain(m *testing.M) {
	// The holder answers each line of its input. A positive number has it fill so many more MiB, 0 page all out, and -1 read all.
	reexec.Register("holder", func() {
		var held [][]byte
		for n := 0; ; fmt.Println() {
			if _, err := fmt.Scanln(&n); err != nil {
				return
			}
			for range n {
				b, err := unix.Mmap(-1, 0, mib, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
				if err != nil {
					log.Fatal(err)
				}
				for i := 0; i < mib; i += 4096 {
					b[i] = 1
				}
				held = append(held, b)
			}
			for _, b := range held {
				if n == 0 {
					_ = unix.Madvise(b, unix.MADV_PAGEOUT) // The test checks the outcome.
				} else if n < 0 {
					_ = unix.Madvise(b, unix.MADV_POPULATE_READ) // Likewise.
				}
			}
		}
	})
	if !reexec.Init() {
		m.Run()
	}
}

type holder struct {
	*Group
	in  io.Writer
	out *bufio.Reader
	cmd *exec.Cmd
}

func newHolder(t *testing.T, limit int64) holder {
	p, err := ForActor("stet-test-" + rand.Text())
	check(t, err)
	t.Cleanup(func() { check(t, Remove(p)) })
	g, err := Create(p, Limits{Memory: limit})
	cmd := reexec.Command("holder")
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	check(t, err, inErr, outErr, cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	for _, dir := range p.all() {
		check(t, write(dir, "cgroup.procs", strconv.Itoa(cmd.Process.Pid)))
	}
	return holder{g, in, bufio.NewReader(out), cmd}
}

func (h holder) survives(order int) bool {
	_, _ = fmt.Fprintln(h.in, order) // The read fails too.
	_, err := h.out.ReadString('\n')
	return err == nil
}

func (h holder) setting(v1, v2 string) string {
	b, _ := os.ReadFile(filepath.Join(h.paths.Memory, h.memoryFile(v1, v2)))
	return strings.TrimSpace(string(b))
}

func needSwap(t *testing.T) {
	var machine unix.Sysinfo_t
	if check(t, unix.Sysinfo(&machine)); machine.Freeswap*uint64(machine.Unit) < 256*mib {
		t.Skip("the machine has no swap")
	}
}

// pageOut returns once most of the holder is in swap alone.
func (h holder) pageOut(t *testing.T, least int64) {
	check(t, h.AllowSwap(true))
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if !h.survives(0) || time.Since(began) > time.Minute {
			t.Fatal("its pages did not go to swap")
		}
		check(t, h.Reclaim(2*mib)) // It drops those that have been written.
		if stat, _ := readStat(h.paths.Memory); h.swapped(stat) >= least {
			break
		}
	}
}

func TestTheLimitOnSwapFollowsThatOnMemory(t *testing.T) {
	h := newHolder(t, 64*mib)
	expect := func(limit int) {
		t.Helper()
		if got := h.setting(legacySumLimit, "memory.swap.max"); got == "" {
			t.Skip("the kernel has no swap")
		} else if want := h.memoryFile(strconv.Itoa(limit*mib), "0"); got != want || h.setting(legacyLimit, "memory.max") != strconv.Itoa(limit*mib) {
			t.Errorf("under %d MiB, the limits are %s and %s", limit, h.setting(legacyLimit, "memory.max"), got)
		}
	}
	expect(64)
	release, err := h.Headroom(16 * mib)
	expect(80)
	release()
	expect(64)
	check(t, err, h.Resize(128*mib))
	expect(128)
	if h.survives(40); h.CountsTCPApart() && h.Resize(16*mib) != nil {
		expect(128)
	}
}

// Its limit would bind the groups below it.
func TestAnUnboundedGroupKeepsItsSwapOpen(t *testing.T) {
	if newHolder(t, Unbounded).setting(legacySumLimit, "memory.swap.max") == "0" {
		t.Error("its swap is closed")
	}
}

// A worker that has restarted must not take the kill for the host's.
func TestOutgrowingTheLimitIsAKillOfItsOwnWithOrWithoutSwap(t *testing.T) {
	h := newHolder(t, 64*mib)
	if h.survives(200) {
		t.Fatal("it holds 200 MiB")
	}
	watch := h.WatchOOM()
	defer watch.Close()
	if k, err := watch.Look(time.Now()); err != nil || k.Outside != 0 {
		t.Errorf("the kills are %+v, %v", k, err)
	}
}

func TestARaisedLimitMakesNoEarlierKillTheHosts(t *testing.T) {
	h := newHolder(t, 64*mib)
	first := h.WatchOOM()
	defer first.Close()
	if h.survives(200) {
		t.Fatal("it holds 200 MiB")
	}
	if k, err := first.Look(time.Now()); err != nil || k.Own != 1 {
		t.Fatalf("the kills are %+v, %v", k, err)
	}
	check(t, h.Resize(256*mib))
	second := h.WatchOOM()
	defer second.Close()
	if k, err := second.Look(time.Now()); err != nil || k.Outside != 0 {
		t.Errorf("the kills are %+v, %v", k, err)
	}
}

func TestPagesInSwapCountAndComeBack(t *testing.T) {
	needSwap(t)
	h := newHolder(t, 64*mib)
	h.survives(48)
	h.pageOut(t, 40*mib)
	r, err := h.Resident()
	usage, usageErr := h.MemoryUsage()
	if check(t, err, usageErr, h.CheckFit(), h.EnforceLimit()); r.Private < 44*mib || usage < 44*mib || r.Freed > 4*mib {
		t.Errorf("it uses %d bytes: %+v", usage, r)
	}
	if !h.survives(-1) {
		t.Error("reading its pages has killed it")
	}
}

func TestNoGroupFillsTheRoomThatItsPagesInSwapHaveLeft(t *testing.T) {
	needSwap(t)
	h := newHolder(t, 64*mib)
	watch := h.WatchOOM()
	defer watch.Close()
	h.survives(48)
	h.pageOut(t, 40*mib)
	if h.survives(48) && h.CheckFit() == nil {
		t.Error("96 MiB fit in 64")
	}
	check(t, h.EnforceLimit())
	k, err := watch.Look(time.Now())
	if h.survives(0) || err != nil || k.Own != 1 || h.setting(legacyLimit, "memory.max") != strconv.Itoa(64*mib) {
		t.Errorf("the kills are %+v, %v, and the limit is %s", k, err, h.setting(legacyLimit, "memory.max"))
	}
}

// Version 6 set no limit on swap.
func TestAGroupThatHasOutgrownItsLimitLivesOnUntilThatIsRaised(t *testing.T) {
	needSwap(t)
	h := newHolder(t, 64*mib)
	h.survives(48)
	h.pageOut(t, 40*mib)
	check(t, write(h.paths.Memory, h.memoryFile(legacySumLimit, "memory.swap.max"), h.memoryFile("-1", "max")))
	h.survives(48)
	g, err := Open(h.paths, h.Limits())
	if check(t, err, g.EnforceLimit()); g.CheckFit() == nil || !h.survives(1) {
		t.Fatal("it has died, or is said to fit:", g.CheckFit())
	}
	check(t, g.Resize(128*mib), g.CheckFit())
	if !h.survives(-1) || h.survives(100) {
		t.Error("its new limit is not the one that it meets")
	}
}

// Plain files stand for those of version 2, so that it needs no swap.
func TestAGroupThatMaySwapIsEitherSavedOrKilled(t *testing.T) {
	const limit, swapped = 1024 * mib, 512 * mib
	for _, excess := range []int64{0, mib, sparedExcess(), sparedExcess() + mib} {
		dir := t.TempDir()
		for name, value := range map[string]int64{
			"memory.current": limit - swapped + excess, "memory.swap.current": swapped, "memory.swap.max": 2 * limit, "memory.max": 0, "memory.stat": 0,
		} {
			check(t, os.WriteFile(filepath.Join(dir, name), fmt.Append(nil, value), 0o600))
		}
		g := &Group{paths: Paths{Memory: dir, Unified: dir}, limits: Limits{Memory: limit}}
		check(t, g.AllowSwap(true))
		refusal := g.CheckFit()
		check(t, g.EnforceLimit())
		written, err := readNumber(dir, "memory.max")
		if killed := written != 0; err != nil || killed != (refusal != nil) || killed != (excess > sparedExcess()) {
			t.Errorf("with %d bytes too many, its limit is enforced: %v, and a cut gets %v; %v", excess, killed, refusal, err)
		}
	}
}

func TestAnOverdraftThatIsSparedIsReported(t *testing.T) {
	g := newMadeUpGroup(t, false)
	g.limits.Memory = 96 * mib
	g.swaps.Store(true)
	g.set("memory.current", fmt.Sprint(60*mib))
	g.set("memory.swap.current", fmt.Sprint(40*mib))
	g.set("memory.stat", fmt.Sprintf("anon %d\nactive_anon %[1]d\n", 60*mib))
	r, err := g.Resident()
	check(t, err, g.CheckFit())
	if r.Overdraft != 4*mib {
		t.Errorf("with 100 MiB under a limit of 96, it has %+v", r)
	}
}

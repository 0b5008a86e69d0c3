package generator

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// A pressure leaves an actor short of memory and of some other things, for one cut and its restore.
type pressure struct {
	t        *testing.T
	actor    *enginetest.Actor
	programs []*enginetest.Output
	press    *enginetest.Output
}

// apply has the programs wait under a random mix of pressures, and names it.
func (p *pressure) apply(random *rand.Rand) string {
	var waits, shortages []byte
	for _, program := range p.programs {
		waits = append(waits, "wdp"[random.IntN(3)])
		ask(program, string(waits[len(waits)-1]), "waiting\n")
	}
	for _, shortage := range []byte("ib") {
		if random.IntN(2) == 0 {
			shortages = append(shortages, shortage)
			ask(p.press, string(shortage), "done\n")
		}
	}
	return fmt.Sprintf(" with the waits %q and the shortages %q", waits, shortages)
}

// An actor at its limit has only kernelRoom beside its own pages: for page tables, sockets, the files
// that it has in memory, and the like. A restore may add no more than slack to those pages.
const kernelRoom, slack = 12 << 20, 256 << 10

// move moves the actor at its memory limit, and leaves it stopped. It returns the bytes of its pages at the cut and now.
func (p *pressure) move(afterCut func()) (had, has int64) {
	a, before := p.actor, p.frames()
	used, err := a.Sandbox.Cgroup().MemoryUsage()
	p.check(err)
	a.Limit(used)
	a.Hold()
	afterCut()
	p.checkKills()
	kept, after := p.pages(), p.frames()
	defer a.RestoreWithin(kept + kernelRoom)()
	p.checkKills()
	// At the limit the kernel takes freed pages at any time, also between their saving and the count.
	return kept + takenLate(before, after, p.frames()), p.pages()
}

// restore moves the actor at its memory limit, and then lifts all pressure.
func (p *pressure) restore() {
	if had, has := p.move(func() {}); has > had+slack {
		p.t.Fatalf("the actor had %d KiB, and now needs %d", had>>10, has>>10)
	}
	p.check(p.actor.Tree.Resume())
	ask(p.press, "r", "done\n")
	for _, program := range p.programs {
		program.Send("\n")
	}
}

var anonymous = regexp.MustCompile(`Pss_Anon: +(\d+)`)

// pages returns the bytes of the actor's private pages, each counted once.
func (p *pressure) pages() (sum int64) {
	pids, err := p.actor.Sandbox.Cgroup().Procs()
	p.check(err)
	for _, pid := range pids {
		rollups, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/smaps_rollup", pid))
		for _, path := range rollups { // A leader that has exited shows none.
			text, _ := os.ReadFile(path)
			if found := anonymous.FindSubmatch(text); found != nil {
				kib, _ := strconv.ParseInt(string(found[1]), 10, 64)
				sum += kib << 10
				break
			}
		}
	}
	return sum
}

func (p *pressure) checkKills() {
	p.t.Helper()
	kills, err := p.actor.Sandbox.Cgroup().OOMKills()
	if p.check(err); kills > 0 {
		p.t.Fatalf("%d processes were killed for want of memory", kills)
	}
}

func (p *pressure) check(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

package programs

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

var (
	chosen   = flag.String("programs", "make,multiprocessing,workers", `directories of testdata, with commas between, or "all"`)
	rounds   = flag.Int("rounds", 2, "host deaths")
	interval = flag.Duration("interval", 500*time.Millisecond, "time between routine checkpoints")
	pressure = flag.Int("pressure", 512, "MiB of memory, all of which is taken before every second death, as is the disk; 0 for no pressure")
	// Moves also test the restores of a live migration; what more that finds was not measured. They are off to keep a round short.
	// Turn them on after a change to moves, and for the manual's figures of nested sandboxes. See journal/nested-sandboxes.md.
	moves = flag.Bool("moves", false, "also move each program away and back in every round")
	under = flag.String("under", "", "a command, such as bwrap with its options, that runs each program in a sandbox")
	dwell = flag.Duration("dwell", time.Second, "least time that the programs run in each round")
)

// The programs run side by side on one of two workers, so that a round costs one death.
func TestProgramsSurviveHostDeaths(t *testing.T) {
	c := localtest.Start(t, "--workers=2")
	here, there := "worker-1", "worker-2"
	var all []*program
	for _, name := range names(t) {
		all = append(all, &program{cluster: c, name: name, dir: assemble(t, name), pauses: map[uint64]time.Duration{}})
	}
	defer func() { t.Log("\n" + table(all)) }()
	serveOutside(t, c)

	// A program that fails leaves the suite, and the others go on.
	each := func(step string, do func(*program) error) {
		var group sync.WaitGroup
		for _, p := range all {
			group.Go(func() {
				if p.failed {
					return
				}
				if err := do(p); err != nil {
					p.failed = true
					t.Errorf("%s, %s: %v\n%s", p.name, step, err, p.abandon())
				}
			})
		}
		group.Wait()
	}
	each("start", func(p *program) error { return p.start(here) })
	for round := 1; round <= *rounds; round++ {
		step, began := fmt.Sprint("round ", round), time.Now()
		each(step, (*program).advance)
		if *moves {
			each(step, func(p *program) error { return p.move(there) })
			each(step, func(p *program) error { return p.move(here) })
		}
		time.Sleep(*dwell - time.Since(began))
		pressed := *pressure > 0 && round%2 == 0
		if pressed {
			each(step, (*program).press)
		}
		each(step, (*program).checkpoint)
		each(step, (*program).account)
		c.Run("fault", "wipe", here)
		each(step, func(p *program) error { return p.awaitRestore(there) })
		if pressed {
			each(step, (*program).relieve)
		}
		c.Run("fault", "start", here)
		here, there = there, here
		t.Logf("%s took %v", step, time.Since(began).Round(time.Second))
	}
	each("the end", (*program).advance)
	each("the end", (*program).account)
	each("the end", (*program).finish)

	var saved, refused uint64
	for _, p := range all {
		saved, refused = saved+p.saved, refused+p.refused
		for _, why := range p.refusals {
			t.Logf("%s: %s", p.name, why)
		}
	}
	if refused*1000 >= saved+refused {
		t.Errorf("%d of %d checkpoints failed, want under 0.1%%", refused, saved+refused)
	}
}

func names(t *testing.T) (names []string) {
	if *chosen != "all" {
		return strings.Split(*chosen, ",")
	}
	scripts, err := filepath.Glob("testdata/*/main.sh")
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		names = append(names, filepath.Base(filepath.Dir(script)))
	}
	return names
}

// assemble returns what a program's /app starts with. Actors cannot reach a registry,
// so npm packages are installed here.
func assemble(t *testing.T, name string) string {
	dir := t.TempDir()
	steps := []*exec.Cmd{exec.Command("cp", "-rL", filepath.Join("testdata", name)+"/.", "testdata/laps.sh", "testdata/confined.sh", "testdata/press.py", dir)}
	if _, err := os.Stat(filepath.Join("testdata", name, "package.json")); err == nil {
		steps = append(steps, exec.Command("npm", "install", "--prefix", dir, "--ignore-scripts", "--no-audit", "--no-fund"))
	}
	for _, step := range steps {
		if out, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", step, err, out)
		}
	}
	return dir
}

func table(all []*program) string {
	var b strings.Builder
	b.WriteString("| Program | Deaths survived | Laps | Checkpoints | Failed | Pause p50, ms | p99 | Longest |\n|---|---|---|---|---|---|---|---|\n")
	for _, p := range all {
		pauses := []time.Duration{}
		for _, pause := range p.pauses {
			pauses = append(pauses, pause)
		}
		slices.Sort(pauses)
		at := func(percent int) int64 {
			if len(pauses) == 0 {
				return 0
			}
			return pauses[(len(pauses)*percent+99)/100-1].Round(time.Millisecond).Milliseconds()
		}
		survived := fmt.Sprint(p.restores)
		if p.failed {
			survived += ", then failed"
		}
		fmt.Fprintf(&b, "| %s | %s | %d | %d | %d | %d | %d | %d |\n", p.name, survived, p.laps, p.saved+p.refused, p.refused, at(50), at(99), at(100))
	}
	return b.String()
}

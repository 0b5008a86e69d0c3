package engine

import (
	"fmt"
	"os"
	"strconv"
	"sync"

	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// The oom_score_adj of an expendable process. The first has it killed before any other, which is right at its actor's limit.
// The second leaves the choice to size, which is right when the host runs out, and still tells its descendants from other processes.
// See journal/bugs/killed-for-memory.md.
const expendableScore, sparedScore = 1000, 1

// scores says which of the two a tree's expendable processes have.
type scores struct {
	mu                 sync.Mutex
	spared, everSpared bool
}

func (s *scores) mark(p *tracee.Process) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	score := expendableScore
	if s.spared {
		score = sparedScore
	}
	return os.WriteFile(p.Path("oom_score_adj"), []byte(strconv.Itoa(score)), 0)
}

// normalize keeps the host's shortage out of a cut.
func (s *scores) normalize(tasks *task.State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range tasks.Processes {
		if s.everSpared && p.OOMScoreAdjust != nil && *p.OOMScoreAdjust == sparedScore {
			p.OOMScoreAdjust = new(expendableScore)
		}
	}
}

// Spare says whether the kernel is to weigh [Command.Expendable] processes by their size alone, as it should while the host is about to run out of memory.
func (t *Tree) Spare(on bool) {
	s := &t.scores
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spared == on {
		return
	}
	s.spared, s.everSpared = on, true
	from, to := expendableScore, sparedScore
	if !on {
		from, to = to, from
	}
	const passes = 4 // A process may fork between a listing and its turn.
	for pass, changed := 0, true; changed && pass < passes; pass++ {
		pids, _ := t.config.Sandbox.Cgroup().Procs() // It fails only as the actor ends.
		changed = false
		for _, pid := range pids {
			changed = replaceScore(fmt.Sprintf("/proc/%d/oom_score_adj", pid), from, to) || changed
		}
	}
}

// replaceScore reports whether the file had the one score, and now has the other.
func replaceScore(path string, from, to int) bool {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	var score int
	if _, err := fmt.Fscan(f, &score); err != nil || score != from {
		return false
	}
	_, err = f.WriteAt([]byte(strconv.Itoa(to)), 0)
	return err == nil
}

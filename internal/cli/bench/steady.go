package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/local"
)

// A steady is what a group does when nothing fails.
type steady struct {
	rates  []float64 // turns a second of each agent
	memory int64     // bytes of the whole worker
}

// control runs the group with no checkpoints.
func (t *trial) control(ctx context.Context, g Group) (s steady, err error) {
	// A new worker has given back whatever earlier groups made it hold.
	if err := t.renew(ctx, t.subject); err != nil {
		return s, err
	}
	if err := t.start(ctx, g, spec.Never, t.subject); err != nil {
		return s, err
	}
	if err := t.check(ctx); err != nil {
		return s, err
	}
	if s.rates, err = t.observe(ctx, "pause in the control run (ms)"); err != nil {
		return s, err
	}
	if s.memory, err = t.workerMemory(); err != nil {
		return s, err
	}
	return s, t.remove(ctx)
}

// observe lets the group settle, then notes each agent's longest gap in each checkpoint interval.
func (t *trial) observe(ctx context.Context, name string) ([]float64, error) {
	rates := make([]float64, len(t.agents))
	return rates, t.each(ctx, -1, func(ctx context.Context, i int, a *Agent) error {
		if _, _, err := a.rate(ctx, 2*interval); err != nil {
			return err
		}
		for range t.Windows {
			rate, gap, err := a.rate(ctx, interval)
			if err != nil {
				return err
			}
			rates[i] += rate / float64(t.Windows)
			t.add(a.Pace, name, gap)
		}
		return nil
	})
}

// compare measures the checkpointed group against its control run.
func (t *trial) compare(ctx context.Context, control steady) error {
	if err := t.gather(ctx); err != nil {
		return err
	}
	var rates []float64
	err := beside(ctx, t.sampleAges, func(ctx context.Context) (err error) {
		rates, err = t.observe(ctx, "pause (ms)")
		return err
	})
	if err != nil {
		return err
	}
	var size int64
	for i, a := range t.agents {
		t.add(a.Pace, "slowdown (%)", 100*(1-rates[i]/control.rates[i]))
		size += int64(a.Load.MemoryMiB) << 20
	}
	// Reading memory figures stalls the agents, so it has a phase apart from their pauses.
	var peak int64
	err = beside(ctx, func(ctx context.Context) error {
		now, err := t.workerMemory()
		peak = max(peak, now)
		return errors.Join(err, timers.Sleep(ctx, 50*time.Millisecond))
	}, t.acknowledgments)
	t.add(anyPace, "extra memory at peak (%)", 100*float64(peak-control.memory)/float64(size))
	return err
}

// beside repeats sample for as long as work runs.
func beside(ctx context.Context, sample, work func(context.Context) error) error {
	sampling, stop := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		for {
			if err := sample(sampling); sampling.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	err := work(ctx)
	stop()
	return errors.Join(err, group.Wait())
}

// acknowledgments asks for checkpoints at random moments of the routine ones.
func (t *trial) acknowledgments(ctx context.Context) error {
	end := time.Now().Add(time.Duration(t.Windows) * interval / 2)
	return t.each(ctx, -1, func(ctx context.Context, _ int, a *Agent) error {
		for time.Now().Before(end) {
			if err := timers.Sleep(ctx, rand.N(3*interval/2)); err != nil {
				return err
			}
			if err := t.acknowledge(ctx, a); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *trial) acknowledge(ctx context.Context, a *Agent) error {
	began := time.Now()
	if _, err := t.Client.Checkpoint(ctx, a.Name, ""); err != nil {
		return err
	}
	t.add(a.Pace, "acknowledgment (ms)", time.Since(began).Seconds()*1000)
	return nil
}

// workerMemory adds up the anonymous and shared memory of every process of the subject,
// counting a page that a twin shares once. Spilled pages bypass the page cache.
func (t *trial) workerMemory() (total int64, err error) {
	node, err := local.Describe(t.Dir, t.subject)
	if err != nil {
		return 0, err
	}
	err = filepath.WalkDir(node.Cgroup, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != "cgroup.procs" {
			return nil // Groups and processes come and go.
		}
		pids, _ := os.ReadFile(path)
		for pid := range strings.FieldsSeq(string(pids)) {
			rollup, _ := os.ReadFile("/proc/" + pid + "/smaps_rollup")
			for line := range strings.Lines(string(rollup)) {
				var kind string
				var kib int64
				if _, err := fmt.Sscan(line, &kind, &kib); err == nil && (kind == "Pss_Anon:" || kind == "Pss_Shmem:") {
					total += kib << 10
				}
			}
		}
		return nil
	})
	return total, err
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/local"
)

// A machine's speed drifts by several points from minute to minute, and differs as much between its processors. So a slowdown is measured
// against a twin that is never saved and runs at the same time, and the two keep exchanging their processors. See journal/slowdown.md.
const exchangeEvery, exchangesInLap = 100 * time.Millisecond, 60

// raceTwin measures the slowdown of an agent that never rests, for about a period.
func (t *trial) raceTwin(ctx context.Context, saved *Agent, period time.Duration) error {
	twin, err := StartAgent(ctx, t.Client, saved.Name+"-twin", t.subject, spec.Never, saved.Member)
	if err != nil {
		return err
	}
	t.agents = append(t.agents, twin)
	lanes, err := twoLanes()
	if err != nil {
		return err
	}
	var groups [2]string
	for i, a := range []*Agent{saved, twin} {
		if groups[i], err = t.cgroupOf(ctx, a); err != nil {
			return err
		}
	}
	var laps []float64
	last, began := [2]uint64{}, [2]time.Time{}
	for lap := range 1 + max(2, int(period/(exchangeEvery*exchangesInLap))) {
		for i := range exchangesInLap {
			confine(groups[0], &lanes[i%2])
			confine(groups[1], &lanes[1-i%2])
			if err := timers.Sleep(ctx, exchangeEvery); err != nil {
				return err
			}
		}
		var rates [2]float64
		for i, a := range []*Agent{saved, twin} {
			report, err := a.Status(ctx)
			if err != nil {
				return err
			}
			rates[i] = float64(report.Turn-last[i]) / time.Since(began[i]).Seconds()
			last[i], began[i] = report.Turn, time.Now()
		}
		if lap > 0 { // The first only warms up.
			laps = append(laps, 100*(1-rates[0]/rates[1]))
		}
	}
	mean, uncertainty := meanAndError(laps)
	t.add(saved.Pace, "slowdown beside a twin (%)", mean)
	t.add(saved.Pace, "its standard error (points)", uncertainty)
	return nil
}

// meanAndError needs two samples or more.
func meanAndError(samples []float64) (mean, standardError float64) {
	n, squares := float64(len(samples)), 0.0
	for _, v := range samples {
		mean += v / n
	}
	for _, v := range samples {
		squares += (v - mean) * (v - mean)
	}
	return mean, math.Sqrt(squares / (n - 1) / n)
}

// twoLanes deals the caller's processors into two sets of one size.
func twoLanes() (lanes [2]unix.CPUSet, _ error) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return lanes, err
	} else if all.Count() < 2 {
		return lanes, errors.New("a twin needs a second processor")
	}
	for cpu, dealt := 0, 0; dealt < all.Count()/2*2; cpu++ {
		if all.IsSet(cpu) {
			lanes[dealt%2].Set(cpu)
			dealt++
		}
	}
	return lanes, nil
}

func (t *trial) cgroupOf(ctx context.Context, a *Agent) (string, error) {
	actor, err := t.Client.Inspect(ctx, a.Name)
	if err != nil {
		return "", err
	}
	node, err := local.Describe(t.Dir, actor.GetNode())
	if err != nil {
		return "", err
	}
	found, _ := filepath.Glob(filepath.Join(node.Cgroup, "*"+actor.GetId()+"*")) // The pattern is well formed.
	if len(found) != 1 {
		return "", fmt.Errorf("%s has %d cgroups in %s", a.Name, len(found), node.Cgroup)
	}
	return found[0], nil
}

// confine moves a cgroup's threads to some processors. Threads come and go, so it reports no error.
func confine(group string, to *unix.CPUSet) {
	threads, _ := os.ReadFile(filepath.Join(group, "cgroup.threads"))
	for field := range strings.FieldsSeq(string(threads)) {
		if tid, err := strconv.Atoi(field); err == nil {
			_ = unix.SchedSetaffinity(tid, to)
		}
	}
}

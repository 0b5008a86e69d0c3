package cgroup

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"sync"
)

// In microseconds. quotaPeriod is also about the longest that a group waits once it has used its quota.
// The kernel takes no quota under a millisecond, so a throttle needs a longer one.
const quotaPeriod, throttlePeriod = 20_000, 100_000

// throttledCPUs is what [Group.Throttle] leaves.
const throttledCPUs = 0.01

// A quota is all that decides how much processor time a group may take.
type quota struct {
	mu                 sync.Mutex
	limit              float64 // zero for none
	boosted, throttled bool
	braked             bool
}

// cpus returns zero for no limit.
func (q *quota) cpus() float64 {
	switch {
	case q.throttled, q.braked && !q.boosted:
		return throttledCPUs
	case q.boosted && q.limit > 0:
		return float64(runtime.NumCPU())
	}
	return q.limit
}

// LimitCPUs holds the group to the time of so many processors, except during a [Group.Boost].
func (g *Group) LimitCPUs(cpus float64) error {
	q := &g.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.limit = cpus; g.paths.CPU == "" {
		return errors.New("limit processors: the host has no cpu controller")
	}
	if err := g.paths.setQuota(q.cpus()); err != nil {
		return fmt.Errorf("limit processors: %w", err)
	}
	return nil
}

// shift sets one of the quota's flags.
func (g *Group) shift(flag *bool, on bool) {
	q := &g.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	before := q.cpus()
	if *flag = on; q.cpus() != before {
		_ = g.paths.setQuota(q.cpus()) // The group is gone, or has no controller and so no limit.
	}
}

// setQuota takes zero for no limit.
func (p Paths) setQuota(cpus float64) error {
	period := quotaPeriod
	if cpus == throttledCPUs {
		period = throttlePeriod
	}
	v1, v2 := "-1", "max"
	if cpus > 0 {
		v1 = strconv.Itoa(int(cpus * float64(period)))
		v2 = v1
	}
	switch p.CPU {
	case "":
		return nil
	case p.Unified:
		return write(p.CPU, "cpu.max", fmt.Sprint(v2, " ", period))
	}
	// Version 1 refuses a step that would exceed the parent's share, so either may have to come first.
	_ = write(p.CPU, "cpu.cfs_quota_us", v1)
	return errors.Join(write(p.CPU, "cpu.cfs_period_us", strconv.Itoa(period)), write(p.CPU, "cpu.cfs_quota_us", v1))
}

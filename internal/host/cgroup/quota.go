package cgroup

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
)

// quotaPeriod is in microseconds. It is also about the longest that a group waits once it has used its quota.
const quotaPeriod = 20_000

// LimitCPUs holds the group to the time of so many processors, except during a [Group.Boost].
func (g *Group) LimitCPUs(cpus float64) error {
	g.cpus.Store(&cpus)
	if err := g.paths.setQuota(cpus); err != nil {
		return fmt.Errorf("limit processors: %w", err)
	}
	return nil
}

// lift gives a group with a limit every processor, or its limit again.
func (g *Group) lift(on bool) {
	if limit := g.cpus.Load(); limit != nil {
		cpus := *limit
		if on {
			cpus = float64(runtime.NumCPU())
		}
		_ = g.paths.setQuota(cpus) // It has worked before, so the group is gone.
	}
}

func (p Paths) setQuota(cpus float64) error {
	quota, period := strconv.Itoa(int(cpus*quotaPeriod)), strconv.Itoa(quotaPeriod)
	if p.CPU == p.Unified {
		return write(p.CPU, "cpu.max", quota+" "+period)
	}
	return errors.Join(write(p.CPU, "cpu.cfs_period_us", period), write(p.CPU, "cpu.cfs_quota_us", quota))
}

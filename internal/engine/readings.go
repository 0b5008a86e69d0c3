package engine

import (
	"context"
	"fmt"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/task"
)

// repeatClockReadings sends back the threads that would add the new sandbox's offset to the old host's time.
// It returns src with the same done to the frames of signal handlers.
func (s *state) repeatClockReadings(src page.Source) page.Source {
	retries, starts := memory.ClockRetries(s.Memory.VDSO), s.Memory.VDSOStarts()
	for _, p := range s.Tasks.Processes {
		for _, t := range p.Threads {
			// A debugger would see its thread go back, so that finishes with the old data.
			if start, mapped := starts[p.Pid]; mapped && t.Debug == nil {
				if to, ok := retries[t.Regs.Rip-start]; ok {
					t.Regs.Rip = start + to
				}
			}
		}
	}
	return s.Memory.RepeatingReadings(src, retries)
}

// returnPoints returns, for each address space, where those of its threads go on that may be in a clock reading which was not sent back.
// If the vDSO has an unknown form, that includes the handlers whose frames are near the tops of their stacks.
func (s *state) returnPoints(ctx context.Context, src page.Source) (map[string][]uint64, error) {
	known := memory.RepeatsAllReadings(s.Memory.VDSO)
	if s.ClockData == nil || known && !s.Tasks.Debugged() {
		return nil, nil
	}
	retries, starts := memory.ClockRetries(s.Memory.VDSO), s.Memory.VDSOStarts()
	threads, points := map[pidns.ActorPID][]*task.Thread{}, map[string][]uint64{}
	for _, p := range s.Tasks.Processes {
		threads[p.Pid] = p.Threads
	}
	for _, space := range s.Memory.Spaces {
		for _, pid := range space.Pids {
			for _, t := range threads[pid] {
				if known {
					if _, stale := retries[t.Regs.Rip-starts[pid]]; stale {
						points[space.Space] = append(points[space.Space], t.Regs.Rip)
					}
					continue
				}
				top, words, err := stackTop(ctx, t, src.Space(space.Space), true)
				if err != nil {
					return nil, fmt.Errorf("pid %d: %w", pid, err)
				}
				points[space.Space] = append(append(points[space.Space], t.Regs.Rip), memory.FrameReturns(words, top)...)
			}
		}
	}
	return points, nil
}

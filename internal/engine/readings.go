package engine

import "github.com/stet-run/stet/internal/engine/memory"

// repeatClockReadings sends back the threads that would add the new sandbox's offset to the old host's time.
func (s *state) repeatClockReadings() {
	retries, starts := memory.ClockRetries(s.Memory.VDSO), s.Memory.VDSOStarts()
	for _, p := range s.Tasks.Processes {
		for _, t := range p.Threads {
			// A debugger would see its thread go back.
			if start, mapped := starts[p.Pid]; mapped && t.Debug == nil {
				if to, ok := retries[t.Regs.Rip-start]; ok {
					t.Regs.Rip = start + to
				}
			}
		}
	}
}

package tracee

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// An access is forced if the protection of its page forbids it. A kernel built with CONFIG_PROC_MEM_FORCE_PTRACE forces
// one only for the thread that traces the process, so the worker leaves those to that thread. See journal/bugs/forced-accesses.md.

// force has a tracer of the process make the start of a [ptrace.OpRead] or [ptrace.OpWrite], and returns how many bytes that was.
// It stops a sleeper if it must. The error is EIO if no page is there, or no tracer of the group's holds the process.
func (p *Process) force(op int, b []byte, addr int64) (n int, err error) {
	for _, t := range p.nearestThreads() {
		held := true
		err = t.tracer.do(func() error {
			if held = t.state != ended; !held {
				return nil
			} else if t.state == asleep {
				if err := t.tracer.rouse(t); err != nil {
					return err
				}
			}
			n, err = t.ask(op, uintptr(addr), b[:min(len(b), ptrace.LargestBuffer)])
			return err
		})
		if held {
			return n, err
		}
	}
	return 0, unix.EIO
}

// nearestThreads puts first those of the tracer whose job calls it, because two jobs must not wait for each other, and sleepers after others.
func (p *Process) nearestThreads() []*Thread {
	self := int64(unix.Gettid())
	distance := func(t *Thread) int {
		own := t.tracer.runner.Load() == self
		return slices.Index([]bool{own && t.state == stopped, own, t.Sleep == nil, true}, true)
	}
	return slices.SortedStableFunc(slices.Values(p.Threads), func(a, b *Thread) int { return distance(a) - distance(b) })
}

// pokeParking writes the parking code for a thread that its debugger still traces, and which so only the debugger can force.
func (l *loan) pokeParking() error {
	if err := l.writeParking(); !errors.Is(err, unix.EIO) {
		return err
	}
	last := len(parkingCode) - 8 // The two words overlap.
	err := l.debugger.Run(l.request(unix.PTRACE_POKETEXT, l.parking, le.Uint64(parkingCode)),
		l.request(unix.PTRACE_POKETEXT, l.parking+uint64(last), le.Uint64(parkingCode[last:])))
	if errors.Is(err, unix.EIO) {
		return Unsupported("it while it is undumpable, unless the host boots with proc_mem.force_override=always")
	}
	return err
}

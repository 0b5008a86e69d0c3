package task

import (
	"slices"

	"golang.org/x/sys/unix"
)

// NeedsFormat4 reports whether s has what earlier engines would restore wrongly or not at all.
// They would run into a traced thread's seccomp filters, or its other credentials than its debugger's.
func (s *State) NeedsFormat4() bool {
	return s.anyThread(func(t *Thread) bool { return t.Debug != nil && (len(t.Filters) > 0 || t.Debug.Stranger) }) ||
		slices.ContainsFunc(s.Processes, func(p *Process) bool {
			return p.hasOddRemains() || p.vforksUnderALimit() || slices.ContainsFunc(p.Timers, func(t Timer) bool { return t.Ended })
		})
}

// hasOddRemains reports whether a debugger has yet to hear of the first thread's exit, or that thread
// has other ids than earlier engines give it: those of a live thread, or else root's.
func (p *Process) hasOddRemains() bool {
	if p.Exited == nil {
		return false
	}
	var given Credentials
	if len(p.Threads) > 0 {
		given = p.Threads[0].Credentials
	}
	own := p.Exited.Credentials
	return p.Exited.Debugger != 0 || own != nil && (own.UIDs != given.UIDs || own.GIDs != given.GIDs)
}

// vforksUnderALimit reports whether earlier engines may lack the room to have a thread wait for its child again.
func (p *Process) vforksUnderALimit() bool {
	limited := func(resource int) bool {
		return resource < len(p.Limits) && p.Limits[resource].Cur != unix.RLIM_INFINITY
	}
	return (limited(unix.RLIMIT_AS) || limited(unix.RLIMIT_DATA)) && slices.ContainsFunc(p.Threads, func(t *Thread) bool { return t.Vforked != 0 })
}

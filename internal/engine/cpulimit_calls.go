package engine

import (
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine/broker"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/task"
)

// A process that gives each of its jobs some seconds beyond its clock may, once that has started afresh, set the very limit that it has.
// That leaves no trace, so the call passes the turnstile, in the few actors that are restored with a limit which can be moved on so.

// limitCallsSince is the first version whose workers know those calls there.
const limitCallsSince version.Version = 6

// hearsLimits reports whether a new sandbox's are to wait. The next worker must be able to find one that this one has taken.
func (c Config) hearsLimits() bool {
	return c.HearsLimits && c.Version != nil && c.Version.Load() >= limitCallsSince && CanNest() == nil
}

// mayMoveLimitOn reports whether a process has a limit on processor time that it could raise.
func mayMoveLimitOn(p *task.Process) bool {
	return p.Past != nil && len(p.Limits) > 0 && p.Limits[unix.RLIMIT_CPU].Cur < p.Limits[unix.RLIMIT_CPU].Max
}

// limitFilter returns the part of a seccomp program that has a call wait if it sets RLIMIT_CPU. It leaves the number of any other loaded.
func limitFilter() []bpf.Instruction {
	const arguments = 16
	waits := func(nr, resource uint32) []bpf.Instruction { // The new limit's address follows the resource.
		at := arguments + 8*resource
		return []bpf.Instruction{
			bpf.JumpIf{Val: nr, SkipFalse: 8},
			bpf.LoadAbsolute{Off: at, Size: 4},
			bpf.JumpIf{Val: unix.RLIMIT_CPU, SkipFalse: 5},
			bpf.LoadAbsolute{Off: at + 8, Size: 4},
			bpf.JumpIf{Val: 0, SkipFalse: 2},
			bpf.LoadAbsolute{Off: at + 12, Size: 4},
			bpf.JumpIf{Val: 0, SkipTrue: 1},
			bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF},
			bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
		}
	}
	return append(waits(unix.SYS_SETRLIMIT, 0), waits(unix.SYS_PRLIMIT64, 1)...)
}

// admitLimit lets such a call go on, once the past no longer counts against the process that it is for.
func (t *Tree) admitLimit(c broker.Call) error {
	target := c.Caller
	if id := int32(c.Args[0]); c.Nr == unix.SYS_PRLIMIT64 && id != 0 {
		target = hostID(c.Caller, id)
	}
	status, _ := hostproc.ReadStatus(target) // One that has gone has no watch.
	if t.limited.has(status.Tgid) {
		t.keepWatches(slices.DeleteFunc(slices.Clone(t.limited.all()), func(w processorWatch) bool { return w.HostPid == status.Tgid }))
	}
	return c.Continue()
}

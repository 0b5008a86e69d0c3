package task

import (
	"bytes"
	"iter"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

const (
	actionSize = 32
	sigsetSize = 8
)

// mostPending bounds the queued signals and the timers of an actor's user. The kernel takes the square of a queue's
// length to show it, and all actors of a host draw on one allowance.
const mostPending = 8192

// LimitSignals returns the call by which a new command takes that limit, unless the host's is lower.
func LimitSignals() inject.Call {
	limit := unix.Rlimit{Max: mostPending}
	_ = unix.Getrlimit(unix.RLIMIT_SIGPENDING, &limit) // It cannot fail.
	most := min(limit.Max, mostPending)
	return inject.NewCall(unix.SYS_PRLIMIT64, 0, unix.RLIMIT_SIGPENDING, amd64.Words(most, most), nil)
}

// catchable yields the signals that can have an action.
func catchable() iter.Seq[int] {
	return func(yield func(int) bool) {
		for sig := 1; sig <= 64; sig++ {
			if sig != int(unix.SIGKILL) && sig != int(unix.SIGSTOP) && !yield(sig) {
				return
			}
		}
	}
}

func isZero(b []byte) bool { return len(bytes.TrimRight(b, "\x00")) == 0 }

func (p *Process) queryActions(s *script.Script) {
	p.Actions = map[int][]byte{}
	for sig := range catchable() {
		action := make([]byte, actionSize)
		s.Get("signal actions", func(uint64) {
			if !isZero(action) {
				p.Actions[sig] = action
			}
		}, unix.SYS_RT_SIGACTION, sig, nil, action, sigsetSize)
	}
}

// applyActions also drops the signals that the restore itself has caused so far.
func (p *Process) applyActions(s *script.Script) {
	const ignore = 1
	for sig := range catchable() {
		action := make([]byte, actionSize)
		copy(action, p.Actions[sig])
		s.Add("signal actions", unix.SYS_RT_SIGACTION, sig, amd64.Words(ignore, 0, 0, 0), nil, sigsetSize)
		s.Add("signal actions", unix.SYS_RT_SIGACTION, sig, action, nil, sigsetSize)
	}
}

// capturePending returns the siginfo of each signal in one of t's two queues.
func capturePending(t *tracee.Thread, shared bool) (pending [][]byte, err error) {
	infos, err := t.Pending(shared)
	bare := t.Status.Pending
	if shared {
		bare = t.Status.SharedPending
	}
	return listPending(infos, bare), err
}

// listPending returns the siginfo of each signal in a queue and in its set.
func listPending(infos []ptrace.Siginfo, bare uint64) (pending [][]byte) {
	for _, info := range infos {
		pending = append(pending, bytes.TrimRight(info[:], "\x00"))
		bare &^= 1 << (info.Signal() - 1)
	}
	// A signal has no siginfo if the kernel was out of room when it was sent.
	for sig := range catchable() {
		if bare>>(sig-1)&1 != 0 {
			pending = append(pending, []byte{byte(sig)})
		}
	}
	return pending
}

// queue adds the calls by which a thread sends signals to itself or, if tid is 0, by
// which the first thread sends them to its process. Nobody else may choose the siginfo. The ids are as it sees them.
func (p *Process) queue(s *script.Script, pid, tid int32, pending [][]byte, cut, now Clocks) {
	fired := map[int32]bool{}
	for _, saved := range pending {
		if id, ok := timerOf(saved); ok && !fired[id] {
			if t := p.timer(id); t != nil && t.Fired && t.Thread == tid {
				t.fire(s, cut, now)
				fired[id] = true
				continue
			}
		}
		var info ptrace.Siginfo
		copy(info[:], saved)
		if tid == 0 {
			s.Add("pending signals", unix.SYS_RT_SIGQUEUEINFO, pid, info.Signal(), info[:])
		} else {
			s.Add("pending signals", unix.SYS_RT_TGSIGQUEUEINFO, pid, tid, info.Signal(), info[:])
		}
	}
}

func (t *Thread) queryAltStack(s *script.Script) {
	const onStack, disabled = 1, 2
	stack := make([]byte, 24)
	s.Get("signal stack", func(uint64) {
		if stack[8] &^= onStack; stack[8]&disabled == 0 {
			t.AltStack = stack
		}
	}, unix.SYS_SIGALTSTACK, nil, stack)
}

package tracee

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// An ignored signal wakes one thread of an intercepted process, and another may take it. The first then leaves its
// transfer with a short count, and meets no signal. This file tells such a transfer from one that has ended by itself.

// A descriptor is a number in the process with the host's id pid.
type descriptor struct {
	pid    pidns.HostPID
	number int32
}

// An errand is a transfer that an intercepted thread has begun.
type errand struct {
	on     [2]descriptor // They are the same unless it has a source and a target.
	closes int           // How often those had been closed by then.
}

// noteCall hears of each call that has passed the gate.
func (e *interceptor) noteCall(c *intercepted, args [6]uint64) {
	first := descriptor{c.pid, int32(args[0])}
	switch c.call {
	case unix.SYS_CLOSE:
		e.closes[first]++
	case unix.SYS_DUP2, unix.SYS_DUP3:
		e.closes[descriptor{c.pid, int32(args[1])}]++
	}
	c.errand.on = [2]descriptor{first, first}
	if restart.FilesOf(c.call) == 2 {
		c.errand.on[1].number = int32(args[2])
	}
	c.errand.closes = e.closesOf(c.errand)
}

func (e *interceptor) closesOf(r errand) int { return e.closes[r.on[0]] + e.closes[r.on[1]] }

// keepsItsFile reports whether the number by which a restart or a rest would go still names the transfer's file. It is true of other calls.
func (e *interceptor) keepsItsFile(c *intercepted) bool {
	return restart.FilesOf(c.call) == 0 || e.closesOf(c.errand) == c.errand.closes
}

// wokenInVain reports whether a thread at the end of a call was woken from a transfer, and has no handler to run.
// After any error the short count stands.
func (e *interceptor) wokenInVain(c *intercepted) bool {
	if !restart.IsTransfer(c.call) || !c.toldOfSignal() {
		return false
	}
	t := &Thread{Tid: c.Tid, tracer: e.tracer, state: stopped}
	if t.getRegs(&t.Regs) != nil || !t.interrupted().LeavingTransfer() {
		return false
	}
	if s, err := hostproc.ReadStatus(c.Tid); err != nil || (s.Pending|s.SharedPending)&^s.Blocked&s.Caught != 0 {
		return false
	}
	defer newProcess(e.group, c.pid, []*Thread{t}, newSpace(t.Tid)).close()
	return !e.keepsItsFile(c) || t.interrupted().TransferWasCutShort()
}

// TIF_SIGPENDING is one of these, by the kernel's release.
const signalMarks = 1<<1 | 1<<2

var flagsField = "thread_info.flags"

// toldOfSignal reports whether the kernel has marked the thread to look for signals. The mark outlasts a signal that another has taken.
// Where it cannot be read, any thread may have it.
func (c *intercepted) toldOfSignal() bool {
	var r kernel.Reader
	if c.task == 0 {
		if task := r.FindTask(c.Tid); r.Err == nil {
			c.task = task
		}
	}
	return r.Field("task_struct", c.task, flagsField)&signalMarks != 0 || r.Err != nil
}

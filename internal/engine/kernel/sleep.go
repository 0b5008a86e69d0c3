package kernel

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"
)

// A Stack is a copy of the used part of a sleeping task's stack in the kernel.
type Stack struct {
	task, address uint64
	data          []byte
}

// Stack copies the stack of the sleeping task at an address, whose fields stack and thread.sp are given.
func (r *Reader) Stack(task, bottom, pointer uint64) Stack {
	used := bottom + taskStackSize - pointer
	if used > taskStackSize {
		r.Err, used = errors.Join(r.Err, errors.New("the task is not on its stack")), 0
	}
	return Stack{task, pointer, r.Block(pointer, int(used))}
}

// Registers returns the pt_regs with which the task goes back to its program, or nil.
func (s Stack) Registers() []byte {
	for _, room := range []int{fredRoom, 0} {
		if end := len(s.data) - room; end >= frameSize && binary.NativeEndian.Uint16(s.data[end-8:]) == userData {
			return s.data[end-frameSize : end]
		}
	}
	return nil
}

// Holds reports whether the stack has that address, in whose lowest bits a call may keep flags.
func (s Stack) Holds(address uint64) bool {
	for i := 0; i+8 <= len(s.data); i += 8 {
		if binary.NativeEndian.Uint64(s.data[i:])&^7 == address {
			return true
		}
	}
	return false
}

var sleeperQuery = sync.OnceValue(func() (q struct {
	*Query
	queued, expires, clock, base, bases Column
},
) {
	q.Query = NewQuery("hrtimer_sleeper")
	q.queued, q.expires, q.clock = q.Add("timer.is_queued|timer.state"), q.Add("timer._softexpires"), q.Add("timer.base.clockid")
	q.base, q.bases = q.Add("timer.base"), q.Add("timer.base.cpu_base")
	_ = q.Prepare() // A row has the error.
	return q
})

// Timeout finds the timer that will wake the task, and returns when, on which of the host's clocks.
// Such a timer is on the stack and names the task. One that an earlier call has left there is not queued.
func (r *Reader) Timeout(s Stack) (clock int32, at time.Duration, found bool) {
	q, offset, basesSize := sleeperQuery(), r.field("hrtimer_sleeper", "task").offset, uint64(r.field("hrtimer_cpu_base", "").size)
	var row Row
	for i := offset; i+8 <= len(s.data) && r.Err == nil; i += 8 {
		if binary.NativeEndian.Uint64(s.data[i:]) != s.task {
			continue
		}
		row = r.Row(q.Query, s.address+uint64(i-offset), row)
		// Other words name the task too. A real timer's base lies inside the structure that it points at.
		if bases := row.Number(q.bases); row.Number(q.queued) == 1 && bases != 0 && row.Number(q.base)-bases < basesSize {
			return int32(row.Number(q.clock)), time.Duration(row.Number(q.expires)), true
		}
	}
	return 0, 0, false
}

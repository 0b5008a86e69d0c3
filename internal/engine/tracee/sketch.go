package tracee

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// A sketch is what a stop needs to know of a thread. It comes from the kernel's memory in one
// call, where /proc takes a dozen. Without one, a stop asks /proc.
type sketch struct {
	pulse
	status      hostproc.Status // It lacks Caught and Ignored, and has a State only for a zombie, or a thread that a tracer holds.
	namespace   uint64
	proxy, user uint64                        // See [Thread.Namespaces].
	shares      [hostproc.Handlers + 1]uint64 // The address of each resource.
	childless   bool
	killed      bool // A signal has begun to end it.
	reaper      bool // Its process has waited for a child before.
	// quirky says that it is under job control, dispatches its own calls or is the child of a vfork.
	quirky bool
	// alarm is when its process's ITIMER_REAL fires, on the caller's monotonic clock, or 0. timers says that it may have another.
	alarm, alarmEvery time.Duration
	timers            bool
}

// A pulse stays the same for exactly as long as a thread sleeps.
type pulse struct{ address, switches, state uint64 }

// Bits of a task's state. Those above stateBits only qualify these.
const interruptible, taskStopped, taskTraced, zombie, stateBits = 1, 4, 8, 0x20, 0x7ff

// A pulseQuery is a query of a task that begins with its pulse.
type pulseQuery struct {
	*kernel.Query
	pid, exited, state, onCPU, switches kernel.Column
}

func newPulseQuery() pulseQuery {
	q := kernel.NewQuery("task_struct")
	// The state comes before the counts, so that no run and sleep can fall between them unseen.
	return pulseQuery{q, q.Add("pid"), q.Add("exit_state"), q.Add("__state"), q.Add("on_cpu"), q.Add("nvcsw", "nivcsw")}
}

// read returns the zero pulse unless the thread tid is at that address, and has not been reaped.
func (q *pulseQuery) read(tid pidns.HostPID, address uint64, room []byte) (kernel.Row, pulse) {
	var r kernel.Reader
	row := r.Row(q.Query, address, room)
	if r.Err != nil || row.Number(q.pid) != uint64(tid) || row.Number(q.exited)&^zombie != 0 {
		return row, pulse{}
	}
	p := pulse{address, row.Word(q.switches, 0) + row.Word(q.switches, 1), row.Number(q.state) & stateBits}
	if row.Number(q.exited) == zombie {
		p.state = zombie
	} else if p.state == interruptible && row.Number(q.onCPU) != 0 {
		p.state = 0 // It has yet to save its registers.
	}
	return row, p
}

// A taskView is the queries by which a stop reads tasks.
type taskView struct {
	pulse, home, sketch, sleep pulseQuery

	table  *kernel.Query
	nested innerQuery

	homeNamespace, homeFlags, slots kernel.Column

	ids, tracing, levels, inner, namespace, counts, signals, caps kernel.Column // Of a sketch.
	shares, children, timerList, timers, alarm, quirks, flags     kernel.Column
	stack, segments, masks, rseq                                  kernel.Column // Of a sleep.
	childrenAt, timerListAt                                       uint64
}

// tasks is nil on a host that does not show them.
var tasks = sync.OnceValue(func() *taskView {
	v := &taskView{pulse: newPulseQuery(), home: newPulseQuery(), sketch: newPulseQuery(), sleep: newPulseQuery(), nested: newInnerQuery()}
	v.homeNamespace = v.home.Add("thread_pid.level", "thread_pid.numbers.1.ns")
	v.homeFlags, v.flags = v.home.Add("flags"), v.sketch.Add("flags")
	v.table = kernel.NewQuery("task_struct")
	v.slots = v.table.Add("files.fdt.fd", "files.fdt.max_fds")
	q := v.sketch
	v.ids, v.tracing = q.Add("tgid", "real_parent.tgid"), q.Add("ptrace", "parent.pid")
	v.levels = q.Add("thread_pid.level", "signal.pids.1.level", "signal.pids.2.level", "signal.pids.3.level")
	v.inner = q.Add("thread_pid.numbers.1.nr", "signal.pids.1.numbers.1.nr", "signal.pids.2.numbers.1.nr", "signal.pids.3.numbers.1.nr")
	v.namespace = q.Add("thread_pid.numbers.1.ns", "nsproxy", "real_cred.user_ns")
	v.counts = q.Add("signal.nr_threads", "fs.umask", "seccomp.filter_count", "atomic_flags")
	v.caps = q.Add("real_cred.cap_inheritable", "real_cred.cap_permitted", "real_cred.cap_effective", "real_cred.cap_bset", "real_cred.cap_ambient")
	v.shares, v.children = q.Add("mm", "files", "fs", "sighand"), q.Add("children.next", "signal.cmin_flt")
	v.timerList = q.Add("signal", "signal.posix_timers")
	v.timers = q.Add("signal.it")
	v.alarm = q.Add("signal.real_timer.is_queued|signal.real_timer.state", "signal.real_timer._softexpires", "signal.it_real_incr")
	v.signals = q.Add("pending.signal", "signal.shared_pending.signal", "blocked") // After the timers that send them.
	v.quirks = q.Add("jobctl", "syscall_dispatch.on_dispatch", "vfork_done")
	q = v.sleep
	v.stack, v.masks = q.Add("stack", "thread.sp", "thread_info.status"), q.Add("blocked", "real_blocked", "saved_sigmask", "restore_sigmask")
	v.segments = q.Add("thread.fsbase", "thread.gsbase", "thread.ds", "thread.es", "thread.fsindex", "thread.gsindex")
	v.rseq = q.Add("rseq.usrptr|rseq", "rseq.len|rseq_len", "rseq.sig|rseq_sig")
	for _, err := range []error{
		v.pulse.Prepare(), v.home.Prepare(), v.sketch.Prepare(), v.sleep.Prepare(), v.table.Prepare(), v.nested.Prepare(),
		kernel.Offsets(map[string]*uint64{"task_struct.children": &v.childrenAt, "signal_struct.posix_timers": &v.timerListAt}),
	} {
		if err != nil {
			slog.Warn("every thread is stopped for every cut, which lengthens pauses", "reason", err)
			return nil
		}
	}
	return v
})

// rows keep garbage out of pauses.
var rows = sync.Pool{New: func() any { return new([512]byte) }}

// sketchOf returns nil unless the thread is in a pid namespace below the host's, and can be read.
// The address that it had, or 0, saves the search.
func sketchOf(tid pidns.HostPID, address uint64) *sketch {
	v := tasks()
	if v == nil {
		return nil
	}
	room := rows.Get().(*[512]byte)
	defer rows.Put(room)
	var row kernel.Row
	var p pulse
	if address != 0 {
		row, p = v.sketch.read(tid, address, room[:])
	}
	if p.address == 0 {
		var r kernel.Reader
		if address = r.FindTask(tid); r.Err == nil {
			row, p = v.sketch.read(tid, address, room[:])
		}
	}
	if p.address == 0 || row.Number(v.levels) == 0 {
		return nil
	}
	k := &sketch{pulse: p, status: v.status(row), namespace: row.Number(v.namespace), childless: row.Number(v.children) == address+v.childrenAt}
	k.proxy, k.user = row.Word(v.namespace, 1), row.Word(v.namespace, 2)
	if k.status.Depth = int(row.Number(v.levels)) - 1; k.status.Depth > 0 && !v.nested.read(address, &k.status) {
		return nil
	}
	if p.state&taskTraced != 0 {
		k.status.State = 't'
	} else if p.state == zombie {
		k.status.State = 'Z'
	}
	for r := hostproc.AddressSpace; r <= hostproc.Handlers; r++ {
		k.shares[r] = row.Word(v.shares, int(r-hostproc.AddressSpace))
	}
	k.reaper, k.killed = row.Word(v.children, 1) != 0, p.state != zombie && row.Number(v.flags)&killedBySignal != 0
	set := func(b byte) bool { return b != 0 }
	first := row.Word(v.timerList, 1) // An empty list_head points at itself.
	k.timers = first != 0 && first != row.Number(v.timerList)+v.timerListAt || slices.ContainsFunc(row.Bytes(v.timers), set)
	if k.alarmEvery = time.Duration(row.Word(v.alarm, 2)); row.Word(v.alarm, 0) != 0 {
		k.alarm = max(time.Duration(row.Word(v.alarm, 1)), 1)
	} else if k.alarmEvery != 0 { // It starts again when its signal is taken.
		k.timers = true
	}
	const stopSignal, stopDequeued = 0xffff, 1 << 16 // These stay after a job has been continued.
	k.quirky = row.Word(v.quirks, 0)&^(stopSignal|stopDequeued) != 0 || row.Word(v.quirks, 1) != 0 || row.Word(v.quirks, 2) != 0
	return k
}

func (v *taskView) status(row kernel.Row) hostproc.Status {
	number := func(c kernel.Column, n int) int { return int(row.Word(c, n)) }
	inner := func(n int) pidns.ActorPID { // A group or session that began outside has no number inside.
		if row.Word(v.levels, n) == 0 {
			return 0
		}
		return pidns.ActorPID(number(v.inner, n))
	}
	s := hostproc.Status{
		Tgid: pidns.HostPID(number(v.ids, 0)), PPid: pidns.HostPID(number(v.ids, 1)), NSTid: inner(0), NSTgid: inner(1), NSPgid: inner(2), NSSid: inner(3),
		Threads: number(v.counts, 0), Umask: uint32(number(v.counts, 1)), SeccompFilters: number(v.counts, 2), NoNewPrivs: number(v.counts, 3)&1 != 0,
		Pending: row.Word(v.signals, 0), SharedPending: row.Word(v.signals, 1), Blocked: row.Word(v.signals, 2),
		CapInheritable: row.Word(v.caps, 0), CapPermitted: row.Word(v.caps, 1), CapEffective: row.Word(v.caps, 2),
		CapBounding: row.Word(v.caps, 3), CapAmbient: row.Word(v.caps, 4), VoluntarySwitches: number(v.sketch.switches, 0),
	}
	if number(v.tracing, 0) != 0 {
		s.TracerPid = pidns.HostPID(number(v.tracing, 1))
	}
	return s
}

// lasts reports whether the thread tid has not run since it had this pulse.
func (p pulse) lasts(tid pidns.HostPID) bool {
	room := rows.Get().(*[512]byte)
	defer rows.Put(room)
	_, now := tasks().pulse.read(tid, p.address, room[:])
	return now == p
}

// namespaceOf is the namespace of a sketch at less cost. It returns 1 for a thread that has none at that address.
func namespaceOf(tid pidns.HostPID, address uint64) uint64 {
	room := rows.Get().(*[512]byte)
	defer rows.Put(room)
	v := tasks()
	if row, p := v.home.read(tid, address, room[:]); p.address != 0 && p.state != zombie && row.Word(v.homeNamespace, 0) != 0 {
		return row.Word(v.homeNamespace, 1)
	}
	return 1
}

// children is like [Children].
func (k *sketch) children(tid pidns.HostPID) ([]pidns.HostPID, error) {
	if k != nil && k.childless {
		return nil, nil
	}
	return hostproc.Children(tid)
}

// Address returns that of the thread's task_struct, or 0 if the stop has not read it.
func (t *Thread) Address() uint64 {
	if t.sketch == nil {
		return 0
	}
	return t.sketch.address
}

// hasTimers reports whether the thread's process may have any but an alarm that is due after that time.
func (k *sketch) hasTimers(until time.Duration) bool {
	return k == nil || k.timers || k.alarm != 0 && k.alarm <= until
}

// HasTimers reports whether the process may have a timer other than a [Process.DistantAlarm].
func (p *Process) HasTimers() bool { return p.Threads[0].sketch.hasTimers(p.group.calmUntil) }

// DistantAlarm returns the process's ITIMER_REAL, if that is its only timer and [Group.Check] fails once it has fired.
func (p *Process) DistantAlarm() (left, every time.Duration, ok bool) {
	k := p.Threads[0].sketch
	if p.HasTimers() || k.alarm == 0 {
		return 0, 0, false
	}
	return max(k.alarm-hostproc.Monotonic(), 0), k.alarmEvery, true
}

// Shares reports whether two threads of a stopped group share a resource.
func (t *Thread) Shares(r hostproc.Resource, other *Thread) bool {
	if t.sketch == nil || other.sketch == nil {
		return hostproc.Compare(r, t.Tid, other.Tid) == 0
	}
	return t.sketch.shares[r] == other.sketch.shares[r]
}

// Sharing maps each process that shares r with an earlier one in procs to the first such one.
func Sharing(r hostproc.Resource, procs []*Process) map[*Process]*Process {
	first := map[*Process]*Process{}
	if r <= hostproc.Handlers && !slices.ContainsFunc(procs, func(p *Process) bool { return p.Threads[0].sketch == nil }) {
		owners := make(map[uint64]*Process, len(procs))
		for _, p := range procs {
			if address := p.Threads[0].sketch.shares[r]; owners[address] == nil {
				owners[address] = p
			} else {
				first[p] = owners[address]
			}
		}
		return first
	}
	sorted := slices.Clone(procs)
	slices.SortStableFunc(sorted, func(a, b *Process) int { return hostproc.Compare(r, a.Pid, b.Pid) })
	for i, head := 1, 0; i < len(sorted); i++ {
		if hostproc.Compare(r, sorted[head].Pid, sorted[i].Pid) == 0 {
			first[sorted[i]] = sorted[head]
		} else {
			head = i
		}
	}
	return first
}

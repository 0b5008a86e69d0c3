package task

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Most of what a cut asks a thread never changes, and each question wakes it twice. So a cut
// first copies the fields of the kernel's structures that the answers are made from. While those are
// the same bytes as at the last cut, so are the answers. Nothing here depends on what the bytes mean.
// See journal/cheap-cuts.md.

// A Memo keeps one tree's answers from cut to cut. The zero value is empty.
type Memo struct {
	threads, learnt map[pidns.HostPID]*recall // By the host's id.
	initCPUs        unix.CPUSet
}

// Knows reports whether a cut is likely to have no question for the thread with the host's id tid.
func (m *Memo) Knows(tid pidns.HostPID) bool {
	return m.threads[tid] != nil && m.threads[tid].threadFrom != nil
}

// Confirm keeps what the last capture has learnt. Call it once the tree is known to have been still throughout.
func (m *Memo) Confirm() { m.threads = m.learnt }

// Learn asks the threads with the host's ids tids now, so that a later capture need not.
func (m *Memo) Learn(g *tracee.Group, sb *sandbox.Sandbox, tids []pidns.HostPID) error {
	c, err := newCapturer(g, sb, m)
	if err != nil || !readable() {
		return err
	}
	c.members = slices.DeleteFunc(c.members, func(t *tracee.Thread) bool {
		c.learnt[t.Tid].done = !slices.Contains(tids, t.Tid)
		return c.learnt[t.Tid].done
	})
	if err := script.Steps(
		func() error { return parallel.Each(c.members, recallShare, c.recall) },
		func() error { return g.QueryEach(c.thread) },
		g.Check,
	); err != nil {
		return err
	}
	if m.threads == nil {
		m.threads = map[pidns.HostPID]*recall{}
	}
	for _, t := range c.members {
		m.threads[t.Tid] = c.learnt[t.Tid]
	}
	return nil
}

// A recall is what one cut has learnt of a thread, and of its process if it has answered for that.
type recall struct {
	threadFrom, processFrom []byte // Empty if they could not be read, or do not settle the answers.
	sameThread, sameProcess bool   // They are as at the cut before.
	sleep                   *tracee.Sleep
	done                    bool // Nothing is left to ask or read of it.
	tally                   tally
	work, root              fileref.Place
	signal                  signalView
	thread                  *Thread
	process                 *Process
}

// A signalView is what changes all the time in a process's signal_struct.
type signalView struct {
	tally                     tally
	flags, code, user, system uint64 // The last two are its children's times.
	nextTimer                 int32
}

// A sourceView is the queries for the fields that answers are made from.
type sourceView struct {
	thread, process, vectors *kernel.Query

	threadFrom, modes, groups, tally, places kernel.Column // Of a thread.
	processFrom, leader, signalTally, signal kernel.Column // Of a process.
	saved, keys                              kernel.Column // Of the vectors.
	groupsAt, savedAt                        uint64
}

// sources is nil unless this kernel shows its tasks.
var sources = sync.OnceValue(func() *sourceView {
	v := &sourceView{thread: kernel.NewQuery("task_struct"), process: kernel.NewQuery("task_struct"), vectors: kernel.NewQuery("task_struct")}
	q := v.thread
	v.threadFrom = q.Add("start_time", "comm", "clear_child_tid", "pdeath_signal", "flags", "personality", "sas_ss_sp", "sas_ss_size", "sas_ss_flags",
		"timer_slack_ns", "policy", "static_prio", "rt_priority", "se.slice|", "sched_reset_on_fork", "cpus_mask", "io_context.ioprio", "futex.robust_list|robust_list", "seccomp.filter",
		"cred.uid", "cred.euid", "cred.suid", "cred.fsuid", "cred.gid", "cred.egid", "cred.sgid", "cred.fsgid", "cred.securebits",
		"cred.cap_inheritable", "cred.cap_permitted", "cred.cap_effective", "cred.cap_bset", "cred.cap_ambient")
	v.modes, v.groups = q.Add("thread_info.flags"), q.Add("cred.group_info", "cred.group_info.ngroups")
	v.tally = q.Add("se.sum_exec_runtime", "utime", "stime", "prev_cputime.utime", "prev_cputime.stime")
	v.places = q.Add("fs.pwd.mnt", "fs.pwd.dentry", "fs.root.mnt", "fs.root.dentry")
	q = v.process
	v.processFrom = q.Add("start_time", "self_exec_id", "exit_signal", "loginuid|", "sighand.action", "signal.rlim", "signal.oom_score_adj", "signal.is_child_subreaper",
		"mm.flags", "mm.membarrier_state", "exec_state.dumpable|", "thread.fpu.perm|+fpu.perm")
	v.leader, v.signal = q.Add("group_leader"), q.Add("signal.flags", "signal.group_exit_code", "signal.cutime", "signal.cstime", "signal.next_posix_timer_id|signal.posix_timer_id")
	v.signalTally = q.Add("signal.sum_sched_runtime", "signal.utime", "signal.stime", "signal.prev_cputime.utime", "signal.prev_cputime.stime")
	v.saved, v.keys = v.vectors.Add("thread.fpu.fpstate|+fpu.fpstate", "thread.fpu.fpstate.size|+fpu.fpstate.size"), v.vectors.Add("thread.pkru")
	if errors.Join(v.thread.Prepare(), v.process.Prepare(), v.vectors.Prepare(),
		kernel.Offsets(map[string]*uint64{"group_info.gid": &v.groupsAt, "fpstate.regs": &v.savedAt})) != nil {
		return nil
	}
	return v
})

// Warm does the work that is too slow for a pause, and is needed once in a process.
func Warm() { sources() }

func readable() bool { return sources() != nil }

var rows = sync.Pool{New: func() any { return new([4096]byte) }}

// recall fills in what the kernel's memory and the last cut tell of a thread, which may be all.
func (c *capturer) recall(t *tracee.Thread) error {
	v, p := sources(), t.Process
	if v == nil {
		return nil
	}
	var r kernel.Reader
	saved, now, old := c.threads[t], c.learnt[t.Tid], cmp.Or(c.earlier[t.Tid], &recall{})
	address := t.Address()
	if address == 0 {
		address = r.FindTask(t.Tid)
	}
	room := rows.Get().(*[4096]byte)
	defer rows.Put(room)
	now.readThread(&r, r.Row(v.thread, address, room[:]), old)
	if t == p.Caller() {
		now.readProcess(r.Row(v.process, address, room[:]), old)
	}
	if r.Err != nil {
		return errors.Join(r.Err, obstacle.Busy) // It has been killed.
	}
	if t.Vforked != nil {
		now.threadFrom, now.processFrom = nil, nil // It answers nothing.
		return nil
	}
	if now.sameThread {
		saved.recallThread(old.thread)
		saved.Scheduling, saved.RobustList, saved.Filters = old.thread.Scheduling, old.thread.RobustList, old.thread.Filters
	}
	if now.sameProcess {
		now.process.recallProcess(old.process)
	}
	// Timers send signals during the pause, and only a tracer can read those that are pending.
	plain := t.Address() != 0 && t.Debug == nil && t.Status.Pending == 0 && (t.Sleep != nil || !p.HasTimers())
	if now.done = plain && now.sameThread && (t != p.Caller() || now.sameProcess && !p.HasTimers() && t.Status.SharedPending == 0); !now.done {
		return nil
	}
	return errors.Join(now.readRegisters(t, old), c.directories(t, saved))
}

// readRegisters does without the tracer what [capturer.inspect] does for a thread with no pending signal.
func (now *recall) readRegisters(t *tracee.Thread, old *recall) (err error) {
	saved, s := now.thread, t.Sleep
	if now.sleep = s; s == nil {
		s = &tracee.Sleep{Mask: t.Mask, Rseq: t.Rseq}
		if s.Regs, err = t.Portable(); err != nil {
			return err
		}
	}
	saved.Regs, saved.Mask, saved.NoNewPrivs = s.Regs, s.Mask, t.Status.NoNewPrivs
	saved.Rseq, saved.RseqSize, saved.RseqSignature = s.Rseq.Addr, s.Rseq.Size, s.Rseq.Signature
	if saved.Extended = old.thread.Extended; old.sleep != s {
		saved.Extended, err = savedExtended(t)
	}
	return err
}

// keep returns a copy of from, and whether old is one.
func keep(from, old []byte) (_ []byte, same bool) {
	if bytes.Equal(from, old) {
		return old, true
	}
	return bytes.Clone(from), false
}

// readThread notes all that the answers of [Thread.query] and [capturer.readSettings] depend on. It overwrites row.
func (now *recall) readThread(r *kernel.Reader, row kernel.Row, old *recall) {
	v := sources()
	now.tally = tallyOf(row, v.tally)
	now.work, now.root = fileref.Place{row.Word(v.places, 0), row.Word(v.places, 1)}, fileref.Place{row.Word(v.places, 2), row.Word(v.places, 3)}
	const passing = 15 // The flags below this bit are about signals and scheduling, in every release.
	modes, groups := row.Number(v.modes)>>passing, r.Block(row.Word(v.groups, 0)+v.groupsAt, 4*int(row.Word(v.groups, 1)))
	from := row[:0]
	from = append(le.AppendUint64(append(from, row.Bytes(v.threadFrom)...), modes), groups...)
	now.threadFrom, now.sameThread = keep(from, old.threadFrom)
}

// readProcess notes all that the answers of [capturer.queryProcess] depend on.
func (now *recall) readProcess(row kernel.Row, old *recall) {
	v := sources()
	now.signal = signalView{tallyOf(row, v.signalTally), row.Word(v.signal, 0), row.Word(v.signal, 1), row.Word(v.signal, 2), row.Word(v.signal, 3), int32(row.Word(v.signal, 4))}
	if row.Number(v.leader) == row.Address() {
		now.processFrom, now.sameProcess = keep(row.Bytes(v.processFrom), old.processFrom)
	}
}

// recallThread takes from an earlier cut the answers of [Thread.query].
func (t *Thread) recallThread(old *Thread) {
	t.Name, t.ClearTid, t.ParentDeath, t.TSC, t.MachineCheck = old.Name, old.ClearTid, old.ParentDeath, old.TSC, old.MachineCheck
	t.Personality, t.AltStack, t.Credentials, t.FaultsCPUID = old.Personality, old.AltStack, old.Credentials, old.FaultsCPUID
	t.Scheduling.TimerSlack, t.Scheduling.IOPriority = old.Scheduling.TimerSlack, old.Scheduling.IOPriority
}

// recallProcess takes from an earlier cut the answers of [capturer.queryProcess].
func (p *Process) recallProcess(old *Process) {
	p.OOMScoreAdjust, p.LoginUID, p.Actions, p.Limits, p.ExitSignal = old.OOMScoreAdjust, old.LoginUID, old.Actions, old.Limits, old.ExitSignal
	p.Subreaper, p.Dumpable, p.Membarrier, p.Tiles, p.Start = old.Subreaper, old.Dumpable, old.Membarrier, old.Tiles, old.Start
	p.Executed, p.Merges = old.Executed, old.Merges
}

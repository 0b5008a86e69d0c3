package task

import (
	"bytes"
	"os"
	"sync"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// Most of what a cut asks a thread never changes, and each question wakes it twice. So a cut
// first copies the fields of the kernel's structures that the answers are made from. While those are
// the same bytes as at the last cut, so are the answers. Nothing here depends on what the bytes mean.
// See journal/cheap-cuts.md.

// A Memo keeps one tree's answers from cut to cut. The zero value is empty.
type Memo struct {
	threads map[int]*recall // By the host's id.
}

// A recall is what one cut has learnt of a thread, and of its process if it has answered for that.
type recall struct {
	address                 uint64 // Of its task_struct.
	threadFrom, processFrom []byte // Empty if they could not be read, or do not settle the answers.
	tally                   tally
	thread                  *Thread
	process                 *Process
}

// readable reports whether this kernel shows its tasks.
var readable = sync.OnceValue(func() bool {
	var r kernel.Reader
	r.Task(os.Getpid(), 0).Follow("signal", "signal_struct").Number("group_exit_code")
	return r.Err == nil
})

// same reports whether two copies of fields show that nothing has changed.
func same(a, b []byte) bool { return len(a) > 0 && bytes.Equal(a, b) }

func appendFields(b []byte, s kernel.Struct, names ...string) []byte {
	for _, name := range names {
		b = append(b, s.Bytes(name)...)
	}
	return b
}

// threadSources returns all that the answers of [Thread.query] depend on.
func threadSources(r *kernel.Reader, task kernel.Struct) []byte {
	b := appendFields(make([]byte, 0, 256), task, "start_time", "comm", "clear_child_tid", "pdeath_signal", "thread_info.flags", "flags",
		"personality", "sas_ss_sp", "sas_ss_size", "sas_ss_flags", "timer_slack_ns", "policy", "static_prio")
	if task.Number("io_context") != 0 {
		b = appendFields(b, task.Follow("io_context", "io_context"), "ioprio")
	}
	cred := task.Follow("cred", "cred")
	b = appendFields(b, cred, "uid", "euid", "suid", "fsuid", "gid", "egid", "sgid", "fsgid", "securebits",
		"cap_inheritable", "cap_permitted", "cap_effective", "cap_bset", "cap_ambient")
	groups := cred.Follow("group_info", "group_info")
	if b = append(b, r.Block(groups.At("gid"), 4*int(groups.Number("ngroups")))...); r.Err != nil {
		return nil
	}
	return b
}

// processSources returns all that the answers of [capturer.queryProcess] depend on, apart from timers.
func processSources(r *kernel.Reader, task, signal kernel.Struct) []byte {
	b := appendFields(nil, task, "start_time", "self_exec_id", "exit_signal", "loginuid")
	b = appendFields(b, task.Follow("sighand", "sighand_struct"), "action")
	b = le.AppendUint64(appendFields(b, signal, "rlim", "oom_score_adj"), signal.Number("is_child_subreaper"))
	b = appendFields(b, task.Follow("mm", "mm_struct"), "flags", "membarrier_state")
	if kernel.Has("task_struct", "exec_state") {
		b = appendFields(b, task.Follow("exec_state", "task_exec_state"), "dumpable")
	}
	if b = append(b, r.RegisterPermissions(task)...); r.Err != nil || task.Number("group_leader") != task.Address {
		return nil
	}
	return b
}

// hasTimers reports whether a process may have a timer of any kind.
func hasTimers(signal kernel.Struct) bool {
	first := signal.Number("posix_timers") // An empty list_head points at itself.
	return first != 0 && first != signal.At("posix_timers") || signal.Number("real_timer.is_queued|real_timer.state") != 0 ||
		!isZero(appendFields(nil, signal, "it_real_incr", "it"))
}

// recallThread takes from an earlier cut the answers of [Thread.query].
func (t *Thread) recallThread(old *Thread) {
	t.Name, t.ClearTid, t.ParentDeath, t.TSC, t.MachineCheck = old.Name, old.ClearTid, old.ParentDeath, old.TSC, old.MachineCheck
	t.Personality, t.AltStack, t.Credentials = old.Personality, old.AltStack, old.Credentials
	t.Scheduling.TimerSlack, t.Scheduling.IOPriority = old.Scheduling.TimerSlack, old.Scheduling.IOPriority
}

// recallProcess takes from an earlier cut the answers of [capturer.queryProcess].
func (p *Process) recallProcess(old *Process) {
	p.OOMScoreAdjust, p.LoginUID, p.Actions, p.Limits, p.ExitSignal = old.OOMScoreAdjust, old.LoginUID, old.Actions, old.Limits, old.ExitSignal
	p.Subreaper, p.Dumpable, p.Membarrier, p.Tiles, p.Start = old.Subreaper, old.Dumpable, old.Membarrier, old.Tiles, old.Start
}

package task

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// vforking saves a thread that waits in a vfork and so answers nothing, once its child has been
// saved. What the child has inherited, and cannot usefully change before its exec, is taken from that.
func (c *capturer) vforking(t *tracee.Thread) error {
	saved, child := c.threads[t], c.threads[t.Vforked]
	var r kernel.Reader
	task := r.Task(t.Tid, 0)
	ids := func(task kernel.Struct) []byte {
		return appendFields(nil, task.Follow("cred", "cred"), "uid", "euid", "suid", "fsuid", "gid", "egid", "sgid", "fsgid",
			"securebits", "cap_inheritable", "cap_permitted", "cap_effective", "cap_bset", "cap_ambient", "group_info")
	}
	filters := t.Status.SeccompFilters - c.init.Threads[0].Status.SeccompFilters
	if t.Vforked.Vforked != nil || child.ClearTid != 0 || filters > len(child.Filters) || !bytes.Equal(ids(task), ids(r.Task(t.Vforked.Tid, 0))) {
		return fmt.Errorf("pid %d waits for the exec of a child that has changed too much: %w", t.NSTid, obstacle.Busy)
	}
	saved.recallThread(child)
	saved.Extended, saved.Filters = child.Extended, child.Filters[:filters] // No vector register outlives a call.
	saved.Vforked, saved.Regs, saved.Mask, saved.NoNewPrivs = child.Tid, t.Regs, t.Mask, t.Status.NoNewPrivs
	saved.Name, _, _ = bytes.Cut(task.Bytes("comm"), []byte{0})
	saved.ClearTid, saved.ParentDeath = task.Number("clear_child_tid"), int(task.Number("pdeath_signal"))
	saved.Personality, saved.Scheduling.TimerSlack, saved.AltStack = task.Number("personality"), task.Number("timer_slack_ns"), nil
	if size := task.Number("sas_ss_size"); size != 0 {
		saved.AltStack = amd64.Words(task.Number("sas_ss_sp"), task.Number("sas_ss_flags"), size)
	}
	saved.Rseq, saved.RseqSize, saved.RseqSignature = t.Rseq.Addr, t.Rseq.Size, t.Rseq.Signature
	saved.Pending = queued(task, "pending.list", t.Status.Pending)
	if t.Debug != nil && t.Debug.StopWaits { // That one is sent once the debugger has the thread again.
		saved.Pending = slices.DeleteFunc(saved.Pending, func(info []byte) bool { return le.Uint32(info) == uint32(unix.SIGSTOP) })
	}
	var errs [4]error
	saved.RobustList, errs[0] = t.RobustList()
	errs[1], errs[2] = saved.Scheduling.read(t, &c.initCPUs, c.initSlice), c.directories(t, saved)
	if t == t.Process.Caller() {
		errs[3] = c.vforkingProcess(t, task.Follow("signal", "signal_struct"), task.Follow("sighand", "sighand_struct"))
	}
	return errors.Join(append(errs[:], r.Err)...)
}

func appendFields(b []byte, s kernel.Struct, names ...string) []byte {
	for _, name := range names {
		b = append(b, s.Bytes(name)...)
	}
	return b
}

// vforkingProcess saves a process none of whose threads can answer.
func (c *capturer) vforkingProcess(t *tracee.Thread, signal, handlers kernel.Struct) error {
	saved, child := c.procs[t.Process.Tgid], c.procs[t.Vforked.Process.Tgid]
	if t.Process.HasTimers() {
		return fmt.Errorf("pid %d has timers, and waits for the exec of a child: %w", t.NSTid, obstacle.Busy)
	}
	saved.Dumpable, saved.Membarrier, saved.Tiles = child.Dumpable, child.Membarrier, child.Tiles
	saved.Subreaper, saved.Actions = signal.Number("is_child_subreaper") != 0, map[int][]byte{}
	for sig := range catchable() {
		if action := handlers.Bytes("action")[(sig-1)*actionSize:][:actionSize]; !isZero(action) {
			saved.Actions[sig] = action
		}
	}
	for limit := range slices.Chunk(signal.Bytes("rlim"), 16) {
		saved.Limits = append(saved.Limits, unix.Rlimit{Cur: le.Uint64(limit), Max: le.Uint64(limit[8:])})
	}
	saved.Pending = queued(signal, "shared_pending.list", t.Status.SharedPending)
	return c.readProcess(t.Process)
}

// queued is like capturePending, for a queue in the kernel's memory.
func queued(owner kernel.Struct, head string, set uint64) [][]byte {
	var infos []ptrace.Siginfo
	for _, entry := range owner.List(head, "sigqueue", "list") {
		var info ptrace.Siginfo
		copy(info[:], entry.Bytes("info"))
		infos = append(infos, info)
	}
	return listPending(infos, set)
}

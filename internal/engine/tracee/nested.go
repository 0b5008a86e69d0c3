package tracee

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// A program may make pid namespaces. NSTid and NSPid are always those of the actor's own, but a call
// takes the ids of its caller's.

// OwnTid returns the id that the thread knows itself by.
func (t *Thread) OwnTid() int32 { return t.IDOf(t) }

// OwnPid returns the id that the process knows itself by.
func (p *Process) OwnPid() int32 { return p.Threads[0].PidOf(p) }

// IDOf returns the id that t knows a thread by, which is in t's pid namespace or below it.
func (t *Thread) IDOf(other *Thread) int32 {
	if t.Status.Depth == 0 {
		return int32(other.NSTid)
	}
	return other.Status.TidAt(t.Status.Depth)
}

// PidOf is like IDOf for a process.
func (t *Thread) PidOf(p *Process) int32 {
	if t.Status.Depth == 0 {
		return int32(p.NSPid)
	}
	return p.Threads[0].Status.TgidAt(t.Status.Depth)
}

// Namespaces returns the kernel's addresses of the thread's nsproxy and user namespace.
func (t *Thread) Namespaces(r *kernel.Reader) (proxy, user uint64) {
	if t.sketch != nil {
		return t.sketch.proxy, t.sketch.user
	}
	task := r.FindTask(t.Tid)
	return r.Field("task_struct", task, "nsproxy"), r.Field("cred", r.Field("task_struct", task, "real_cred"), "user_ns")
}

// learnIDs is for a new thread of which the result of its clone does not tell all.
func (t *Thread) learnIDs() error {
	s, err := hostproc.ReadStatus(t.Tid)
	t.Status = hostproc.Status{NSTid: s.NSTid, NSTgid: s.NSTgid, InnerTid: s.InnerTid, InnerTgid: s.InnerTgid, Depth: s.Depth}
	if t.NSTid = s.NSTid; t.Tid == t.Process.Tgid {
		t.Process.NSPid = s.NSTgid
	}
	return err
}

// pidNamespace names the thread's pid namespace, or nothing if the thread is gone.
func pidNamespace(tid pidns.HostPID) string {
	name, _ := os.Readlink(hostproc.Path(tid, "ns/pid"))
	return name
}

// homeOf is like pidNamespace, but names the tree's for any that lies below that.
func (s *stopper) homeOf(tid pidns.HostPID) string {
	name := pidNamespace(tid)
	if name == s.namespace || name == "" {
		return name
	}
	fd, err := unix.Open(hostproc.Path(tid, "ns/pid"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	for {
		parent, err := unix.IoctlRetInt(fd, unix.NS_GET_PARENT)
		if unix.Close(fd); err != nil {
			return name
		}
		var st unix.Stat_t
		if fd = parent; unix.Fstat(fd, &st) == nil && fmt.Sprintf("pid:[%d]", st.Ino) == s.namespace {
			unix.Close(fd)
			return s.namespace
		}
	}
}

// An innerQuery reads a task's ids below the actor's pid namespace.
type innerQuery struct {
	*kernel.Query
	ids [hostproc.MaxDepth]kernel.Column
}

func newInnerQuery() innerQuery {
	q := innerQuery{Query: kernel.NewQuery("task_struct")}
	for i := range q.ids {
		q.ids[i] = q.Add(fmt.Sprintf("thread_pid.numbers.%d.nr", i+2), fmt.Sprintf("signal.pids.1.numbers.%d.nr", i+2))
	}
	return q
}

// read adds them to s, which has its Depth, and reports whether it could.
func (q innerQuery) read(address uint64, s *hostproc.Status) bool {
	var r kernel.Reader
	row := r.Row(q.Query, address, nil)
	for i, column := range q.ids[:min(s.Depth, len(q.ids))] {
		s.InnerTid[i], s.InnerTgid[i] = int32(row.Word(column, 0)), int32(row.Word(column, 1))
	}
	return r.Err == nil
}

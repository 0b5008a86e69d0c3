package kernel

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// Task copies the task_struct of the thread with the host's id tid. The address that
// it had in an earlier copy, or 0, saves the search. Unless the thread is stopped or
// asleep, the copy may not be of one instant.
func (r *Reader) Task(tid pidns.HostPID, earlier uint64) Struct {
	if earlier != 0 && r.Err == nil {
		if t := r.Struct("task_struct", earlier); r.Err == nil && t.Number("pid") == uint64(tid) && t.Number("exit_state") == 0 {
			return t
		}
		r.Err = nil
	}
	t := r.Struct("task_struct", r.FindTask(tid))
	if r.Err == nil && t.Number("pid") != uint64(tid) {
		r.Err = fmt.Errorf("find thread %d: %w", tid, unix.ESRCH)
	}
	return t
}

// FindTask returns the address of the task_struct of the thread with the host's id tid.
func (r *Reader) FindTask(tid pidns.HostPID) uint64 {
	fd, err := unix.PidfdOpen(int(tid), unix.PIDFD_THREAD)
	if err != nil {
		if r.Err == nil {
			r.Err = fmt.Errorf("find thread %d: %w", tid, err)
		}
		return 0
	}
	defer unix.Close(fd)
	at := r.File(fd)
	for _, step := range [][2]string{{"file", "f_inode"}, {"inode", "i_private"}, {"pid", "tasks"}} {
		at = r.Pointer(at + uint64(r.field(step[0], step[1]).offset))
	}
	return at - uint64(r.field("task_struct", "pid_links").offset)
}

// A task's registers lie at the top of its stack, below the room that FRED keeps where it is built in.
// The last of them is the selector for user data.
const taskStackSize, frameSize, fredRoom, userData = 16 << 10, 21 * 8, 16, 0x2b

// Registers returns the pt_regs with which a task that is in the kernel goes back to its program.
func (r *Reader) Registers(task Struct) Struct {
	at := task.Number("stack") + taskStackSize - frameSize
	if regs := r.Struct("pt_regs", at-fredRoom); uint16(regs.Number("ss")) == userData {
		return regs
	}
	regs := r.Struct("pt_regs", at)
	if r.Err == nil && uint16(regs.Number("ss")) != userData {
		r.Err = fmt.Errorf("find the registers of thread %d", task.Number("pid"))
	}
	return regs
}

// LastPid returns the last id that the pid namespace of a task's children has handed out.
func (r *Reader) LastPid(task Struct) pidns.ActorPID {
	return pidns.ActorPID(task.Follow("nsproxy", "nsproxy").Follow("pid_ns_for_children", "pid_namespace").Number("idr.idr_next")) - 1
}

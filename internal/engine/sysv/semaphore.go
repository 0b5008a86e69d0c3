package sysv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A SemaphoreSet is a set of System V semaphores.
type SemaphoreSet struct {
	Object
	Values []uint16
	// Pids holds the last process to change each one, or 0 if that has gone.
	Pids []pidns.ActorPID
	// Used says that sem_otime is set, which programs take to mean "initialised".
	Used  bool   `cbor:",omitempty"`
	Undos []Undo `cbor:",omitempty"`
}

// An Undo is what the exit of a process will add to one semaphore.
type Undo struct {
	Pid           pidns.ActorPID
	Index, Amount int
}

// undoLists is KCMP_SYSVSEM.
const undoLists hostproc.Resource = 6

const maxValue = math.MaxInt16

func (ns *namespace) saveSemaphores(st *State, procs []*tracee.Process) error {
	var status setStatus // also has room for struct seminfo
	last, err := semctl(0, 0, semInfo, &status)
	if err != nil {
		return fmt.Errorf("list semaphores: %w", err)
	}
	pids := map[pidns.HostPID]pidns.ActorPID{}
	for _, p := range procs {
		pids[p.Tgid] = p.NSPid
	}
	stat := func(index int) (int, error) { return semctl(index, 0, semStatAny, &status) }
	err = each(last, stat, func(id int) error {
		s := &SemaphoreSet{Object: ns.object(id, status.perm), Used: status.opTime != 0}
		st.Semaphores = append(st.Semaphores, s)
		return s.saveValues(int(status.count), pids)
	})
	if err != nil || len(st.Semaphores) == 0 {
		return err
	}
	sets := map[int]*SemaphoreSet{}
	for _, s := range st.Semaphores {
		sets[s.ID] = s
	}
	// Init has no list, so those that "share" its have none either.
	sharing := tracee.Sharing(undoLists, procs)
	for _, p := range procs {
		if p.NSPid == 1 || sharing[p] != nil {
			continue
		}
		if readUndos(p, sets) {
			continue
		}
		for _, s := range st.Semaphores {
			if err := s.saveUndos(p); err != nil {
				return fmt.Errorf("find pid %d's undo values for semaphore set %d: %w", p.NSPid, s.ID, err)
			}
		}
	}
	return nil
}

// saveValues is given the actor's id for each of the host's.
func (s *SemaphoreSet) saveValues(n int, pids map[pidns.HostPID]pidns.ActorPID) error {
	s.Values, s.Pids = make([]uint16, n), make([]pidns.ActorPID, n)
	_, err := semctl(s.ID, 0, semGetAll, &s.Values[0])
	for i := 0; i < n && err == nil; i++ {
		var pid int
		pid, err = semctl[uint16](s.ID, i, semGetPid, nil)
		s.Pids[i] = pids[pidns.HostPID(pid)]
	}
	if err != nil {
		return fmt.Errorf("read semaphore set %d: %w", s.ID, err)
	}
	return nil
}

// readUndos saves a process's undo values from the kernel's memory, and reports whether it could.
// Asking takes calls for each pair of a process and a semaphore.
func readUndos(p *tracee.Process, sets map[int]*SemaphoreSet) bool {
	var r kernel.Reader
	task := r.Task(p.Pid, 0)
	if task.Number("sysvsem.undo_list") == 0 {
		return r.Err == nil
	}
	found := map[*SemaphoreSet][]byte{}
	for _, undo := range task.Follow("sysvsem.undo_list", "sem_undo_list").List("list_proc", "sem_undo", "list_proc") {
		if s := sets[int(int32(undo.Number("semid")))]; s != nil {
			found[s] = r.Block(undo.At("semadj"), 2*len(s.Values)) // The array ends the structure.
		}
	}
	if r.Err != nil {
		return false
	}
	for s, amounts := range found {
		for i := range s.Values {
			if amount := int16(binary.NativeEndian.Uint16(amounts[2*i:])); amount != 0 {
				s.Undos = append(s.Undos, Undo{p.NSPid, i, int(amount)})
			}
		}
	}
	return true
}

// ops is an array of struct sembuf for one semaphore.
type ops struct {
	index int
	array []byte
}

func (o *ops) add(amount, flags int) {
	for _, field := range []int{o.index, amount, flags | unix.IPC_NOWAIT} {
		o.array = binary.NativeEndian.AppendUint16(o.array, uint16(field))
	}
}

func (o *ops) call(id int) inject.Call {
	const opSize = 6
	return inject.NewCall(unix.SYS_SEMOP, id, o.array, len(o.array)/opSize)
}

// shift returns operations that add amount to the caller's undo value, and leave
// the semaphore at zero.
func (s *SemaphoreSet) shift(index, amount int) *ops {
	o := &ops{index: index}
	o.add(-int(s.Values[index]), 0)
	for amount != 0 {
		n := min(max(amount, -maxValue), maxValue)
		if n < 0 {
			o.add(-n, semUndo)
			o.add(n, 0)
		} else {
			o.add(n, 0)
			o.add(-n, semUndo)
		}
		amount -= n
	}
	return o
}

// below returns a call that fails with ERANGE if the caller's undo value is less
// than limit, and with EAGAIN if not. Nothing shows an undo value, but the kernel
// refuses to take one below the range of a short, and the last operation makes
// sure that it rolls all of them back.
func (s *SemaphoreSet) below(index, limit int) inject.Call {
	o := s.shift(index, math.MinInt16-limit)
	o.add(-1, 0)
	return o.call(s.ID)
}

// saveUndos finds a process's undo values by bisection, all at once.
func (s *SemaphoreSet) saveUndos(p *tracee.Process) error {
	type search struct{ index, low, high int } // low <= value <= high
	open := make([]search, len(s.Values))
	for i := range open {
		open[i] = search{i, math.MinInt16, math.MaxInt16}
	}
	// Nearly all are zero, which the first two questions settle.
	limit := func(q search) int {
		if q.low == 0 {
			return 1
		}
		return (q.low + q.high + 1) >> 1
	}
	for len(open) > 0 {
		calls := make([]inject.Call, len(open))
		for i, q := range open {
			calls[i] = s.below(q.index, limit(q))
		}
		results, err := p.Batch(calls)
		if err != nil {
			return err
		}
		var next []search
		for i, q := range open {
			switch err := results[i].Err; {
			case errors.Is(err, unix.ERANGE):
				q.high = limit(q) - 1
			case errors.Is(err, unix.EAGAIN):
				q.low = limit(q)
			case errors.Is(err, unix.EACCES):
				return nil // the process may not change this set
			default:
				return fmt.Errorf("semop: %w", err)
			}
			if q.low < q.high {
				next = append(next, q)
			} else if q.low != 0 {
				s.Undos = append(s.Undos, Undo{p.NSPid, q.index, q.low})
			}
		}
		open = next
	}
	return nil
}

func (ns *namespace) restoreSemaphores(s *SemaphoreSet) error {
	if err := ns.fillSemaphores(s); err != nil {
		return fmt.Errorf("semaphore set %d: %w", s.ID, err)
	}
	return nil
}

// has reports whether a process is in the namespace, as init is. One that has left is still the last user
// of its semaphores, and has undo values only for those of the same ids in its new one.
func (ns *namespace) has(pid pidns.ActorPID) bool {
	// A process that has gone fails the restore anyway.
	own, _ := os.Readlink(ns.procs[1].Path("ns/ipc"))
	its, _ := os.Readlink(ns.procs[pid].Path("ns/ipc"))
	return its == own
}

func (ns *namespace) fillSemaphores(s *SemaphoreSet) error {
	if err := ns.create("sem", s.Object, inject.NewCall(unix.SYS_SEMGET, s.Key, len(s.Values), createFlags)); err != nil {
		return err
	}
	if _, err := semctl(s.ID, 0, semSetAll, &s.Values[0]); err != nil {
		return err
	}
	// An operation that leaves the value as it is still records its time and its process.
	var touches []Undo
	if s.Used {
		touches = append([]Undo{{Pid: 1}}, s.Undos...)
		for i, pid := range s.Pids {
			if pid != 0 {
				touches = append(touches, Undo{Pid: pid, Index: i})
			}
		}
	}
	for _, u := range touches {
		if !ns.has(u.Pid) {
			continue
		}
		o := s.shift(u.Index, u.Amount)
		o.add(int(s.Values[u.Index]), 0)
		if err := ns.procs[u.Pid].Run(o.call(s.ID)); err != nil {
			return err
		}
	}
	_, err := semctl(s.ID, 0, unix.IPC_SET, &setStatus{perm: ns.permissions(s.Object)})
	return err
}

// Package sysv saves and restores the queues and semaphores of an actor's IPC
// namespace: System V message queues, System V semaphores with their undo
// values, and POSIX message queues.
//
// Ids, keys, owners and contents are kept. Times, and the pids of a queue's last
// sender and receiver, are not.
package sysv

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// State is an IPC namespace at one cut, less its shared memory.
type State struct {
	// Limits holds files under /proc/sys, if there is anything that they limit.
	Limits map[string]string `cbor:",omitempty"`
	// Settings holds those under /proc/sys that the actor has changed, and that are not among those.
	Settings    map[string]string `cbor:",omitempty"`
	Queues      []*Queue          `cbor:",omitempty"`
	Semaphores  []*SemaphoreSet   `cbor:",omitempty"`
	POSIXQueues []*POSIXQueue     `cbor:",omitempty"`
	// LastIDs has the last id that was given to a set of semaphores (0), a queue (1) and a segment of shared memory (2).
	LastIDs map[int]int `cbor:",omitempty"`
}

// An Object is the identity and permissions of a System V object.
type Object struct {
	ID, Key                          int
	UID, GID, CreatorUID, CreatorGID int
	Mode                             uint32
}

// A Message is queued. Its Type is a POSIX message's priority.
type Message struct {
	Type int64
	Data []byte
}

// A namespace is an actor's IPC namespace, which the calling thread has joined.
type namespace struct {
	sb     *sandbox.Sandbox
	procs  map[pidns.ActorPID]*tracee.Process // by the pid that the actor sees
	nested bool                               // a program has made it, so its limits cannot be changed
	queued int64                              // bytes set aside for messages so far
}

// charge counts bytes against the worker's memory for the queues of one cut.
func (ns *namespace) charge(n int64) error {
	const most = 64 << 20
	if ns.queued += n; ns.queued > most {
		return tracee.Unsupported("over %d MiB in message queues", most>>20)
	}
	return nil
}

// Capture saves the namespace. Every process of the actor must be stopped and in
// procs. It runs calls in them only for semaphores.
func Capture(sb *sandbox.Sandbox, procs []*tracee.Process) (*State, error) {
	ns, st := &namespace{sb: sb, procs: map[pidns.ActorPID]*tracee.Process{}}, &State{LastIDs: readLastIDs(procs[0])}
	for _, p := range procs {
		ns.procs[p.NSPid] = p
	}
	err := nscall.InNamespace(sb, "ipc", func() error {
		return errors.Join(ns.saveQueues(st), ns.saveSemaphores(st, procs), ns.savePOSIXQueues(st), st.saveSettings())
	})
	if err != nil {
		return nil, fmt.Errorf("save IPC objects: %w", err)
	}
	return st, nil
}

func (st *State) empty() bool {
	return st == nil || len(st.Queues)+len(st.Semaphores)+len(st.POSIXQueues) == 0
}

// RestorePOSIXQueues makes those of a new sandbox. They are files, so it comes before any mount or rule that may name one.
func RestorePOSIXQueues(sb *sandbox.Sandbox, st *State, init *tracee.Process) error {
	if st == nil || len(st.POSIXQueues) == 0 {
		return nil
	}
	ns := &namespace{sb: sb, procs: map[pidns.ActorPID]*tracee.Process{1: init}}
	return nscall.InNamespace(sb, "ipc", func() error {
		err := ns.setLimits(highest)
		for i := 0; err == nil && i < len(st.POSIXQueues); i++ {
			err = ns.restorePOSIXQueue(st.POSIXQueues[i])
		}
		return err
	})
}

// Restore makes the System V objects of a new sandbox. The processes, by the pids that the
// actor sees, must be stopped and still have init's credentials.
func Restore(sb *sandbox.Sandbox, st *State, procs map[pidns.ActorPID]*tracee.Process) error {
	return (&namespace{sb: sb, procs: procs}).restore(st)
}

func (ns *namespace) restore(st *State) error {
	if st.empty() {
		return nil
	}
	err := nscall.InNamespace(ns.sb, "ipc", func() error {
		err := ns.setLimits(highest)
		if err != nil {
			return err
		}
		for _, q := range st.Queues {
			err = errors.Join(err, ns.restoreQueue(q))
		}
		for _, s := range st.Semaphores {
			err = errors.Join(err, ns.restoreSemaphores(s))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("restore IPC objects: %w", err)
	}
	return nil
}

// RestoreLimits follows [Restore] and [WithUnlinked], which raise the limits.
func RestoreLimits(st *State, init *tracee.Process) error {
	if st == nil {
		return nil
	}
	ns := &namespace{procs: map[pidns.ActorPID]*tracee.Process{1: init}}
	return errors.Join(ns.setLimits(st.Limits), ns.setLimits(st.Settings))
}

func (ns *namespace) inner(id uint32) int { return int(int32(ns.sb.IDMap().Inner(id))) }
func (ns *namespace) outer(id int) uint32 { return ns.sb.IDMap().Outer(uint32(id)) }

func (ns *namespace) object(id int, p unix.SysvIpcPerm) Object {
	return Object{
		ID: id, Key: int(p.Key), Mode: p.Mode,
		UID: ns.inner(p.Uid), GID: ns.inner(p.Gid), CreatorUID: ns.inner(p.Cuid), CreatorGID: ns.inner(p.Cgid),
	}
}

func (ns *namespace) permissions(o Object) unix.SysvIpcPerm {
	return unix.SysvIpcPerm{Uid: ns.outer(o.UID), Gid: ns.outer(o.GID), Mode: o.Mode}
}

// createFlags let a process in a sandbox, which has no capability over an object, fill it. It gets its own mode afterwards.
const createFlags = unix.IPC_CREAT | unix.IPC_EXCL | 0o666

// create makes an object with its old id and creator. Its kind is "msg" or "sem".
func (ns *namespace) create(kind string, o Object, get inject.Call) error {
	const keep = -1
	if err := os.WriteFile("/proc/sys/kernel/"+kind+"_next_id", fmt.Append(nil, o.ID), 0); err != nil {
		return err
	}
	results, err := ns.procs[1].Batch([]inject.Call{
		inject.NewCall(unix.SYS_SETRESGID, keep, o.CreatorGID, keep),
		inject.NewCall(unix.SYS_SETRESUID, keep, o.CreatorUID, keep),
		get,
		inject.NewCall(unix.SYS_SETRESUID, keep, 0, keep),
		inject.NewCall(unix.SYS_SETRESGID, keep, 0, keep),
	})
	for _, r := range results {
		err = errors.Join(err, r.Err)
	}
	if err == nil && int(results[2].Value) != o.ID {
		err = fmt.Errorf("it got id %d", results[2].Value)
	}
	return err
}

// each calls f for every object. The function stat is given an index and returns an id.
func each(last int, stat func(index int) (int, error), f func(id int) error) error {
	for index := range last + 1 {
		id, err := stat(index)
		if errors.Is(err, unix.EINVAL) { // an unused index
			continue
		}
		if err == nil {
			err = f(id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

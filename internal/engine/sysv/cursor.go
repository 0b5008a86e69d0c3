package sysv

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// The kernel counts the ids of each kind of object up, so that one which is used after its removal fails and
// does not reach a later object. No call sets that count, and an object that is made with a chosen id leaves it alone.

// A kind makes and removes one kind of System V object.
type kind struct {
	create func() (id int, err error)
	remove func(id int) (int, error)
}

// kinds is in the order of the kernel's ipc_namespace.ids.
var kinds = []kind{
	{func() (int, error) { return result(unix.Syscall(unix.SYS_SEMGET, unix.IPC_PRIVATE, 1, 0)) },
		func(id int) (int, error) { return semctl[uint16](id, 0, unix.IPC_RMID, nil) }},
	{func() (int, error) { return result(unix.Syscall(unix.SYS_MSGGET, unix.IPC_PRIVATE, 0, 0)) },
		func(id int) (int, error) { return msgctl(id, unix.IPC_RMID, nil) }},
	{func() (int, error) { return unix.SysvShmGet(unix.IPC_PRIVATE, 1, 0) },
		func(id int) (int, error) { return unix.SysvShmCtl(id, unix.IPC_RMID, nil) }},
}

// indexBits is the part of an id that is its index in the table. Above it is the number of times that the index has wrapped.
const indexBits = 15

// readLastIDs returns the value for [State.LastIDs]. It is nil on a host that does not show its kernel's memory.
func readLastIDs(init *tracee.Process) (last map[int]int) {
	var r kernel.Reader
	ns := r.Task(init.Pid, init.Threads[0].Address()).Follow("nsproxy", "nsproxy").Number("ipc_ns")
	var first uint64
	if r.Err != nil || kernel.Offsets(map[string]*uint64{"ipc_namespace.ids": &first}) != nil {
		return nil
	}
	for k, at := 0, ns+first; k < len(kinds); k++ {
		ids := r.Struct("ipc_ids", at)
		if index := int32(ids.Number("last_idx")); index >= 0 && r.Err == nil {
			if last == nil {
				last = map[int]int{}
			}
			last[k] = int(ids.Number("seq"))<<indexBits + int(index)
		}
		at += uint64(ids.Size())
	}
	return last
}

// SkipUsedIDs has a new sandbox give out no id that the actor has had. It must come before any object is restored, segments included.
func SkipUsedIDs(sb *sandbox.Sandbox, st *State) error {
	if st == nil || len(st.LastIDs) == 0 {
		return nil
	}
	return nscall.InNamespace(sb, "ipc", func() error {
		for k, kind := range kinds {
			if last, used := st.LastIDs[k]; used {
				if err := kind.skipTo(last); err != nil {
					return fmt.Errorf("pass over used ids: %w", err)
				}
			}
		}
		return nil
	})
}

// skipTo makes and removes objects until one has the id last or a later one.
func (k kind) skipTo(last int) (err error) {
	// The index wraps at 64 while there are at most so many objects. Those that stay make each round that much shorter.
	const mostKept, farRounds = 41, 64
	var kept []int
	defer func() {
		for _, id := range kept {
			_, e := k.remove(id)
			err = errors.Join(err, e)
		}
	}()
	for before := -1; ; {
		id, err := k.create()
		if err != nil {
			return err
		}
		if last>>indexBits > farRounds && len(kept) < mostKept {
			kept = append(kept, id)
		} else if _, err := k.remove(id); err != nil {
			return err
		}
		if id >= last || id < before { // Ids start over at their end.
			return nil
		}
		before = id
	}
}

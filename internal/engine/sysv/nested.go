package sysv

import (
	"errors"
	"fmt"
	"maps"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// CaptureNested is like [Capture] for a namespace that a program has made. Only that namespace's own root could
// change its settings, and nothing lists its POSIX queues, so it refuses both.
func CaptureNested(sb *sandbox.Sandbox, members nest.Members) (*State, error) {
	var r kernel.Reader
	proxy, _ := members[0].Namespaces(&r)
	if r.Field("ipc_namespace", r.Field("nsproxy", proxy, "ipc_ns"), "mq_queues_count") != 0 {
		return nil, tracee.Unsupported("a POSIX message queue in the IPC namespace of pid %d", members[0].NSTid)
	}
	ns, st := &namespace{sb: sb, nested: true}, &State{LastIDs: readLastIDs(members[0].Process)}
	err := nscall.InNamespace(members, "ipc", func() error {
		if err := st.saveSettings(); err != nil {
			return err
		}
		for name := range maps.Keys(st.Settings) {
			return tracee.Unsupported("the setting %s in the IPC namespace of pid %d", name, members[0].NSTid)
		}
		return errors.Join(ns.saveQueues(st), ns.saveSemaphores(st, members.Processes()))
	})
	if err != nil {
		return nil, fmt.Errorf("save IPC objects: %w", err)
	}
	return st, nil
}

// RestoreNested is like [Restore] for a state from [CaptureNested]. Init must be in its namespace.
func RestoreNested(sb *sandbox.Sandbox, st *State, procs map[pidns.ActorPID]*tracee.Process) error {
	return (&namespace{sb: sb, procs: procs, nested: true}).restore(st)
}

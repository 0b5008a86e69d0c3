// Package pidns gives a process's id a type for each pid namespace that it is seen from.
//
// Threads, process groups and sessions are numbered from the same range, and use the same types.
// Both are stored as plain integers. Convert one only where it meets the kernel, and never into the other:
// /proc/PID/status, or a stopped thread, has both.
package pidns

import (
	"os"
	"strconv"
)

// A HostPID is an id in the worker's own namespace, as its system calls, its /proc and its cgroups have it.
// It means nothing on another host, or once the process has been reaped.
type HostPID int

// An ActorPID is an id in the namespace of an actor's init. Generations hold these, a restore gives each
// process the one that it had, and system calls that run inside the actor take them.
type ActorPID int

// Self returns the id of the calling process.
func Self() HostPID { return HostPID(os.Getpid()) }

// Parse reads an id in decimal, as /proc and cgroups give it.
func Parse[PID HostPID | ActorPID](text string) (PID, error) {
	n, err := strconv.Atoi(text)
	return PID(n), err
}

// Signal sends sig to the process that has the id, if meant says that it is the right one. A process that gets the id meanwhile is spared.
func (pid HostPID) Signal(sig os.Signal, meant func() bool) error {
	process, err := os.FindProcess(int(pid)) // It holds a pidfd.
	if err != nil {
		return err
	}
	defer process.Release() //nolint:errcheck // It only closes that.
	if !meant() {
		return os.ErrProcessDone
	}
	return process.Signal(sig)
}

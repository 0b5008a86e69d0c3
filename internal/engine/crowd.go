package engine

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// filesPerProcess bounds the descriptors that a cut holds for each process, apart from its open files.
const filesPerProcess = 8

// checkCrowd refuses a tree whose cut would take over half of this process's descriptors.
// Running out of them would fail the cuts of every other actor on the node too.
func checkCrowd(processes int) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if most := limit.Cur / 2 / filesPerProcess; uint64(processes) > most {
		return tracee.Unsupported("over %d processes, too many for the worker's RLIMIT_NOFILE of %d", most, limit.Cur)
	}
	return nil
}

// checkCensus is checkCrowd for a running tree.
func (t *Tree) checkCensus() error {
	pids, _ := t.config.Sandbox.Cgroup().Procs() // A group that cannot be read is ending, which the stop reports.
	return checkCrowd(len(pids))
}

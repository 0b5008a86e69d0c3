package sysv

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

const (
	sizeLimit, capacityLimit, semaphoreLimits = "kernel/msgmax", "kernel/msgmnb", "kernel/sem"
	queuesLimit, countLimit, posixSizeLimit   = "fs/mqueue/queues_max", "fs/mqueue/msg_max", "fs/mqueue/msgsize_max"
)

// highest has the limits that are saved, by their files under /proc/sys, and the most that the kernel lets each be.
// An object outlasts a limit that is lowered below it, so a restore makes objects under these.
var highest = map[string]string{
	sizeLimit: "2147483647", capacityLimit: "2147483647", semaphoreLimits: "2147483647 2147483647 2147483647 32768",
	countLimit: "65536", posixSizeLimit: "16777216", queuesLimit: "2147483647",
}

// defaults has each setting of the namespace that an actor may change, as a new one has it.
var defaults = map[string]string{
	sizeLimit: "8192\n", capacityLimit: "16384\n", "kernel/msgmni": "32000\n", semaphoreLimits: "32000\t1024000000\t500\t32000\n",
	"kernel/shmmax": "18446744073692774399\n", "kernel/shmall": "18446744073692774399\n", "kernel/shmmni": "4096\n",
	queuesLimit: "256\n", countLimit: "10\n", posixSizeLimit: "8192\n", "fs/mqueue/msg_default": "10\n", "fs/mqueue/msgsize_default": "8192\n",
}

// saveSettings follows the objects. The calling thread must have joined the namespace.
func (st *State) saveSettings() error {
	st.Limits, st.Settings = map[string]string{}, map[string]string{}
	for name, usual := range defaults {
		value, err := hostproc.ReadFile("/proc/sys/" + name)
		if err != nil {
			return err
		}
		if _, lifted := highest[name]; lifted && !st.empty() {
			st.Limits[name] = string(value)
		} else if string(value) != usual {
			st.Settings[name] = string(value)
		}
	}
	return nil
}

func (ns *namespace) setLimits(values map[string]string) error {
	for name, value := range values {
		if err := ns.setLimit(name, value); err != nil {
			return err
		}
	}
	return nil
}

// setLimit writes a file under /proc/sys, as only the namespace's own root may.
func (ns *namespace) setLimit(name, value string) error {
	if ns.nested {
		return nil
	}
	err := ns.procs[1].Run(
		inject.NewCall(unix.SYS_OPEN, "/proc/sys/"+name, unix.O_WRONLY),
		inject.NewCall(unix.SYS_WRITE, inject.ResultOf(0), value, len(value)),
		inject.NewCall(unix.SYS_CLOSE, inject.ResultOf(0)))
	if err != nil {
		return fmt.Errorf("set %s: %w", name, err)
	}
	return nil
}

// limit reads a file under /proc/sys that holds one number.
func (ns *namespace) limit(name string) (value int64, err error) {
	text, fd := make([]byte, 32), inject.ResultOf(0)
	if err := ns.procs[1].Run(inject.NewCall(unix.SYS_OPEN, "/proc/sys/"+name, unix.O_RDONLY),
		inject.NewCall(unix.SYS_READ, fd, text, len(text)), inject.NewCall(unix.SYS_CLOSE, fd)); err != nil {
		return 0, fmt.Errorf("read %s: %w", name, err)
	}
	_, err = fmt.Sscan(string(text), &value)
	return value, err
}

// lifting calls f while such a limit is at its highest.
func (ns *namespace) lifting(name string, f func() error) error {
	if ns.nested {
		return tracee.Unsupported("an object over the limit %s of its IPC namespace", name)
	}
	was, err := ns.limit(name)
	if err == nil {
		err = ns.setLimit(name, highest[name])
	}
	if err != nil {
		return err
	}
	return errors.Join(f(), ns.setLimit(name, fmt.Sprint(was)))
}

// raiseLimit makes such a file hold at least need.
func (ns *namespace) raiseLimit(name string, need int64) error {
	if have, err := ns.limit(name); err != nil || have >= need {
		return err
	}
	return ns.setLimit(name, fmt.Sprint(need))
}

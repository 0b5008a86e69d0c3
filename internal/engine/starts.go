package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/procstat"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// keepStarts has the processes of a restore show the start times that they had.
func (t *Tree) keepStarts(s *task.State) (err error) {
	starts := map[int]uint64{}
	for _, p := range s.Processes {
		if p.Start != 0 {
			starts[p.Pid] = p.Start
		}
	}
	if len(starts) > 0 {
		t.starts, err = procstat.Cover(t.config.Sandbox, starts)
	}
	return err
}

// lendStarts gives init the connection through which those are read, so that reads wait while the worker restarts.
func (t *Tree) lendStarts(init *tracee.Process) error {
	if t.starts == nil {
		return nil
	}
	return control(t.starts.Conn, func(fd int) error {
		given, err := init.GiveFDs([]int{fd})
		t.files.LeaveOut = append(t.files.LeaveOut, given...)
		return err
	})
}

// reopenStarts serves the start times that an earlier worker restored, if any.
func (t *Tree) reopenStarts() error {
	number := t.findInInit(procstat.Device)
	if number == noFD {
		return nil
	}
	conn, err := t.takeFromInit(number)
	if err == nil {
		t.files.LeaveOut = append(t.files.LeaveOut, number)
		t.starts, err = procstat.Reopen(t.config.Sandbox, conn)
	}
	return err
}

// findInInit returns init's descriptor whose link has that text, or noFD.
func (t *Tree) findInInit(text string) int {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", t.config.Sandbox.Pid())) // The pattern is sound.
	for _, link := range links {
		if target, _ := os.Readlink(link); target == text {
			number, _ := strconv.Atoi(filepath.Base(link))
			return number
		}
	}
	return noFD
}

// takeFromInit returns a copy of one of init's descriptors.
func (t *Tree) takeFromInit(number int) (int, error) {
	init, err := unix.PidfdOpen(t.config.Sandbox.Pid(), 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(init)
	return unix.PidfdGetfd(init, number, 0)
}

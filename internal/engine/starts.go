package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/procstat"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// keepStarts has the processes of a restore show the start times that they had, and the processor time that they have used.
func (t *Tree) keepStarts(s *state, views []procstat.View) (err error) {
	earlier := map[pidns.ActorPID]procstat.History{}
	for _, h := range s.Histories {
		earlier[h.Pid] = h
	}
	var histories []procstat.History
	reaps := map[pidns.ActorPID]bool{}
	for _, p := range s.Tasks.Processes {
		h := earlier[p.Pid]
		if h.Start != p.Start { // Its pid has been used again, or it is new.
			h = procstat.History{Pid: p.Pid, Start: p.Start}
		}
		if reaps[p.Pid] = !reapsNoChild(p); reaps[p.Parent] {
			h.Reaper = p.Parent
		}
		if past := p.Past; past != nil {
			h.Add(past.Process.User, past.Process.System, past.Children.User, past.Children.System)
		}
		if p.Start != 0 {
			histories = append(histories, h)
		}
	}
	if len(histories) > 0 {
		t.starts, err = procstat.Cover(t.config.Sandbox, histories, views)
	}
	return err
}

// startTimes returns those of the processes by their pids.
func startTimes(s *task.State) map[pidns.ActorPID]uint64 {
	starts := make(map[pidns.ActorPID]uint64, len(s.Processes))
	for _, p := range s.Processes {
		starts[p.Pid] = p.Start
	}
	return starts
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
	init, err := unix.PidfdOpen(int(t.config.Sandbox.Pid()), 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(init)
	return unix.PidfdGetfd(init, number, 0)
}

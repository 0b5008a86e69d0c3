package fds

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// An entry in /proc/PID/fd or fdinfo can be opened only while the process has a descriptor of
// that number. From then on it describes whichever has the number.

// describing returns the descriptions of such entries.
func (r *Restorer) describing() (descs []int) {
	for _, i := range r.ofKind(KindFile) {
		if r.describes(&r.state.Descs[i]) {
			descs = append(descs, i)
		}
	}
	return descs
}

func (r *Restorer) describes(d *Desc) bool {
	return d.Kind == KindFile && r.opener.File(d.File).Describes() >= 0
}

// createDescribing opens each while a stand-in has its number.
func (r *Restorer) createDescribing() error {
	for _, i := range r.describing() {
		f := r.opener.File(r.state.Descs[i].File)
		pid, _ := f.Process()
		p := r.processOf(pid)
		if p == nil {
			return fmt.Errorf("no process for %q", f.Path)
		}
		first, err := p.Call(unix.SYS_EVENTFD2, 0, 0)
		if err != nil {
			return err
		}
		standIns := []int{int(first)}
		second, err := p.Call(unix.SYS_FCNTL, int(first), unix.F_DUPFD, f.Describes()) // It is higher if the number is in use.
		if err == nil {
			standIns, err = append(standIns, int(second)), r.openFiles([]int{i}, 0)
		}
		if err := errors.Join(err, script.Close(p, standIns)); err != nil {
			return err
		}
	}
	return nil
}

// processOf returns the process that has a thread with that id.
func (r *Restorer) processOf(tid pidns.ActorPID) *tracee.Process {
	for _, p := range r.procs {
		for _, t := range p.Threads {
			if t.NSTid == tid {
				return p
			}
		}
	}
	return nil
}

// seekDescribing comes after the tables and their locks, since it makes the text.
func (r *Restorer) seekDescribing() error {
	for _, i := range r.describing() {
		if d := &r.state.Descs[i]; d.Pos != 0 {
			if err := seek(r.copies[i], d.Pos, r.opener.File(d.File)); err != nil {
				return err
			}
		}
	}
	return nil
}

package sandbox

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/host/devnum"
)

// Remains hold the file systems of sandboxes that are killed together with their worker. The
// device numbers of those would otherwise come free under no lock, and go to the next mount.
type Remains struct{ all []remains }

type remains struct {
	group cgroup.Paths
	held  fileSystems
}

// Outlast takes hold of the sandboxes that were started with dirs, as far as they run.
func Outlast(dirs []string) *Remains {
	r := new(Remains)
	for _, dir := range dirs {
		st, err := loadState(dir)
		if err != nil || st.Pid == 0 {
			continue
		}
		s := &Sandbox{state: st}
		if s.proc, err = os.Open(fmt.Sprintf("/proc/%d", st.Pid)); err != nil {
			continue
		}
		if st.Cgroup.Populated() { // So the pid is still init's.
			if held, err := s.noteDevices(); err == nil {
				r.all = append(r.all, remains{st.Cgroup, held})
			}
		}
		s.proc.Close()
	}
	return r
}

// ReleaseEnded lets go of the sandboxes that have no processes, and reports whether that was all.
func (r *Remains) ReleaseEnded() bool {
	r.release(func(s remains) bool { return !s.group.Populated() })
	return len(r.all) == 0
}

// Release lets go of the rest.
func (r *Remains) Release() { r.release(func(remains) bool { return true }) }

func (r *Remains) release(chosen func(remains) bool) {
	var volumes []*os.File
	var overlays []devnum.Pin
	r.all = slices.DeleteFunc(r.all, func(s remains) bool {
		if !chosen(s) {
			return false
		}
		volumes, overlays = append(volumes, s.held.volume), append(overlays, s.held.overlays...)
		return true
	})
	if len(overlays) > 0 {
		_ = devnum.Return(overlays) // The next start reports a lasting failure.
	}
	var closing sync.WaitGroup
	for _, f := range volumes {
		closing.Go(func() { f.Close() })
	}
	closing.Wait()
}

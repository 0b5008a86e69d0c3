package procstat

import (
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A History is what a restored process's stat file shows of earlier hosts.
type History struct {
	_     struct{} `cbor:",toarray"`
	Pid   pidns.ActorPID
	Start uint64 // In ticks since the boot.
	Used  ticks
	// Reaper is the process whose children's time will take in this one's, or 0. It is not saved.
	Reaper pidns.ActorPID `cbor:"-"`
}

// ticks are user and system time, of a process and then of the children that it has reaped.
type ticks [4]uint64

func (h History) node() node { return node(h.Start<<pidBits | uint64(h.Pid)) }

// Add adds processor time, in the order of the file's fields.
func (h *History) Add(user, system, childUser, childSystem time.Duration) {
	for i, d := range []time.Duration{user, system, childUser, childSystem} {
		h.Used[i] += uint64(d.Round(sandbox.Tick) / sandbox.Tick) // To round down would lose time with each restore.
	}
}

// A child's history counts for its reaper once it has gone, when its mount goes too. So the served one of a reaper has
// those of its children from the start, and shows less for as long as they are there.

// withChildren returns histories to serve, for some that have each reaper before its children.
func withChildren(histories []History) []History {
	histories, index := slices.Clone(histories), map[pidns.ActorPID]int{}
	for i, h := range histories {
		index[h.Pid] = i
	}
	for i := range slices.Backward(histories) {
		if reaper, ok := index[histories[i].Reaper]; ok {
			histories[reaper].Used[2] += histories[i].user()
			histories[reaper].Used[3] += histories[i].system()
		}
	}
	return histories
}

func (h History) user() uint64   { return h.Used[0] + h.Used[2] }
func (h History) system() uint64 { return h.Used[1] + h.Used[3] }

// without returns a served history's ticks less those of some children.
func (t ticks) without(children []History) ticks {
	for _, child := range children {
		t[2], t[3] = t[2]-min(t[2], child.user()), t[3]-min(t[3], child.system())
	}
	return t
}

// byReaper groups those of the histories for which keep is true.
func byReaper(histories []History, keep func(History) bool) map[pidns.ActorPID][]History {
	children := map[pidns.ActorPID][]History{}
	for _, h := range histories {
		if keep(h) {
			children[h.Reaper] = append(children[h.Reaper], h)
		}
	}
	return children
}

// Histories returns what is shown while the processes with these pids and start times are there. Some are of processes that have gone. A nil server has none.
func (s *Server) Histories(starts map[pidns.ActorPID]uint64) (shown []History) {
	if s == nil {
		return nil
	}
	children := byReaper(s.histories, func(h History) bool { return starts[h.Pid] == h.Start })
	for _, h := range s.histories {
		shown = append(shown, History{Pid: h.Pid, Start: h.Start, Used: h.Used.without(children[h.Pid])})
	}
	return shown
}

// historyAt returns what the kernel remembers of the file that covers path, if one does. It asks no server.
func historyAt(path string) (h History, ok bool) {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &st)
	n := node(st.Ino)
	h = History{Pid: n.pid(), Start: n.start(), Reaper: pidns.ActorPID(st.Atime.Nsec), Used: ticks{st.Blocks, uint64(st.Atime.Sec), uint64(st.Mtime.Sec), uint64(st.Ctime.Sec)}}
	return h, err == nil && st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// mountedHistories returns those of all covered processes. The caller must have the actor's mounts.
func mountedHistories() (histories []History) {
	dirs, _ := filepath.Glob("/proc/[0-9]*") // The pattern is sound.
	for _, dir := range dirs {
		if h, ok := historyAt(dir + "/stat"); ok {
			histories = append(histories, h)
		}
	}
	return histories
}

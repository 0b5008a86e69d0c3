package procstat

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/sandbox"
)

// A History is what a restored process's stat file shows of earlier hosts.
type History struct {
	_     struct{} `cbor:",toarray"`
	Pid   int
	Start uint64 // In ticks since the boot.
	Used  ticks
}

// ticks are user and system time, of a process and then of the children that it has reaped.
type ticks [4]uint64

func (h History) node() node { return node(h.Start<<pidBits | uint64(h.Pid)) }

// Add adds processor time, in the order of the file's fields.
func (h *History) Add(user, system, childUser, childSystem time.Duration) {
	for i, d := range []time.Duration{user, system, childUser, childSystem} {
		h.Used[i] += uint64(d / sandbox.Tick)
	}
}

// Histories returns those that are served, of which some may have ended. A nil server has none.
func (s *Server) Histories() []History {
	if s == nil {
		return nil
	}
	return s.histories
}

// historyAt returns what the kernel remembers of the file that covers path, if one does. It asks no server.
func historyAt(path string) (h History, ok bool) {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &st)
	n := node(st.Ino)
	h = History{Pid: n.pid(), Start: n.start(), Used: ticks{st.Blocks, uint64(st.Atime.Sec), uint64(st.Mtime.Sec), uint64(st.Ctime.Sec)}}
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

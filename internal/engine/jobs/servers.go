package jobs

import (
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

// serves reports whether a process has a listening socket, or is a fork of one that serves and runs no other program, as PostgreSQL's are.
func (s *survey) serves(pid pidns.HostPID) bool {
	if _, known := s.serving[pid]; !known {
		s.serving[pid] = s.listens(pid) || s.isForkOfServer(pid)
	}
	return s.serving[pid]
}

func (s *survey) isForkOfServer(pid pidns.HostPID) bool {
	const forkedNoExec = 0x40
	if stat, err := hostproc.ReadStat(pid); err != nil || stat.Flags&forkedNoExec == 0 {
		return false
	}
	status, err := hostproc.ReadStatus(pid)
	return err == nil && status.PPid != s.Init && slices.Contains(s.Pids, status.PPid) && s.serves(status.PPid)
}

func (s *survey) listens(pid pidns.HostPID) bool {
	for link := range maps.Values(filesOf(pid).links) {
		if strings.HasPrefix(link, "socket:") && s.listenersBeside(pid)[link] {
			return true
		}
	}
	return false
}

// socketTables says which column marks a listening socket and how, and which has its inode.
var socketTables = []struct {
	name, mark    string
	column, inode int
}{{"net/tcp", "0A", 3, 9}, {"net/tcp6", "0A", 3, 9}, {"net/unix", "00010000", 3, 6}}

func (s *survey) listenersBeside(pid pidns.HostPID) map[string]bool {
	namespace, _ := os.Readlink(hostproc.Path(pid, "ns/net")) // One that is gone has no sockets.
	if s.listeners[namespace] != nil {
		return s.listeners[namespace]
	}
	found := map[string]bool{}
	for _, table := range socketTables {
		text, _ := os.ReadFile(hostproc.Path(pid, table.name)) // As above.
		for line := range strings.Lines(string(text)) {
			if f := strings.Fields(line); len(f) > table.inode && f[table.column] == table.mark {
				found["socket:["+f[table.inode]+"]"] = true
			}
		}
	}
	s.listeners[namespace] = found
	return found
}

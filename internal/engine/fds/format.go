package fds

import (
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/sockets"
)

// A Member is what [State.NeedsFormat4] must know of a process.
type Member struct {
	Session int
	Zombie  bool
}

// NeedsFormat4 reports whether s has what earlier engines would restore wrongly or not at all. Members go by their pids.
func (s *State) NeedsFormat4(files *fileref.State, members map[int]Member) bool {
	gone := func(desc int) bool { id := s.Descs[desc].File; return id != 0 && files.Files[id-1].Gone() }
	for i := range s.Descs {
		d := &s.Descs[i]
		if d.Node != nil && d.Node.Xattrs.NeedsFormat4() || d.File != 0 && d.failsEarlier(files, members) ||
			slices.ContainsFunc(d.Epoll, func(in Interest) bool { return gone(in.Target) }) ||
			d.Inotify != nil && slices.ContainsFunc(d.Inotify.Watches, s.watchesSocket) {
			return true
		}
	}
	for id := range s.Locked() {
		if id != 0 && files.Files[id-1].Gone() {
			return true
		}
	}
	return s.Sockets.NeedsFormat4() || len(s.SecondTables()) > 0 || len(s.Copies(files)) > 0 ||
		slices.ContainsFunc(s.Terminals, func(t Terminal) bool {
			leader, exists := members[t.Foreground]
			return exists && leader.Session != t.Session
		})
}

// failsEarlier reports whether an earlier engine could not open d's file again as it is.
func (d *Desc) failsEarlier(files *fileref.State, members map[int]Member) bool {
	f := files.Files[d.File-1]
	if pid, entry := f.Process(); pid != 0 {
		return members[pid].Zombie && !slices.Contains(zombieEntries, strings.TrimPrefix(entry, "/")) || entry == "/stat" && d.Flags&unix.O_ACCMODE != unix.O_RDONLY
	}
	return f.Ghost != 0 && files.Ghosts[f.Ghost-1].Mode&unix.S_IFMT == unix.S_IFDIR && d.Pos != 0
}

// zombieEntries are those of a zombie's entries in /proc that monitors hold, and that any engine can open.
var zombieEntries = []string{"", "stat", "status"}

// watchesSocket reports, during a cut, whether w is on a socket's file in the volume.
func (s *State) watchesSocket(w Watch) bool {
	if w.Socket != 0 || w.Handle == nil || s.Sockets == nil {
		return w.Socket != 0
	}
	ino := uint64(binary.NativeEndian.Uint32(w.Handle.Bytes)) // So ext4's handles begin.
	return slices.ContainsFunc(s.Sockets.Unix, func(u *sockets.Unix) bool { return u.File != nil && u.File.Inode == ino })
}

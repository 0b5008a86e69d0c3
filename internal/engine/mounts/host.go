package mounts

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// The source or the place of a mount may be a file of the last host's, which this one lacks or has in another form.
// The mount must still cover what it covered, and show the actor's files that it showed.

// adaptToHost gives each bind of a host's file a source that this host has: the target of the link that has taken
// the file's place, if that is in the same system directory, and otherwise an empty stand-in that cannot be written.
// It returns the calls by which init makes the stand-ins and the missing mount points, once the file systems exist.
func (s *State) adaptToHost(sb *sandbox.Sandbox) (*script.Script, error) {
	calls, standIns := new(script.Script), rootOf(len(s.FileSystems))
	for i, m := range s.Mounts {
		if m.Implied {
			continue
		}
		if top := hostTop(sb, m.Source); top != "" {
			source, err := m.sourceHere(sb)
			if err != nil && !sandbox.Absent(err) {
				return nil, fmt.Errorf("find %q: %w", m.Source, err)
			}
			if _, inside := below(source, top); !inside {
				source = standIns + "/" + strconv.Itoa(i)
				m.makeEmpty(calls, source)
			}
			m.Source = source
		}
		if m.Parent == 0 {
			continue
		}
		if place := s.get(m.Parent).Source + m.At; strings.HasPrefix(place, standIns+"/") {
			m.makeEmpty(calls, place)
		} else if hostTop(sb, place) != "" {
			f, err := sb.Open(place, unix.O_PATH)
			if f.Close(); errors.Is(err, unix.ENOENT) {
				m.makeEmpty(calls, place)
			}
		}
	}
	if calls.Len() > 0 {
		s.FileSystems = append(s.FileSystems, &FileSystem{Type: "tmpfs", ReadOnly: true, Nodes: []*Node{{Mode: unix.S_IFDIR | 0o755}}, Entries: []Entry{{}}})
	}
	return calls, nil
}

// makeEmpty adds the calls that make a file or directory like m's root at path, with those above it.
// They may fail, as in /sys or on a full volume. A mount without a place is then gone, as when a directory is removed under it.
func (m *Mount) makeEmpty(s *script.Script, path string) {
	mayFail := func(inject.Result) error { return nil }
	for i := 1; i < len(path); i++ {
		if path[i] == '/' {
			s.Try("mkdir", mayFail, unix.SYS_MKDIR, path[:i], 0o755)
		}
	}
	if m.Type == 0 || m.Type == unix.S_IFDIR {
		s.Try("mkdir", mayFail, unix.SYS_MKDIR, path, 0o755)
	} else {
		s.Try("mknod", mayFail, unix.SYS_MKNOD, path, unix.S_IFREG|0o444, 0)
	}
}

// hostTop returns the directory above a source path whose content is each host's own, or "".
func hostTop(sb *sandbox.Sandbox, source string) string {
	for dir := range sb.Devices().Overlays {
		if strings.HasPrefix(source, dir+"/") {
			return dir
		}
	}
	if strings.HasPrefix(source, "/sys/") {
		return "/sys"
	}
	return ""
}

// sourceHere returns the path without links that m's source leads to.
func (m *Mount) sourceHere(sb *sandbox.Sandbox) (string, error) {
	flags := unix.O_PATH
	if m.Type == unix.S_IFLNK {
		flags |= unix.O_NOFOLLOW
	}
	f, err := sb.Open(m.Source, flags)
	if err != nil {
		return "", err
	}
	defer f.Close()
	if m.Type != 0 && isDir(int(f.Fd())) != (m.Type == unix.S_IFDIR) {
		return "", unix.ENOTDIR
	}
	return os.Readlink(selfLink(int(f.Fd())))
}

func isDir(fd int) bool {
	var st unix.Stat_t
	return unix.Fstat(fd, &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFDIR
}

// openPlace returns a descriptor for the mount point at a path from dir. No path of a cut has a link in it,
// so one is this host's, and the mount goes where it leads on the same mount.
func openPlace(dir int, path string) (int, error) {
	if path == "" {
		return openBelow(dir, path)
	}
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_XDEV}
	fd, err := openBelow(dir, path)
	var st unix.Stat_t
	if !errors.Is(err, unix.ELOOP) && (err != nil || unix.Fstat(fd, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFLNK) {
		return fd, err
	}
	target, failure := unix.Openat2(dir, "."+path, &how)
	for errors.Is(failure, unix.EAGAIN) { // Any rename or mount on the machine can spoil the walk over a "..".
		target, failure = unix.Openat2(dir, "."+path, &how)
	}
	if failure != nil {
		return fd, err
	} else if err == nil {
		unix.Close(fd)
	}
	return target, nil
}

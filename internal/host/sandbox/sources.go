package sandbox

import (
	"cmp"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A recopy is a copy that the new overlay is to make again. Its paths are the actor's.
type recopy struct {
	number uint64
	own    unix.Stat_t
	// source would lead to the host's file, but for what the upper layer has there: the copy, a whiteout or a later file.
	source string
	// lostDir, if the actor has removed the directory of that file, is its path in the lower layers.
	lostDir string
	// names are all those of the copy. The first is among held, under which it is open with that number.
	names, held []string
	// inTheWay are those of the names that are the sources of later copies, or lie below any source.
	inTheWay []string
}

// is reports whether f shows the number that r is to keep.
func (r *recopy) is(f *os.File) bool {
	var st unix.Stat_t
	return unix.Fstat(int(f.Fd()), &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFREG && st.Ino == r.number
}

// An upperLayer is that of the system directory dir, before it is mounted.
type upperLayer struct {
	dir, top string
	// high has the high bits of the numbers of the host's files.
	high uint64
}

func upperOf(root, dir string) upperLayer {
	return upperLayer{dir: dir, top: root + privateDir + "/" + layerName(dir)}
}

// OnHostAt returns the key in [Config.HostInodes] for a path of the host's own, which no renaming by the actor applies to.
func OnHostAt(path string) string { return "/" + path }

// hostPath returns the host's name for an unchanged file. The actor may have renamed a directory above it.
func hostPath(root, name string) string {
	for _, dir := range systemDirs {
		if strings.HasPrefix(name, dir+"/") {
			return path.Join(cmp.Or(upperOf(root, dir).below(path.Dir(name)), path.Dir(name)), path.Base(name))
		}
	}
	return name
}

// HostDir returns the host's name for one of the actor's directories, which it may have renamed.
func (s *Sandbox) HostDir(dir string) string { return hostDir(s.Root(), dir) }

func hostDir(root, dir string) string { return path.Clean(hostPath(root, dir+"/.")) }

func (u upperLayer) at(name string) string { return u.top + strings.TrimPrefix(name, u.dir) }

// below returns the host's directory that the overlay merges with one of the actor's, or "" if there is none.
func (u upperLayer) below(dir string) string {
	if len(dir) <= len(u.dir) {
		return dir
	}
	return u.merged(dir, u.below(path.Dir(dir)))
}

// merged is like below, given that of the parent.
func (u upperLayer) merged(dir, parent string) string {
	mark := func(name string) string {
		value := make([]byte, unix.PathMax)
		n, _ := unix.Lgetxattr(u.at(dir), "trusted.overlay."+name, value)
		return string(value[:max(n, 0)])
	}
	switch name := mark("redirect"); {
	case mark("opaque") == "y":
		return ""
	case path.IsAbs(name):
		return u.dir + name
	case parent == "":
		return ""
	default:
		return parent + "/" + cmp.Or(name, path.Base(dir))
	}
}

// A search is for the sources and names of the copies in an upper layer.
type search struct {
	upperLayer
	// byInode has the copies by their numbers in the volume, and byNumber by those that they are to keep.
	byInode, byNumber map[uint64]*recopy
	complete          int
	// covered are the host's paths whose names the upper layer has, and shown the directories that are merged with one of its own.
	covered []string
	shown   map[string]bool
}

// note adds a file of the upper layer to the copies of which it is a name or the source. below is that of its directory.
func (s *search) note(name, below string) {
	var own unix.Stat_t
	if unix.Lstat(s.at(name), &own) != nil {
		return
	}
	if r := s.byInode[own.Ino]; r != nil && !slices.Contains(r.names, name) {
		r.names = append(r.names, name)
		s.count(r)
	}
	if below == "" {
		return
	}
	if r := s.sourceless(below + "/" + path.Base(name)); r != nil {
		r.source = name
		s.count(r)
	}
}

// sourceless returns the copy of a host's file, if it has no source yet.
func (s *search) sourceless(onHost string) *recopy {
	var st unix.Stat_t
	if unix.Lstat(onHost, &st) == nil && st.Nlink == 1 {
		if r := s.byNumber[s.high|st.Ino]; r != nil && r.source == "" {
			return r
		}
	}
	return nil
}

// count follows each addition to r.
func (s *search) count(r *recopy) {
	if r.source != "" && len(r.names) == int(r.own.Nlink) {
		s.complete++
	}
}

// trace finds the source and the names of each copy, and reports whether it has.
func (u upperLayer) trace(copies []Copy) (found []*recopy, all bool) {
	type place struct{ dir, below string }
	var queue []place
	s := search{upperLayer: u, byInode: map[uint64]*recopy{}, byNumber: map[uint64]*recopy{}, shown: map[string]bool{}}
	for _, c := range copies {
		r, name := &recopy{number: c.Number}, string(c.Path)
		if unix.Lstat(u.at(name), &r.own) != nil || r.own.Mode&unix.S_IFMT != unix.S_IFREG {
			return nil, false
		}
		at := place{path.Dir(name), u.below(path.Dir(name))}
		if s.byInode[r.own.Ino] == nil {
			s.byInode[r.own.Ino], s.byNumber[r.number] = r, r
			found, queue = append(found, r), append(queue, at)
		}
		r = s.byInode[r.own.Ino]
		r.held = append(r.held, name)
		s.note(name, at.below)
	}
	// What has been renamed or linked takes a search, from its own directory on. Each look may wait for the store,
	// and what that fetches counts as the restore's progress.
	seen := map[string]bool{}
	for queue = append(queue, place{u.dir, u.dir}); len(queue) > 0 && s.complete < len(found); queue = queue[1:] {
		at := queue[0]
		if seen[at.dir] {
			continue
		}
		seen[at.dir], s.shown[at.below] = true, true
		entries, _ := os.ReadDir(u.at(at.dir))
		for _, e := range entries {
			name := at.dir + "/" + e.Name()
			if s.note(name, at.below); e.IsDir() {
				queue = append(queue, place{name, u.merged(name, at.below)})
			}
			if at.below != "" {
				s.covered = append(s.covered, at.below+"/"+e.Name())
			}
		}
	}
	s.findLost()
	return found, s.complete == len(found)
}

func isBelow(name string, sources map[string]*recopy) bool {
	for dir := path.Dir(name); dir != "/"; dir = path.Dir(dir) {
		if sources[dir] != nil {
			return true
		}
	}
	return false
}

// inTurn puts each copy before the one that has taken its source's name. Where they form a circle, it notes the name that is in the way.
func inTurn(copies []*recopy) (sorted []*recopy) {
	bySource := map[string]*recopy{}
	for _, r := range copies {
		bySource[r.source] = r
	}
	for _, r := range copies {
		for _, name := range r.names {
			if name != r.source && isBelow(name, bySource) {
				r.inTheWay = append(r.inTheWay, name)
			}
		}
	}
	// The overlay must not have seen the directory that is in a source's place.
	slices.SortStableFunc(copies, func(q, r *recopy) int { return strings.Count(q.source, "/") - strings.Count(r.source, "/") })
	begun := map[*recopy]bool{}
	var add func(r *recopy)
	add = func(r *recopy) {
		if r == nil || begun[r] {
			return
		}
		begun[r] = true
		for _, name := range r.names {
			if add(bySource[name]); bySource[name] != nil && name != r.source && !slices.Contains(r.inTheWay, name) {
				r.inTheWay = append(r.inTheWay, name)
			}
		}
		delete(bySource, r.source)
		sorted = append(sorted, r)
	}
	for _, r := range copies {
		add(r)
	}
	return sorted
}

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
	// names are all those of the copy.
	names []string
}

func (r *recopy) complete() bool { return r.source != "" && len(r.names) == int(r.own.Nlink) }

// An upperLayer is that of the system directory dir, before it is mounted.
type upperLayer struct {
	dir, top string
	// high has the high bits of the numbers of the host's files.
	high uint64
}

func upperOf(root, dir string) upperLayer {
	return upperLayer{dir: dir, top: root + privateDir + "/" + layerName(dir)}
}

// hostPath returns the host's name for an unchanged file. The actor may have renamed a directory above it.
func hostPath(root, name string) string {
	for _, dir := range systemDirs {
		if strings.HasPrefix(name, dir+"/") {
			return path.Join(cmp.Or(upperOf(root, dir).below(path.Dir(name)), path.Dir(name)), path.Base(name))
		}
	}
	return name
}

func (u upperLayer) at(name string) string { return u.top + strings.TrimPrefix(name, u.dir) }

// below returns the host's directory that the overlay merges with one of the actor's, or "" if there is none.
func (u upperLayer) below(dir string) string {
	if len(dir) <= len(u.dir) {
		return dir
	}
	mark := func(name string) string {
		value := make([]byte, unix.PathMax)
		n, _ := unix.Lgetxattr(u.at(dir), "trusted.overlay."+name, value)
		return string(value[:max(n, 0)])
	}
	name := mark("redirect")
	switch {
	case mark("opaque") == "y":
		return ""
	case path.IsAbs(name):
		return u.dir + name
	case name == "":
		name = path.Base(dir)
	}
	if parent := u.below(path.Dir(dir)); parent != "" {
		return parent + "/" + name
	}
	return ""
}

// note adds a file of the upper layer to the copies of which it is a name or the source. below is that of its directory.
func (u upperLayer) note(copies []*recopy, name, below string) {
	var own, host unix.Stat_t
	if unix.Lstat(u.at(name), &own) != nil {
		return
	}
	covers := below != "" && unix.Lstat(below+"/"+path.Base(name), &host) == nil && host.Nlink == 1
	for _, r := range copies {
		if own.Ino == r.own.Ino && !slices.Contains(r.names, name) {
			r.names = append(r.names, name)
		}
		if covers && u.high|host.Ino == r.number {
			r.source = name
		}
	}
}

// trace finds the source and the names of each copy, and reports whether it has.
func (u upperLayer) trace(copies []Copy) (found []*recopy, all bool) {
	var dirs []string
	for _, c := range copies {
		r, name := &recopy{number: c.Number}, string(c.Path)
		if unix.Lstat(u.at(name), &r.own) != nil || r.own.Mode&unix.S_IFMT != unix.S_IFREG {
			return nil, false
		}
		if !slices.ContainsFunc(found, func(o *recopy) bool { return o.own.Ino == r.own.Ino }) {
			found, dirs = append(found, r), append(dirs, path.Dir(name))
		}
		if len(found) > mostRecopies {
			return nil, false
		}
		u.note(found, name, u.below(path.Dir(name)))
	}
	// What has been renamed or linked takes a search, from its own directory on. Each look may wait for the store.
	const mostLooks = 10_000
	done := func() bool { return !slices.ContainsFunc(found, func(r *recopy) bool { return !r.complete() }) }
	seen, looks := map[string]bool{}, 0
	for dirs = append(dirs, u.dir); len(dirs) > 0 && !done(); dirs = dirs[1:] {
		if seen[dirs[0]] {
			continue
		}
		seen[dirs[0]] = true
		entries, _ := os.ReadDir(u.at(dirs[0]))
		if looks += len(entries); looks > mostLooks {
			break
		}
		below := u.below(dirs[0])
		for _, e := range entries {
			if name := dirs[0] + "/" + e.Name(); e.IsDir() {
				dirs = append(dirs, name)
			} else {
				u.note(found, name, below)
			}
		}
	}
	return found, done()
}

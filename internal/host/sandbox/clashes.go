package sandbox

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// clashes are the places where this host's files do not merge with the directories that an actor has written in on another.
type clashes struct {
	// closed are the host's directories that others may not enter. They must be hidden: an
	// overlay fails a look-up or listing that any of its layers refuses, the actor's own files included.
	closed []string
	// linked has, for each path that now leads through a link, the host's directory at its end. The actor's covers that link.
	linked map[string]string
}

// findClashes walks those directories of the upper layers in root that the host has too.
func findClashes(root string, hide []string) clashes {
	found := clashes{linked: map[string]string{}}
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(32) // Each directory may have to come from the store.
	// look notes any clash at a path of the host's, and reports whether there may be more below it.
	look := func(onHost string, behindLink bool) (descend, linked bool) {
		var st unix.Stat_t
		if unix.Lstat(onHost, &st) != nil {
			return false, false
		}
		mu.Lock()
		defer mu.Unlock()
		switch kind := st.Mode & unix.S_IFMT; {
		case behindLink || kind == unix.S_IFLNK:
			target := hostSource(onHost, hide)
			if target != "" {
				found.linked[onHost] = target
			}
			return target != "", true
		case kind == unix.S_IFDIR && closed(fs.FileMode(st.Mode)):
			found.closed = append(found.closed, onHost)
			return false, false
		default:
			return kind == unix.S_IFDIR, false
		}
	}
	var walk func(u upperLayer, dir, onHost string, behindLink bool)
	walk = func(u upperLayer, dir, onHost string, behindLink bool) {
		entries, _ := os.ReadDir(u.at(dir)) // Not every system directory has a layer.
		for _, e := range slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !e.IsDir() }) {
			visit := func() error {
				name := dir + "/" + e.Name()
				merged := u.merged(name, onHost)
				if descend, linked := look(merged, behindLink); descend {
					walk(u, name, merged, linked)
				}
				return nil
			}
			if !g.TryGo(visit) {
				_ = visit() // It cannot fail.
			}
		}
	}
	for _, dir := range systemDirs {
		walk(upperOf(root, dir), dir, dir, false)
	}
	_ = g.Wait() // No visit fails.
	return found
}

// showLinked gives the mask of dir a directory in place of each covered link, with a link to each name that the host has behind it.
func (a *assembly) showLinked(dir, layer string) error {
	for _, path := range below(dir, slices.Collect(maps.Keys(a.Linked))) {
		target, rel := a.Linked[path], strings.TrimPrefix(path, dir)
		if info, err := os.Stat(target); err != nil || private(info.Mode()) || within(a.sources[dir]+rel, a.Hide) || within(target, a.Hide) {
			continue
		}
		var err error
		for i := 1; i <= len(rel) && err == nil; i++ {
			if i == len(rel) || rel[i] == '/' {
				err = a.mirrorDir(realDir(a.sources[dir]+rel[:i]), layer+rel[:i])
			}
		}
		for _, name := range namesIn(target, ".") {
			if to := filepath.Join(target, name); err == nil && a.Linked[path+"/"+name] == "" && !within(to, a.Hide) {
				err = errors.Join(os.Symlink(to, layer+rel+"/"+name), os.Lchown(layer+rel+"/"+name, a.HostID, a.HostID))
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // Then nothing of the host's shows in dir.
			return err
		}
	}
	return nil
}

package fileref

import (
	"fmt"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A linked inode is one whose every name a cut needed.
type linked struct {
	inode
	dir   string // where it once had a name
	count int
	names []string
}

// errNames is the error of a cut that has spent its time finding the names that the next one needs.
var errNames = fmt.Errorf("the hard links to a Unix socket had to be found: %w", obstacle.Busy)

// Names returns every path of the inode behind fd, which has at least one. The actor must be stopped. If they
// are neither known nor side by side, it returns some, and Finish searches and fails as for [Table.AddWatched].
func (t *Table) Names(fd int, st *unix.Stat_t) ([]string, error) {
	link, err := t.Readlink(fd)
	if err != nil {
		return nil, err
	}
	name, deleted := t.pathOf(link.Text, st)
	if mounts.Private(name) {
		if names := t.Mounts.PathsOf(st.Dev, st.Ino); names != nil {
			return names, nil
		}
	}
	if st.Nlink == 1 && !deleted || mounts.Private(name) {
		return []string{name}, nil
	}
	l := linked{inode: inodeOf(st), dir: path.Dir(name), count: int(st.Nlink)}
	l.names = slices.DeleteFunc(slices.Clone(t.finder.links[l.inode]), func(name string) bool { return !t.leadsTo(name, st) })
	if len(l.names) != l.count {
		const affordable = 4096 // entries, in a pause
		l.search(t.sb, l.dir, affordable)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.linked = append(t.linked, l)
	if len(l.names) == 0 {
		return []string{name}, nil
	}
	return l.names, nil
}

// findLinks searches the file system of each inode that lacks a name, and forgets those that are not in all.
func (f *Finder) findLinks(sb *sandbox.Sandbox, all []linked) (err error) {
	f.links = map[inode][]string{}
	for _, l := range all {
		if len(l.names) != l.count {
			top := l.dir
			for ; top != "/"; top = path.Dir(top) {
				if above, err := lstat(sb, path.Dir(top)); err == nil && above.Dev != l.dev {
					break
				}
			}
			l.search(sb, top, -1)
			err = errNames
		}
		f.links[l.inode] = l.names
	}
	return err
}

// search sets l.names to those below top. It reads about limit entries, or all if that is negative.
func (l *linked) search(sb *sandbox.Sandbox, top string, limit int) {
	l.names = nil
	for queue := []string{top}; len(queue) > 0 && len(l.names) < l.count && limit != 0; queue = queue[1:] {
		dir, err := sb.Open(queue[0], unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW)
		if err != nil {
			continue
		}
		children, _ := dir.ReadDir(limit)
		if limit > 0 {
			limit -= len(children)
		}
		for _, child := range children {
			var st unix.Stat_t
			switch name := path.Join(queue[0], child.Name()); {
			case child.Type().IsRegular() || unix.Fstatat(int(dir.Fd()), child.Name(), &st, unix.AT_SYMLINK_NOFOLLOW) != nil:
			case inodeOf(&st) == l.inode:
				l.names = append(l.names, name)
			case child.IsDir() && st.Dev == l.dev && limit < 0:
				queue = append(queue, name)
			}
		}
		dir.Close()
	}
}

package fileref

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/xattr"
	"github.com/stet-run/stet/internal/host/volume"
)

// raiseGhosts gives each ghost its old names for just long enough to take handles on them.
func (o *Opener) raiseGhosts() (err error) {
	if len(o.state.Ghosts)+len(o.state.Orphans) == 0 {
		return nil
	}
	// Ghosts share the directories that are made for them, as they did before, for each takes an inode.
	dirs := &scaffold{sb: o.sb, init: o.init}
	defer func() { err = errors.Join(err, dirs.dismantle(), o.revival.DropNames()) }()
	names := make([][]int, len(o.state.Ghosts))
	for i, f := range o.state.Files {
		if f.Ghost != 0 {
			names[f.Ghost-1] = append(names[f.Ghost-1], i)
		}
	}
	file := func(names []int) File { return o.state.Files[names[0]] }
	ghost := func(names []int) Ghost { return o.state.Ghosts[file(names).Ghost-1] }
	turns := make([]string, len(names))
	for i, names := range names {
		turns[i] = o.turnOf(file(names))
	}
	slices.SortStableFunc(names, func(a, b []int) int { return cmp.Compare(turns[file(a).Ghost-1], turns[file(b).Ghost-1]) })
	linked, err := o.findLinked()
	defer func() {
		for _, f := range linked {
			f.Close()
		}
	}()
	if err != nil {
		return err
	}
	for _, names := range names {
		if err := o.raise(ghost(names), names, linked[ghost(names).Linked], dirs); err != nil {
			return fmt.Errorf("bring back the deleted file %q: %w", file(names).Path, err)
		}
	}
	return nil
}

// turnOf returns a key that sorts ghosts so that each is raised in its own directory. Several may have had
// one path: the one that has it now comes first, and each removed one is followed by all that is in it.
func (o *Opener) turnOf(f File) string {
	parts := strings.Split(string(f.Path), "/")
	ghosts := slices.Concat([]int{f.Ghost}, f.Within, make([]int, len(parts)))
	for i := range parts {
		parts[i] += fmt.Sprintf("\x00%010d", ghosts[len(parts)-1-i])
	}
	return strings.Join(parts, "/")
}

// findLinked opens, by their numbers, the ghosts that have another name in a system directory, where
// a file handle does not lead. It comes first, since a scaffold may move that name aside.
func (o *Opener) findLinked() (map[uint64]*os.File, error) {
	linked, list := map[uint64]*os.File{}, sync.OnceValues(o.sb.Written)
	for _, g := range o.state.Ghosts {
		if g.Linked == 0 || linked[g.Linked] != nil {
			continue
		}
		written, err := list()
		if err != nil {
			return linked, err
		}
		f, err := o.sb.Open(written[o.sb.Successor(g.Linked)], unix.O_PATH|unix.O_NOFOLLOW)
		if err != nil {
			return linked, fmt.Errorf("find the other name of a deleted file: %w", err)
		}
		linked[g.Linked] = f
	}
	return linked, nil
}

// raise sets the handles of the files that are g's names. other is g under another name, or nil. It leaves directories in dirs.
func (o *Opener) raise(g Ghost, names []int, other *os.File, dirs *scaffold) (err error) {
	own := &scaffold{sb: o.sb, init: o.init}
	defer func() { err = errors.Join(err, own.dismantle()) }()
	if other == nil {
		if other, err = o.linkRevived(g, string(o.state.Files[names[0]].Path), own); err != nil {
			return err
		}
		defer other.Close()
	}
	inode := -1 // a handle on it, once it exists
	if other != nil {
		inode = int(other.Fd())
	}
	for _, i := range names {
		name, brief := string(o.state.Files[i].Path), &scaffold{sb: o.sb, init: o.init}
		sc, anew := brief, inode < 0 && g.Handle == nil
		if g.Mode&unix.S_IFMT == unix.S_IFDIR {
			sc = dirs
		} else if anew {
			sc = own // A new inode needs one name to stay while it gets the others.
		}
		if err := dirs.ensureDir(path.Dir(name)); err != nil {
			return err
		}
		if o.handles[i], err = sc.plant(g, name, inode); err == nil && anew {
			inode = o.handles[i]
			err = o.furnish(g, inode)
		}
		if err := errors.Join(err, brief.dismantle()); err != nil {
			return err
		}
	}
	return nil
}

// linkRevived gives g's inode a name for a moment and opens it, if it was in a system directory. Otherwise it returns nil.
func (o *Opener) linkRevived(g Ghost, name string, sc *scaffold) (*os.File, error) {
	if g.Revive == 0 || g.Handle != nil || g.Linkable || g.Mode&unix.S_IFMT == unix.S_IFDIR {
		return nil, nil
	}
	other, err := o.sb.LinkBelow(o.revival.Path(g.Revive), name)
	if err != nil || other == "" {
		return nil, err
	}
	err = sc.keepTimes(path.Dir(other))
	if sc.undo = append(sc.undo, inject.NewCall(unix.SYS_UNLINK, other)); err != nil {
		return nil, err
	}
	return o.sb.Open(other, unix.O_PATH|unix.O_NOFOLLOW)
}

// furnish gives a new inode g's content and attributes.
func (o *Opener) furnish(g Ghost, handle int) error {
	if g.Mode&unix.S_IFMT == unix.S_IFREG {
		if err := o.fill(g, handle); err != nil {
			return err
		}
	}
	if err := g.Xattrs.Write(o.sb, handle); err != nil {
		return err
	}
	lent, err := o.init.GiveFDs([]int{handle})
	if err != nil {
		return err
	}
	var s script.Script
	link := SelfLink(lent[0])
	s.Add("chown", unix.SYS_CHOWN, link, g.UID, g.GID)
	if g.Mode&unix.S_IFMT != unix.S_IFLNK {
		s.Add("chmod", unix.SYS_CHMOD, link, g.Mode&^unix.S_IFMT)
	}
	s.Add("set times", unix.SYS_UTIMENSAT, unix.AT_FDCWD, link, script.Struct([2]unix.Timespec{g.Atime, g.Mtime}), 0)
	s.Add("close", unix.SYS_CLOSE, lent[0])
	return xattr.KeepCapabilities(handle, func() error { _, err := s.Run(o.init); return err })
}

func (o *Opener) fill(g Ghost, handle int) error {
	f, err := reopen(handle, os.O_WRONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	if g.Revive == 0 {
		_, err := f.Write(g.Content)
		return err
	}
	revived, err := os.OpenFile(o.revival.Path(g.Revive), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer revived.Close()
	return errors.Join(volume.MoveContent(f, revived, g.Size), os.Remove(revived.Name()))
}

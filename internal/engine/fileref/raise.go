package fileref

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/host/volume"
)

// raiseGhosts gives each ghost its old names for just long enough to take handles on them.
func (o *Opener) raiseGhosts() error {
	names := make([][]int, len(o.state.Ghosts))
	for i, f := range o.state.Files {
		if f.Ghost != 0 {
			names[f.Ghost-1] = append(names[f.Ghost-1], i)
		}
	}
	for n, g := range o.state.Ghosts {
		if err := o.raise(g, names[n]); err != nil {
			return fmt.Errorf("bring back the deleted file %q: %w", o.state.Files[names[n][0]].Path, err)
		}
	}
	var s script.Script
	revived := false
	for _, g := range o.state.Ghosts {
		if g.Revive != 0 && g.Mode&unix.S_IFMT != unix.S_IFDIR {
			s.Add("unlink a revived file", unix.SYS_UNLINK, g.revivedPath())
			revived = true
		}
	}
	if revived {
		s.Add("remove "+volume.RevivedDir, unix.SYS_RMDIR, volume.RevivedDir)
	}
	_, err := s.Run(o.init)
	return err
}

// raise sets the handles of the files that are g's names.
func (o *Opener) raise(g Ghost, names []int) (err error) {
	inode := -1 // a handle on it, once it exists
	if g.Linked != 0 {
		written, err := o.written()
		if err != nil {
			return err
		}
		other, err := o.sb.Open(written[g.Linked], unix.O_PATH|unix.O_NOFOLLOW)
		if err != nil {
			return fmt.Errorf("find its other name: %w", err)
		}
		defer other.Close()
		inode = int(other.Fd())
	}
	for n, i := range names {
		name := string(o.state.Files[i].Path)
		sc := scaffold{sb: o.sb, init: o.init}
		if o.handles[i], err = sc.plant(g, name, inode); err == nil && n == 0 && g.anew() {
			inode = o.handles[i]
			err = o.furnish(g, inode)
		}
		if n == 0 && g.anew() {
			// A new inode needs one name to stay while it gets the others.
			defer func() { err = errors.Join(err, sc.dismantle()) }()
		} else {
			err = errors.Join(err, sc.dismantle())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// anew reports whether the restore makes a new inode for g. Nothing can be linked into an
// overlay from below, and only O_TMPFILE makes a file without a name that may get one.
func (g Ghost) anew() bool { return g.Handle == nil && g.Linked == 0 }

func (g Ghost) revivedPath() string {
	return volume.RevivedDir + "/" + strconv.FormatUint(g.Revive, 10)
}

// furnish gives a new inode g's content and attributes.
func (o *Opener) furnish(g Ghost, handle int) error {
	if g.Mode&unix.S_IFMT == unix.S_IFREG {
		if err := o.fill(g, handle); err != nil {
			return err
		}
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
	_, err = s.Run(o.init)
	return err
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
	revived, err := o.sb.Open(g.revivedPath(), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer revived.Close()
	return errors.Join(copySparse(f, revived), f.Truncate(g.Size))
}

// copySparse copies all but the holes of from.
func copySparse(to, from *os.File) error {
	for hole := int64(0); ; {
		data, err := from.Seek(hole, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		if hole, err = from.Seek(data, unix.SEEK_HOLE); err != nil {
			return err
		}
		if _, err := io.Copy(io.NewOffsetWriter(to, data), io.NewSectionReader(from, data, hole-data)); err != nil {
			return err
		}
	}
}

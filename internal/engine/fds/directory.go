package fds

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Cursor is how far a system directory has been read. The position alone does not say that: it is
// an index into a list that the overlay made at the first read, or a number of the host's file system.
type Cursor struct {
	// Rest are the names that are still to come.
	Rest []fileref.Path `cbor:",omitempty"`
}

// Listings returns the half-read system directories, for the sandbox to order.
func (s *State) Listings(files *fileref.State) (list []sandbox.Listing) {
	for _, d := range s.Descs {
		if d.Cursor != nil && len(d.Cursor.Rest) > 0 && !mounts.Private(string(files.Files[d.File-1].Path)) {
			l := sandbox.Listing{Path: []byte(files.Files[d.File-1].Path)}
			for _, name := range d.Cursor.Rest {
				l.Rest = append(l.Rest, []byte(name))
			}
			list = append(list, l)
		}
	}
	return list
}

// cursors remembers those of the last cut, since they are slow to read and rarely move.
type cursors struct {
	mu         sync.Mutex
	last, next map[cursorKey]*Cursor
}

type cursorKey struct {
	inode
	pos           int64
	list, version uint64
}

func (c *cursors) beginCut() { c.last, c.next = c.next, map[cursorKey]*Cursor{} }

func (c *cursors) get(key cursorKey, read func() *Cursor) *Cursor {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next[key] = c.last[key]; c.next[key] == nil {
		c.next[key] = read()
	}
	return c.next[key]
}

// cursorOf returns nil where the position is enough, or is all that the host shows.
func (c *capture) cursorOf(d *description, fd int, path string) *Cursor {
	if d.Pos != 0 && mounts.Private(path) {
		return tmpfsCursor(d, fd)
	} else if d.Pos == 0 || !c.sb.Devices().IsOverlay(d.inode.dev) {
		return nil
	}
	var r kernel.Reader
	open := r.Struct("ovl_dir_file", r.Field("file", r.File(fd), "private_data"))
	key := cursorKey{inode: d.inode, pos: d.Pos, list: open.Number("cache")}
	merged, upper := open.Number("is_real") == 0, open.Number("is_upper") != 0
	switch {
	case r.Err != nil, !merged && upper, merged && key.list == 0:
		return nil
	case !merged:
		return c.cursors.get(key, func() *Cursor {
			if cursor := hostCursor(path, key); cursor != nil {
				return cursor
			}
			return hostCursor(c.sb.HostDir(path), key) // That asks the volume, so it comes second.
		})
	}
	list := r.Struct("ovl_dir_cache", key.list)
	key.version = list.Number("version")
	return c.cursors.get(key, func() *Cursor {
		cursor := new(Cursor)
		first, ahead := open.Number("cursor"), false
		if first == list.At("entries") {
			return cursor
		}
		for _, e := range list.List("entries", "ovl_cache_entry", "l_node") {
			if ahead = ahead || e.At("l_node") == first; ahead && e.Number("is_whiteout") == 0 {
				cursor.Rest = append(cursor.Rest, fileref.Path(r.Bytes(e.At("name"), int(e.Number("len")))))
			}
		}
		if r.Err != nil {
			return nil
		}
		return cursor
	})
}

// hostCursor reads the rest of a directory that the actor had not changed when it began to read it.
func hostCursor(path string, key cursorKey) *Cursor {
	cursor := new(Cursor)
	if key.pos == math.MaxInt64 { // ext4's end
		return cursor
	}
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if unix.Fstat(fd, &st) != nil || uint32(st.Ino) != uint32(key.ino) {
		return nil // It has been renamed.
	}
	if _, err := unix.Seek(fd, key.pos, unix.SEEK_SET); err != nil {
		return nil
	}
	entries, err := readEntries(fd)
	if err != nil {
		return nil
	}
	for _, e := range entries {
		cursor.Rest = append(cursor.Rest, fileref.Path(e.name))
	}
	return cursor
}

// seek puts fd, a new description, in front of the first of the names that are still to come.
func (c *Cursor) seek(fd int) error {
	entries, err := readEntries(fd)
	if err != nil {
		return err
	}
	rest := make(map[fileref.Path]bool, len(c.Rest))
	for _, name := range c.Rest {
		rest[name] = true
	}
	// A list that has been put in order begins with the two dots, which ext4 may have had last. They are not worth a repetition of all.
	if len(entries) > 2 && entries[0].name == "." && entries[1].name == ".." && !rest[fileref.Path(entries[2].name)] {
		delete(rest, ".")
		delete(rest, "..")
	}
	switch i := slices.IndexFunc(entries, func(e entry) bool { return rest[fileref.Path(e.name)] }); {
	case i == 0:
		_, err = unix.Seek(fd, 0, unix.SEEK_SET)
	case i > 0:
		_, err = unix.Seek(fd, entries[i-1].next, unix.SEEK_SET)
	}
	return err
}

// An entry is one of a directory's, with the position after it.
type entry struct {
	name  string
	next  int64
	isDir bool
}

// readEntries reads a directory to its end.
func readEntries(fd int) (entries []entry, err error) {
	const nextAt, lengthAt, typeAt, nameAt = 8, 16, 18, 19 // in a struct linux_dirent64
	buf := make([]byte, 32<<10)
	for {
		n, err := unix.Getdents(fd, buf)
		if n == 0 || errors.Is(err, unix.ENOENT) { // which a removed directory gives
			return entries, nil
		} else if err != nil {
			return nil, fmt.Errorf("read a directory: %w", err)
		}
		for b := buf[:n]; len(b) > 0; b = b[binary.NativeEndian.Uint16(b[lengthAt:]):] {
			entries = append(entries, entry{unix.ByteSliceToString(b[nameAt:]), int64(binary.NativeEndian.Uint64(b[nextAt:])), b[typeAt] == unix.DT_DIR})
		}
	}
}

// Uses returns how a restore opens each file that has a description.
func (s *State) Uses() (uses []fileref.Request) {
	for _, d := range s.Descs {
		if d.Kind != KindFile {
			continue
		}
		use := fileref.Request{ID: d.File, Flags: d.Flags}
		if d.Cursor != nil {
			use.Flags |= unix.O_DIRECTORY
		}
		uses = append(uses, use)
	}
	return uses
}

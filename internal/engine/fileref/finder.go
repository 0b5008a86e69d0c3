package fileref

import (
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Finder finds the paths of inodes by searching their file system, and remembers
// them for the next cut of the same actor. The zero value is ready.
type Finder struct {
	known map[fid]string
	// misses counts the searches in a row that did not find an inode.
	misses map[fid]int
	links  map[inode][]string
}

// nowhere is the path of one of the kernel's files that has gone, and of a watched file that the host has
// removed or replaced. The actor's overlays do not notice that, so the watch lives on.
const nowhere = "/.stet-vanished"

// kernelMade matches the paths that are not the host's files, and that a restore makes late.
var kernelMade = regexp.MustCompile(`^/(dev|proc|sys|run)(/|$)`)

// A fid identifies an inode even where its handle cannot be opened.
type fid struct {
	dev    uint64
	kind   int32
	handle string
	Watched
}

// Watched is what the kernel's memory shows of a watched inode. The zero value is nothing.
type Watched struct {
	Shape Shape
	// Address is the kernel's, for a file in an overlay. That has an inode for each name
	// of a host file, and they have the same handle.
	Address uint64
}

func addressOf(f *os.File) uint64 {
	var r kernel.Reader
	return r.Field("file", r.File(int(f.Fd())), "f_inode")
}

// A Shape says whether an inode is a directory. An overlay numbers its directories by
// itself, so one of them often has the same number and handle as a file.
type Shape int

// The shapes.
const (
	AnyShape Shape = iota // not known
	Directory
	NoDirectory
)

func (id fid) shaped(isDir bool) fid {
	if id.Shape = NoDirectory; isDir {
		id.Shape = Directory
	}
	return id
}

func fidAt(dev uint64, dir int, name string) fid {
	const atHandleFID = 0x200
	h, _, err := unix.NameToHandleAt(dir, name, unix.AT_EMPTY_PATH|atHandleFID)
	if err != nil {
		return fid{}
	}
	return fid{dev, h.Type(), string(h.Bytes()), Watched{}}
}

// A watched inode is one that a cut needed the path of.
type watched struct {
	fid
	ino   uint64
	known bool
}

// vanished is how many searches must miss an inode. One can miss a file that is being renamed.
const vanished = 2

// lookUp returns the path that was last found, if it still leads to id.
func (f *Finder) lookUp(sb *sandbox.Sandbox, id fid) (string, bool) {
	if f.misses[id] >= vanished {
		return nowhere, true
	}
	name, ok := f.known[id]
	return name, ok && leadsToFID(sb, name, id)
}

// learn remembers a path, and reports true, if that leads to id.
func (f *Finder) learn(sb *sandbox.Sandbox, id fid, name string) bool {
	if !leadsToFID(sb, name, id) {
		return false
	}
	if f.known == nil {
		f.known = map[fid]string{}
	}
	f.known[id] = name
	delete(f.misses, id)
	return true
}

func leadsToFID(sb *sandbox.Sandbox, name string, id fid) bool {
	f, err := sb.Open(name, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return false
	}
	defer f.Close()
	info, err := f.Stat()
	there := fidAt(id.dev, int(f.Fd()), "")
	there.Address = id.Address // Only a search compares it: an overlay gives a name that it has forgotten a new inode.
	return err == nil && (there == id || there.shaped(info.IsDir()) == id)
}

// find searches for the inodes that are not known, and forgets those that are not in all.
func (f *Finder) find(sb *sandbox.Sandbox, all []watched) error {
	s := search{sb: sb, found: map[fid]string{}, missing: map[fid]bool{}, files: map[fid]string{}, linked: map[fid]bool{}}
	misses := map[fid]int{}
	var unknown []watched
	for _, w := range all {
		if w.known {
			s.found[w.fid], misses[w.fid] = f.known[w.fid], f.misses[w.fid]
		} else {
			unknown = append(unknown, w)
		}
	}
	if len(unknown) == 0 {
		f.known, f.misses = s.found, misses
		return nil
	}
	written, err := sb.Written()
	for _, w := range unknown {
		if s.missing[w.fid] = true; w.Address != 0 {
			bare := w.fid
			bare.Address = 0
			s.linked[bare] = true
		}
		if name, ok := written[w.ino]; ok && leadsToFID(sb, name, w.fid) {
			s.files[w.fid] = name
			if w.Shape == NoDirectory {
				delete(s.missing, w.fid)
			}
		}
	}
	if err == nil {
		err = s.searchMounts()
	}
	if err != nil {
		return fmt.Errorf("search for watched files: %w", err)
	}
	for id, name := range s.files {
		if dir, ok := s.found[id]; ok {
			return tracee.Unsupported("an inotify watch that may be on either %q or %q", name, dir)
		}
		s.found[id] = name
		delete(s.missing, id)
	}
	for id := range s.missing {
		misses[id] = f.misses[id] + 1
	}
	f.known, f.misses = s.found, misses
	return obstacle.Searched
}

type search struct {
	sb      *sandbox.Sandbox
	found   map[fid]string
	missing map[fid]bool
	// files are the missing ones that match a file that the actor wrote in an overlay.
	// If its shape is not known, a directory may match too.
	files map[fid]string
	// linked has, without their addresses, the missing ones that have one.
	linked map[fid]bool
}

// note returns how many of the missing ones the file at path is.
func (s *search) note(id fid, path string, isDir bool) (n int) {
	ids := []fid{id, id.shaped(isDir)}
	if exact := id.shaped(isDir); s.linked[exact] {
		if f, err := s.sb.Open(path, unix.O_PATH|unix.O_NOFOLLOW); err == nil {
			exact.Address = addressOf(f)
			ids = append(ids, exact)
			f.Close()
		}
	}
	for _, id := range ids {
		if s.missing[id] && (isDir || s.files[id] == "") {
			s.found[id] = path
			delete(s.missing, id)
			n++
		}
	}
	return n
}

func (s *search) try(dev uint64, mountPoint string) {
	if f, err := s.sb.Open(mountPoint, unix.O_PATH|unix.O_NOFOLLOW); err == nil {
		s.note(fidAt(dev, int(f.Fd()), ""), mountPoint, true)
		f.Close()
	}
}

func (s *search) missingOn(dev uint64) (n int) {
	for id := range s.missing {
		if id.dev == dev {
			n++
		}
	}
	return n
}

func (s *search) searchMounts() error {
	mounts, err := procfs.GetProcMounts(int(s.sb.Pid()))
	if err != nil {
		return err
	}
	var points []string
	for _, m := range mounts {
		points = append(points, m.MountPoint)
	}
	for _, m := range mounts {
		var major, minor uint32
		if _, err := fmt.Sscanf(m.MajorMinorVer, "%d:%d", &major, &minor); err != nil {
			return err
		}
		if dev := unix.Mkdev(major, minor); s.missingOn(dev) > 0 {
			s.try(dev, m.MountPoint)
			s.searchBelow(dev, m.MountPoint, points)
		}
	}
	return nil
}

// searchBelow goes breadth first, since watched directories are seldom deep, and
// passes over the mount points in skip and whatever it cannot read.
func (s *search) searchBelow(dev uint64, top string, skip []string) {
	left, onlyDirs := s.missingOn(dev), true
	for id := range s.missing {
		onlyDirs = onlyDirs && (id.dev != dev || id.Shape == Directory || s.files[id] != "")
	}
	for queue := []string{top}; len(queue) > 0 && left > 0; queue = queue[1:] {
		dir, err := s.sb.Open(queue[0], unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW)
		if err != nil {
			continue
		}
		children, _ := dir.ReadDir(-1)
		for _, child := range children {
			name := path.Join(queue[0], child.Name())
			if onlyDirs && !child.IsDir() || slices.Contains(skip, name) {
				continue
			}
			left -= s.note(fidAt(dev, int(dir.Fd()), child.Name()), name, child.IsDir())
			if child.IsDir() {
				queue = append(queue, name)
			}
		}
		dir.Close()
	}
}

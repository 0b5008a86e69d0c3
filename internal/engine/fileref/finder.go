package fileref

import (
	"fmt"
	"path"
	"regexp"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/sandbox"
)

// A Finder finds the paths of inodes by searching their file system, and remembers
// them for the next cut of the same actor. The zero value is ready.
type Finder struct {
	known map[fid]string
	// misses counts the searches in a row that did not find an inode.
	misses map[fid]int
}

// nowhere is the path of a watched file that the host has removed or replaced.
// The actor's overlays do not notice that, so the watch lives on.
const nowhere = "/.stet-vanished"

// kernelMade matches the paths that are not the host's files, and that a restore makes late.
var kernelMade = regexp.MustCompile(`^/(dev|proc|sys|run)(/|$)`)

// A fid identifies an inode even where its handle cannot be opened.
type fid struct {
	dev    uint64
	kind   int32
	handle string
}

func fidAt(dev uint64, dir int, name string) fid {
	const atHandleFID = 0x200
	h, _, err := unix.NameToHandleAt(dir, name, unix.AT_EMPTY_PATH|atHandleFID)
	if err != nil {
		return fid{}
	}
	return fid{dev, h.Type(), string(h.Bytes())}
}

// find sets the path of each entry that wants one.
func (f *Finder) find(sb *sandbox.Sandbox, entries []*entry) error {
	s := search{sb: sb, found: map[fid]string{}, missing: map[fid]bool{}}
	misses := map[fid]int{}
	for _, e := range entries {
		if e.wanted == nil {
			continue
		}
		// One search can miss a file that is being renamed.
		if e.watched && f.misses[*e.wanted] >= 2 {
			misses[*e.wanted], s.found[*e.wanted] = 2, nowhere
			continue
		}
		s.missing[*e.wanted] = true
		if last, ok := f.known[*e.wanted]; ok {
			s.try(e.wanted.dev, last)
		}
	}
	if len(s.missing) > 0 {
		if err := s.searchMounts(); err != nil {
			return fmt.Errorf("search for files: %w", err)
		}
	}
	for id := range s.missing {
		misses[id] = f.misses[id] + 1
	}
	f.known, f.misses = s.found, misses
	if len(s.missing) > 0 {
		return fmt.Errorf("no path leads to a watched or unlinked file: %w", tracee.ErrBusy)
	}
	for _, e := range entries {
		if e.wanted != nil {
			name := s.found[*e.wanted]
			e.file = File{Path: Path(name), System: e.watched && !kernelMade.MatchString(name)}
		}
	}
	return nil
}

type search struct {
	sb      *sandbox.Sandbox
	found   map[fid]string
	missing map[fid]bool
}

// note reports whether id was missing.
func (s *search) note(id fid, path string) bool {
	if !s.missing[id] {
		return false
	}
	s.found[id] = path
	delete(s.missing, id)
	return true
}

func (s *search) try(dev uint64, path string) {
	if f, err := s.sb.Open(path, unix.O_PATH|unix.O_NOFOLLOW); err == nil {
		s.note(fidAt(dev, int(f.Fd()), ""), path)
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
	mounts, err := procfs.GetProcMounts(s.sb.Pid())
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
	left := s.missingOn(dev)
	for queue := []string{top}; len(queue) > 0 && left > 0; queue = queue[1:] {
		dir, err := s.sb.Open(queue[0], unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW)
		if err != nil {
			continue
		}
		children, _ := dir.ReadDir(-1)
		for _, child := range children {
			name := path.Join(queue[0], child.Name())
			if slices.Contains(skip, name) {
				continue
			}
			if s.note(fidAt(dev, int(dir.Fd()), child.Name()), name) {
				left--
			}
			if child.IsDir() {
				queue = append(queue, name)
			}
		}
		dir.Close()
	}
}

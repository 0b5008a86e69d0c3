package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/volume"
)

// A copy keeps its number, and no other file loses its own, if the new overlay makes it again from the same
// host file. The old copy is set aside, the overlay makes an empty one, and that gets the content and attributes.

// A start copies no more than this again. The content may have to come from the store, and is saved anew.
const (
	mostRecopies = 64
	mostRecopied = 64 << 20
)

// aside, with a number, is where the old copy waits under each of its names, and what is in the place of its source.
const aside = privateDir + "/aside"

const plainly = unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS

// errNoRecopy says that a copy could not be made again, and is as it was.
var errNoRecopy = errors.New("the host's file cannot be copied again")

// pins keep the new copies in their overlays' caches, and so keep their numbers.
type pins struct {
	mu    sync.Mutex
	files []*os.File
}

// Unpin lets go of [Devices.Copies]. Call it once the actor holds them.
func (s *Sandbox) Unpin() {
	s.pins.mu.Lock()
	defer s.pins.mu.Unlock()
	for _, f := range s.pins.files {
		f.Close()
	}
	s.pins.files = nil
}

// Successor returns the number in Root's file system of the file that had ino there before the start.
func (s *Sandbox) Successor(ino uint64) uint64 { return cmp.Or(s.successors[ino], ino) }

// hostBits returns the high bits of the numbers of the host's files in dir.
func (d Devices) hostBits(dir string) uint64 {
	if layer := d.HostLayers[dir]; layer != 0 {
		return uint64(layer) << layerShift
	}
	layers := uint64(d.Numbering + 2)
	return layers << bits.LeadingZeros64(layers)
}

// chooseRecopies takes from p.Devices.Copies those to make again. In each system
// directory it takes none, unless that lets the host's files keep their numbers.
func (p *plan) chooseRecopies() (chosen []*recopy) {
	var size int64
	for _, dir := range systemDirs {
		u := upperOf(p.Root, dir)
		u.high = p.Devices.hostBits(dir)
		var here, rest []Copy
		for _, c := range p.Devices.Copies {
			if strings.HasPrefix(string(c.Path), dir+"/") && c.CanKeep() && (p.Devices.HostLayers[dir] == 0 || c.Number>>layerShift == u.high>>layerShift) {
				here = append(here, c)
			} else {
				rest = append(rest, c)
			}
		}
		found, all := u.trace(here)
		total := size
		for _, r := range found {
			total += r.own.Blocks * 512
		}
		if all && len(chosen)+len(found) <= mostRecopies && total <= mostRecopied {
			chosen, size, p.Devices.Copies = append(chosen, found...), total, rest
		}
	}
	return chosen
}

// recopyAll needs a sandbox in which nothing has looked for the copies yet.
func (s *Sandbox) recopyAll(copies []*recopy) (err error) {
	if len(copies) == 0 {
		return nil
	}
	room, err := volume.BeginRevival(s.Root())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, room.End()) }()
	for _, r := range copies {
		i := slices.IndexFunc(s.state.Mounts, func(m mount) bool { return m.Upper != "" && strings.HasPrefix(r.source, m.Path+"/") })
		if i < 0 {
			return errNoRecopy
		}
		if err := s.recopy(s.state.Mounts[i], r); err != nil {
			return fmt.Errorf("keep the number of %s: %w", r.names[0], err)
		}
	}
	return nil
}

// A slot is a name in an upper layer, whose file can wait aside.
type slot struct {
	dir         *os.File
	was         unix.Stat_t // of dir
	name, aside string
}

func openSlot(m mount, name, aside string) (*slot, error) {
	top, err := os.Open(m.Upper)
	if err != nil {
		return nil, err
	}
	defer top.Close()
	parent, name := path.Split(strings.TrimPrefix(name, m.Path))
	l := &slot{name: name, aside: aside}
	if l.dir, err = openAt(top, "."+parent, unix.O_PATH|unix.O_DIRECTORY, plainly); err != nil {
		return nil, err
	}
	if err := unix.Fstat(int(l.dir.Fd()), &l.was); err != nil {
		return nil, errors.Join(err, l.dir.Close())
	}
	return l, nil
}

func (l *slot) clear() error  { return unix.Renameat(int(l.dir.Fd()), l.name, unix.AT_FDCWD, l.aside) }
func (l *slot) refill() error { return unix.Renameat(unix.AT_FDCWD, l.aside, int(l.dir.Fd()), l.name) }
func (l *slot) close() error  { return errors.Join(setTimes(l.dir, &l.was), l.dir.Close()) }

func (s *Sandbox) recopy(m mount, r *recopy) (err error) {
	names := r.names
	if !slices.Contains(names, r.source) {
		names = append(slices.Clone(names), r.source)
	}
	var slots []*slot
	for i, name := range names {
		l, e := openSlot(m, name, fmt.Sprint(s.Root(), aside, i))
		if e != nil {
			return errNoRecopy
		}
		defer func() { err = errors.Join(err, l.close()) }()
		slots = append(slots, l)
	}
	cleared := 0
	for cleared < len(slots) && slots[cleared].clear() == nil {
		cleared++
	}
	if cleared < len(slots) || s.copyUp(r) != nil {
		for _, l := range slots[:cleared] {
			if err := l.refill(); err != nil {
				return err
			}
		}
		return errNoRecopy
	}
	to, err := openAt(slots[0].dir, slots[0].name, unix.O_WRONLY, plainly)
	if err != nil {
		return err
	}
	defer to.Close()
	var now unix.Stat_t
	if err := unix.Fstat(int(to.Fd()), &now); err != nil {
		return err
	}
	s.successors[r.own.Ino] = now.Ino
	from, err := os.OpenFile(slots[0].aside, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer from.Close()
	// The times go through the overlay, which then notices the rest.
	err = errors.Join(takeOver(to, from, &r.own), setTimes(s.pins.files[len(s.pins.files)-1], &r.own))
	for i, l := range slots {
		if i < len(r.names) {
			err = errors.Join(err, os.Remove(l.aside))
		} else {
			err = errors.Join(err, l.refill())
		}
	}
	return err
}

// copyUp has the overlay make an empty copy of the host's file, and give it r's names, which it pins.
// The overlay forgets a name that it removes, so it does not mind what comes back to the source.
func (s *Sandbox) copyUp(r *recopy) error {
	file, err := s.Open(r.source, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	defer file.Close()
	isIt := func(f *os.File) bool {
		var st unix.Stat_t
		return unix.Fstat(int(f.Fd()), &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFREG && st.Ino == r.number
	}
	if !isIt(file) {
		return errNoRecopy
	}
	if fd, err := unix.Open(linkTo(file), unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0); err != nil || unix.Close(fd) != nil {
		return errNoRecopy
	}
	for _, name := range r.names {
		if name != r.source {
			if err := s.replace(name, file); err != nil {
				return err
			}
		}
		pin, err := s.Open(name, unix.O_PATH|unix.O_NOFOLLOW)
		if err != nil {
			return err
		}
		if s.pins.files = append(s.pins.files, pin); !isIt(pin) {
			return errNoRecopy
		}
	}
	if slices.Contains(r.names, r.source) {
		return nil
	}
	return s.replace(r.source, nil)
}

// replace removes one of the actor's names, if there is such a name, and gives it to f unless that is nil.
func (s *Sandbox) replace(name string, f *os.File) error {
	dir, err := s.Open(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := unix.Unlinkat(int(dir.Fd()), path.Base(name), 0); f == nil || err != nil && !errors.Is(err, unix.ENOENT) {
		return err
	}
	return unix.Linkat(unix.AT_FDCWD, linkTo(f), int(dir.Fd()), path.Base(name), unix.AT_SYMLINK_FOLLOW)
}

// takeOver gives a new file all but the times of the old one, whose status is st.
func takeOver(to, from *os.File, st *unix.Stat_t) error {
	fd, old := int(to.Fd()), int(from.Fd())
	// These come first, since punching a file takes its capabilities away.
	kept, err := attributesOf(old)
	if err != nil {
		return err
	}
	inherited, err := attributesOf(fd)
	if err != nil {
		return err
	}
	for _, a := range inherited {
		err = errors.Join(err, unix.Fremovexattr(fd, a.name))
	}
	err = errors.Join(err, volume.MoveContent(to, from, st.Size), to.Chown(int(st.Uid), int(st.Gid)), unix.Fchmod(fd, st.Mode&^unix.S_IFMT))
	// The overlay's empty mark is of no use, and takes room that the others had.
	_ = unix.Fremovexattr(fd, originAttribute)
	for _, a := range kept {
		err = errors.Join(err, unix.Fsetxattr(fd, a.name, a.value, 0))
	}
	if flags, e := unix.IoctlGetUint32(old, unix.FS_IOC_GETFLAGS); e == nil {
		const extents = 0x80000 // Not every file can be converted to be without.
		err = errors.Join(err, unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags|extents)))
	}
	return err
}

type attribute struct {
	name  string
	value []byte
}

// attributesOf returns a file's extended attributes, but for the overlay's own. Those in the inode
// come first, so they all fit in another file if they are set in this order.
func attributesOf(fd int) (all []attribute, err error) {
	buf := make([]byte, 64<<10)
	n, err := unix.Flistxattr(fd, buf)
	if err != nil {
		return nil, err
	}
	for name := range strings.SplitSeq(string(buf[:n]), "\x00") {
		if name == "" || name == originAttribute {
			continue
		}
		if n, err = unix.Fgetxattr(fd, name, buf); err != nil {
			return nil, err
		}
		all = append(all, attribute{name, slices.Clone(buf[:n])})
	}
	return all, nil
}

func linkTo(f *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", f.Fd()) }

func setTimes(f *os.File, st *unix.Stat_t) error {
	return unix.UtimesNano(linkTo(f), []unix.Timespec{st.Atim, st.Mtim})
}

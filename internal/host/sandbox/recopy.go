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

// aside, with a number, is where the old copy waits under each of its names, and what is in the place of its source.
const aside = privateDir + "/aside"

const plainly = unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS

// errNoRecopy says that a copy could not be given its number. It has its names and content.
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
		if found, all := u.trace(here); all {
			chosen, p.Devices.Copies = append(chosen, inTurn(found)...), rest
		}
	}
	return chosen
}

// recopyAll needs a sandbox in which nothing has looked for the copies yet.
func (s *Sandbox) recopyAll(copies []*recopy) (err error) {
	if len(copies) == 0 {
		return nil
	}
	// They stay on the volume, so they get none of the room that it holds back.
	for _, r := range copies {
		if r.lostDir == "" {
			continue
		}
		retire, e := s.standIn(r)
		if e != nil {
			return e
		}
		defer func() { err = cmp.Or(retire(), err) }()
	}
	room, err := volume.BeginRevival(s.Root())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, room.End()) }()
	for _, r := range copies {
		for _, name := range r.inTheWay {
			unpark, e := s.park(r, name)
			if e != nil {
				return e
			}
			defer func() { err = unpark(err) }()
		}
		if err := s.recopy(r); err != nil {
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
	top         string // its system directory
}

func (s *Sandbox) openSlot(name, aside string) (*slot, error) {
	i := slices.IndexFunc(s.state.Mounts, func(m mount) bool { return m.Upper != "" && strings.HasPrefix(name, m.Path+"/") })
	if i < 0 {
		return nil, errNoRecopy
	}
	m := s.state.Mounts[i]
	top, err := os.Open(m.Upper)
	if err != nil {
		return nil, err
	}
	defer top.Close()
	parent, name := path.Split(strings.TrimPrefix(name, m.Path))
	l := &slot{name: name, aside: aside, top: m.Path}
	if l.dir, err = openAt(top, "."+parent, unix.O_PATH|unix.O_DIRECTORY, plainly); err != nil {
		return nil, err
	}
	if err := unix.Fstat(int(l.dir.Fd()), &l.was); err != nil {
		return nil, errors.Join(err, l.dir.Close())
	}
	return l, nil
}

func (l *slot) clear() error { return unix.Renameat(int(l.dir.Fd()), l.name, unix.AT_FDCWD, l.aside) }
func (l *slot) close() error { return errors.Join(setTimes(l.dir, &l.was), l.dir.Close()) }

// cover hides the host's file of that name, which the overlay may know as another copy. Failing that, it is in the way.
func (l *slot) cover() { _ = unix.Mknodat(int(l.dir.Fd()), l.name, unix.S_IFCHR, 0) }

func (l *slot) refill() error {
	_ = unix.Unlinkat(int(l.dir.Fd()), l.name, 0) // A directory cannot replace what is there, if anything is.
	return unix.Renameat(unix.AT_FDCWD, l.aside, int(l.dir.Fd()), l.name)
}

func (s *Sandbox) recopy(r *recopy) (err error) {
	names := r.names
	if !slices.Contains(names, r.source) {
		names = append(slices.Clone(names), r.source)
	}
	var slots []*slot
	for i, name := range names {
		l, e := s.openSlot(name, fmt.Sprint(s.Root(), aside, i))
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
	var file *os.File
	if cleared == len(slots) {
		if r.names[0] != r.source {
			slots[0].cover()
		}
		if len(r.names) == 1 {
			file, _ = s.copyUp(r) // Any failure leads to the layer of origins.
		} else if file, err = s.copyUpInPlace(r, slots[:len(r.names)]); err != nil {
			return err
		}
	}
	if file == nil {
		for _, l := range slots[:cleared] {
			if err := l.refill(); err != nil {
				return err
			}
		}
		return errNoRecopy
	}
	s.pins.files = append(s.pins.files, file)
	// Only files with one name can swap their content.
	for _, l := range slots[1:len(r.names)] {
		if err := os.Remove(l.aside); err != nil {
			return err
		}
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
	err = errors.Join(takeOver(to, from, &r.own), setTimes(file, &r.own), os.Remove(slots[0].aside))
	for _, l := range slots[len(r.names):] {
		err = errors.Join(err, l.refill())
	}
	if err != nil {
		return err
	}
	var outcome error
	for i, name := range r.names[1:] {
		l := slots[i+1]
		if l.cover(); s.link(file, name, r) != nil {
			_ = unix.Unlinkat(int(l.dir.Fd()), l.name, 0) // It may be a whiteout, or the link.
			if err := unix.Linkat(int(slots[0].dir.Fd()), slots[0].name, int(l.dir.Fd()), l.name, 0); err != nil {
				return err
			}
			outcome = errNoRecopy
		}
	}
	return outcome
}

// copyUp has the overlay make an empty copy of the host's file under the first of r's names, and returns that.
// The overlay forgets a name that it moves away, so it does not mind what comes back to the source.
func (s *Sandbox) copyUp(r *recopy) (_ *os.File, err error) {
	file, err := s.Open(r.source, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	if err := r.empty(file); err != nil {
		return nil, err
	}
	if r.names[0] != r.source {
		err = s.rename(r.source, r.names[0])
	}
	if err != nil || !r.is(file) {
		return nil, errNoRecopy
	}
	return file, nil
}

// empty has the overlay make an empty copy of source, if that is r's and has none yet.
func (r *recopy) empty(source *os.File) error {
	if !r.is(source) {
		return errNoRecopy
	}
	if fd, err := unix.Open(linkTo(source), unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0); err != nil || unix.Close(fd) != nil {
		return errNoRecopy
	}
	return nil
}

// rename moves one of the actor's names, through the overlay.
func (s *Sandbox) rename(from, to string) error {
	return s.inDirOf(from, func(oldDir int, old string) error {
		return s.inDirOf(to, func(dir int, base string) error { return unix.Renameat(oldDir, old, dir, base) })
	})
}

// link gives f, which is r, a further name. Most kernels show the copy's own number under such
// a name, as they did when the actor made it. That will not do for one that is held, which it pins.
func (s *Sandbox) link(f *os.File, name string, r *recopy) error {
	err := s.inDirOf(name, func(dir int, base string) error {
		return unix.Linkat(unix.AT_FDCWD, linkTo(f), dir, base, unix.AT_SYMLINK_FOLLOW)
	})
	if err != nil || !slices.Contains(r.held, name) {
		return err
	}
	pin, err := s.Open(name, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	if s.pins.files = append(s.pins.files, pin); !r.is(pin) {
		return errNoRecopy
	}
	return nil
}

// inDirOf calls f with the directory and the last part of one of the actor's names.
func (s *Sandbox) inDirOf(name string, f func(dir int, base string) error) error {
	dir, err := s.Open(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer dir.Close()
	return f(int(dir.Fd()), path.Base(name))
}

// takeOver gives a new file all but the times of the old one, whose status is st.
func takeOver(to, from *os.File, st *unix.Stat_t) error {
	fd, old := int(to.Fd()), int(from.Fd())
	kept, err := takeAttributes(old)
	if err != nil {
		return err
	}
	if _, err := takeAttributes(fd); err != nil {
		return err
	}
	flags, noFlags := unix.IoctlGetUint32(old, unix.FS_IOC_GETFLAGS)
	err = errors.Join(volume.SwapContent(to, from), to.Chown(int(st.Uid), int(st.Gid)), unix.Fchmod(fd, st.Mode&^unix.S_IFMT))
	for _, a := range kept {
		err = errors.Join(err, unix.Fsetxattr(fd, a.name, a.value, 0))
	}
	if noFlags == nil {
		err = errors.Join(err, unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags)))
	}
	return err
}

type attribute struct {
	name  string
	value []byte
}

// takeAttributes removes a file's extended attributes, and returns them but for the overlay's own. Those in the inode
// come first, so they all fit in another file if they are set in this order.
func takeAttributes(fd int) (all []attribute, err error) {
	buf := make([]byte, 64<<10)
	n, err := unix.Flistxattr(fd, buf)
	if err != nil {
		return nil, err
	}
	for name := range strings.FieldsFuncSeq(string(buf[:n]), func(r rune) bool { return r == 0 }) {
		if name == "security.selinux" { // Nobody may remove it. The host gives it to each file first, so it is in the inode.
			continue
		}
		if n, err = unix.Fgetxattr(fd, name, buf); err != nil {
			return nil, err
		}
		if name != originAttribute {
			all = append(all, attribute{name, slices.Clone(buf[:n])})
		}
		if err := unix.Fremovexattr(fd, name); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func linkTo(f *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", f.Fd()) }

func setTimes(f *os.File, st *unix.Stat_t) error {
	return unix.UtimesNano(linkTo(f), []unix.Timespec{st.Atim, st.Mtim})
}

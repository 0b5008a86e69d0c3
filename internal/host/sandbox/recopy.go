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

// aside is where the old copy waits.
const aside = privateDir + "/aside"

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
func (p *plan) chooseRecopies() (chosen []Copy) {
	var size int64
	for _, dir := range systemDirs {
		high, some, total, all := p.Devices.hostBits(dir), chosen, size, true
		for _, c := range p.Devices.Copies {
			name, inside := strings.CutPrefix(string(c.Path), dir+"/")
			if !inside || !c.CanKeep() || p.Devices.HostLayers[dir] != 0 && c.Number>>layerShift != high>>layerShift {
				continue
			}
			var host, own unix.Stat_t
			if unix.Lstat(string(c.Path), &host) != nil || unix.Lstat(p.Root+privateDir+"/"+layerName(dir)+"/"+name, &own) != nil {
				all = false
			}
			const slack = 1 << 20 // More blocks than that beyond its size are the actor's reserve, which a copy would lose.
			all = all && high|host.Ino == c.Number && host.Nlink == 1 && own.Nlink == 1 && own.Blocks*512 <= own.Size+slack
			some, total = append(some, c), total+own.Blocks*512
		}
		if all && len(some) <= mostRecopies && total <= mostRecopied {
			chosen, size = some, total
		}
	}
	p.Devices.Copies = slices.DeleteFunc(slices.Clone(p.Devices.Copies), func(c Copy) bool {
		return slices.ContainsFunc(chosen, func(o Copy) bool { return string(o.Path) == string(c.Path) })
	})
	return chosen
}

// recopyAll needs a sandbox in which nothing has looked for the copies yet.
func (s *Sandbox) recopyAll(copies []Copy) (err error) {
	if len(copies) == 0 {
		return nil
	}
	room, err := volume.BeginRevival(s.Root())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, room.End()) }()
	for _, c := range copies {
		i := slices.IndexFunc(s.state.Mounts, func(m mount) bool { return m.Upper != "" && strings.HasPrefix(string(c.Path), m.Path+"/") })
		if i < 0 {
			return errNoRecopy
		}
		if err := s.recopy(s.state.Mounts[i], c); err != nil {
			return fmt.Errorf("keep the number of %s: %w", c.Path, err)
		}
	}
	return nil
}

func (s *Sandbox) recopy(m mount, c Copy) (err error) {
	top, err := os.Open(m.Upper)
	if err != nil {
		return err
	}
	defer top.Close()
	const plainly = unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS
	parent, name := path.Split(strings.TrimPrefix(string(c.Path), m.Path))
	dir, err := openAt(top, "."+parent, unix.O_PATH|unix.O_DIRECTORY, plainly)
	if err != nil {
		return err
	}
	defer dir.Close()
	var dirWas, was, now unix.Stat_t
	if err := errors.Join(unix.Fstat(int(dir.Fd()), &dirWas), unix.Fstatat(int(dir.Fd()), name, &was, unix.AT_SYMLINK_NOFOLLOW)); err != nil {
		return err
	}
	if was.Mode&unix.S_IFMT != unix.S_IFREG || unix.Renameat(int(dir.Fd()), name, unix.AT_FDCWD, s.Root()+aside) != nil {
		return errNoRecopy
	}
	defer func() { err = errors.Join(err, setTimes(dir, &dirWas)) }()
	pin, err := s.copyUp(c)
	if err != nil {
		if err := unix.Renameat(unix.AT_FDCWD, s.Root()+aside, int(dir.Fd()), name); err != nil {
			return err
		}
		return errNoRecopy
	}
	s.pins.files = append(s.pins.files, pin)
	to, err := openAt(dir, name, unix.O_WRONLY, plainly)
	if err != nil {
		return err
	}
	defer to.Close()
	if err := unix.Fstat(int(to.Fd()), &now); err != nil {
		return err
	}
	s.successors[was.Ino] = now.Ino
	from, err := os.OpenFile(s.Root()+aside, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer from.Close()
	// The times go through the overlay, which then notices the rest.
	return errors.Join(takeOver(to, from, &was), os.Remove(from.Name()), setTimes(pin, &was))
}

// copyUp has the overlay make an empty copy of the host's file that has c's path and number, and returns a handle on it.
func (s *Sandbox) copyUp(c Copy) (*os.File, error) {
	pin, err := s.Open(string(c.Path), unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	isIt := func() bool {
		var st unix.Stat_t
		return unix.Fstat(int(pin.Fd()), &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFREG && st.Ino == c.Number
	}
	if isIt() {
		if fd, err := unix.Open(linkTo(pin), unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0); err == nil && unix.Close(fd) == nil && isIt() {
			return pin, nil
		}
	}
	pin.Close()
	return nil, errNoRecopy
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
	for name := range inherited {
		if _, stays := kept[name]; !stays {
			err = errors.Join(err, unix.Fremovexattr(fd, name))
		}
	}
	err = errors.Join(err, volume.MoveContent(to, from), to.Truncate(st.Size), to.Chown(int(st.Uid), int(st.Gid)), unix.Fchmod(fd, st.Mode&^unix.S_IFMT))
	// The overlay's empty mark is of no use, and takes room that the others had.
	_ = unix.Fremovexattr(fd, originAttribute)
	for name, value := range kept {
		err = errors.Join(err, unix.Fsetxattr(fd, name, value, 0))
	}
	if flags, e := unix.IoctlGetUint32(old, unix.FS_IOC_GETFLAGS); e == nil {
		err = errors.Join(err, unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags)))
	}
	return err
}

// attributesOf returns a file's extended attributes, but for the overlay's own.
func attributesOf(fd int) (map[string][]byte, error) {
	all, buf := map[string][]byte{}, make([]byte, 64<<10)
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
		all[name] = slices.Clone(buf[:n])
	}
	return all, nil
}

func linkTo(f *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", f.Fd()) }

func setTimes(f *os.File, st *unix.Stat_t) error {
	return unix.UtimesNano(linkTo(f), []unix.Timespec{st.Atim, st.Mtim})
}

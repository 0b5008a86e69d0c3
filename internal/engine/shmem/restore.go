package shmem

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/xattr"
)

// Objects are the restored objects of a State, kept alive until the actor's processes hold them.
type Objects struct {
	tracker *Tracker
	state   *State
	handles []int // O_PATH
	created map[ID]int
	// punching is held while a hole in a file of a tmpfs may be filled, which another write would take for data.
	punching sync.Mutex
	byPath   map[string]ID
	// filled has each object's pages that are no holes.
	filled []page.Ranges
}

// Restore makes and fills the objects of state, by way of a sandbox's init, so
// that they and their pages are the actor's. The next cut stages only what changes.
// The caller must close the result.
func (t *Tracker) Restore(ctx context.Context, state *State, init *tracee.Process, src page.Source) (*Objects, error) {
	o := &Objects{tracker: t, state: state, created: map[ID]int{}, byPath: map[string]ID{}}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i := range state.Objects {
		object := &state.Objects[i]
		filled := src.Space(object.Space).Present()
		if object.Memfd != nil {
			filled = filled.Union(object.Memfd.Reserved)
		} else if object.Path != "" {
			o.byPath[object.Path] = ID(i + 1)
		}
		o.filled = append(o.filled, filled)
		fd, m, err := o.create(init, object)
		g.Go(func() error {
			err := err
			if err == nil {
				err = fill(ctx, init, fd, object, m, src.Space(object.Space))
			}
			if err != nil {
				return fmt.Errorf("shared memory %s: %w", object.Space, err)
			}
			return nil
		})
		if err != nil {
			break
		}
	}
	if err := g.Wait(); err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

// create makes an empty object, and returns a descriptor in init through which to fill it.
func (o *Objects) create(init *tracee.Process, object *Object) (fd int, m *mirror, err error) {
	var own int
	switch {
	case object.Memfd != nil:
		own, err = o.createMemfd(init, object)
	case object.Path != "":
		own, err = openFile(init, object)
		defer unix.Close(own)
	default:
		own, err = o.createMapped(init, object)
		defer unix.Close(own)
	}
	if err != nil {
		return 0, nil, err
	}
	handle, err := unix.Open(selfLink(own), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, nil, fmt.Errorf("open a handle: %w", err)
	}
	o.handles = append(o.handles, handle)
	var st unix.Stat_t
	truncate := func() error { return unix.Ftruncate(own, int64(object.Size)) }
	if err := errors.Join(unix.Fstat(handle, &st), xattr.KeepCapabilities(handle, truncate)); err != nil {
		return 0, nil, err
	}
	m = newMirror(object.Space)
	k := key{inode: st.Ino, segment: object.Segment != nil}
	if object.Path != "" {
		k = key{address: inodeAddress(handle)}
	} else if k.segment && object.Segment.Namespace != 0 {
		k.address = inodeAddress(handle)
	}
	o.tracker.mirrors[k] = m
	given, err := init.GiveFDs([]int{own})
	if err != nil {
		return 0, nil, err
	}
	return given[0], m, nil
}

// createMemfd returns a descriptor that stays open until Close.
func (o *Objects) createMemfd(init *tracee.Process, object *Object) (int, error) {
	fd, err := init.Call(unix.SYS_MEMFD_CREATE, string(object.Memfd.Name), unix.MFD_ALLOW_SEALING)
	if err != nil {
		return -1, err
	}
	own, err := init.TakeFD(int(fd))
	if err == nil {
		o.created[ID(len(o.handles)+1)] = own
	}
	return own, errors.Join(err, init.Run(inject.NewCall(unix.SYS_CLOSE, fd)))
}

// createMapped makes an object that only a mapping leads to, and returns a descriptor that the caller must close, or -1.
func (o *Objects) createMapped(init *tracee.Process, object *Object) (_ int, err error) {
	addr, size := uint64(0), object.Size
	if object.Segment != nil {
		err = o.tracker.Namespaces.Visit(object.Segment.Namespace, func() (err error) {
			addr, err = o.tracker.createSegment(init, object)
			return err
		})
	} else {
		size = page.Size
		addr, err = init.Call(unix.SYS_MMAP, 0, size, readWrite, unix.MAP_SHARED|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE, -1, 0)
	}
	if err != nil {
		return -1, err
	}
	own, err := unix.Open(mapLink(init.Pid, addr, size), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open its mapping: %w", err)
	}
	return own, init.Run(inject.NewCall(unix.SYS_MUNMAP, addr, size))
}

const (
	readWrite = unix.PROT_READ | unix.PROT_WRITE
	// fillWindow is the most that is mapped of an object, which may be larger than an address space.
	fillWindow = 64 << 30
)

// fill loads an object through a descriptor in init, and closes that.
func fill(ctx context.Context, init *tracee.Process, fd int, object *Object, m *mirror, content page.Space) error {
	left := content.Present()
	if stray := left.Subtract(page.Ranges{{End: page.Ceil(object.Size)}}); len(stray) > 0 {
		return fmt.Errorf("saved page at %#x lies beyond its end", stray[0].Start)
	}
	for len(left) > 0 {
		window := page.Range{Start: left[0].Start, End: min(left[0].Start+fillWindow, left[len(left)-1].End)}
		addr, err := init.Call(unix.SYS_MMAP, 0, window.Len(), readWrite, unix.MAP_SHARED, fd, window.Start)
		if err != nil {
			return err
		}
		err = content.Load(ctx, page.Ranges{window}, func(p []byte, off uint64) error {
			m.loaded(p, off)
			n, err := unix.ProcessVMWritev(int(init.Pid), []unix.Iovec{{Base: &p[0], Len: uint64(len(p))}},
				[]unix.RemoteIovec{{Base: uintptr(addr + off - window.Start), Len: len(p)}}, 0)
			if err == nil && n < len(p) {
				err = unix.ENOMEM
			}
			return err
		})
		if err := errors.Join(err, init.Run(inject.NewCall(unix.SYS_MUNMAP, addr, window.Len()))); err != nil {
			return err
		}
		left = left.Subtract(page.Ranges{window})
	}
	if object.Memfd != nil && len(object.Memfd.Reserved) > 0 {
		if err := reserve(init, fd, object.Memfd.Reserved); err != nil {
			return err
		}
	}
	return init.Run(inject.NewCall(unix.SYS_CLOSE, fd))
}

// PathFD returns an O_PATH descriptor for an object. It stays open until Close.
func (o *Objects) PathFD(id ID) (int, error) {
	if id < 1 || int(id) > len(o.handles) {
		return -1, fmt.Errorf("no shared memory has the id %d", id)
	}
	return o.handles[id-1], nil
}

// CreatedFD returns the open file that memfd_create gave for an object, or -1 if
// it is no memfd. Unlike any that is opened later, it may be written through and
// still lets the memfd be executed. It stays open until Close.
func (o *Objects) CreatedFD(id ID) int {
	if fd, ok := o.created[id]; ok {
		return fd
	}
	return -1
}

// At returns the file of a tmpfs that has a path, or zero.
func (o *Objects) At(path string) ID { return o.byPath[path] }

// KeepHoles empties the saved holes within r again. A write to a private mapping fills them, so the actor would need each such page twice.
func (o *Objects) KeepHoles(id ID, r page.Range) error {
	handle, err := o.PathFD(id)
	if err != nil {
		return err
	}
	holes := page.Ranges{r}.Subtract(o.filled[id-1])
	if len(holes) == 0 {
		return nil
	}
	if fd, ok := o.created[id]; ok {
		return punchThrough(fd, holes)
	}
	o.punching.Lock()
	defer o.punching.Unlock()
	var st unix.Stat_t
	if err := unix.Fstat(handle, &st); err != nil {
		return err
	}
	return errors.Join(punch(handle, holes), unix.UtimesNano(selfLink(handle), []unix.Timespec{st.Atim, st.Mtim}))
}

func punch(handle int, holes page.Ranges) error {
	fd, err := unix.Open(selfLink(handle), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ETXTBSY) {
		return nil // Nor could the actor have made holes in a program that it runs.
	} else if err != nil {
		return fmt.Errorf("open shared memory: %w", err)
	}
	defer unix.Close(fd)
	return punchThrough(fd, holes)
}

func punchThrough(fd int, holes page.Ranges) error {
	for _, hole := range holes {
		if err := unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(hole.Start), int64(hole.Len())); err != nil {
			return fmt.Errorf("punch a hole: %w", err)
		}
	}
	return nil
}

// Finish sets owners, modes and seals, and removes the segments that were
// marked for removal. Call it once every mapping and descriptor is restored.
func (o *Objects) Finish() error {
	for i := range o.state.Objects {
		object := &o.state.Objects[i]
		var err error
		if object.Segment != nil {
			err = o.tracker.Namespaces.Visit(object.Segment.Namespace, func() error { return o.tracker.finishSegment(object) })
		} else if object.Path == "" || object.Mode&(unix.S_ISUID|unix.S_ISGID) != 0 { // Writing has cleared those.
			err = o.finishFile(object, ID(i+1))
		}
		if err != nil {
			return fmt.Errorf("shared memory %s: %w", object.Space, err)
		}
	}
	return nil
}

func (o *Objects) finishFile(object *Object, id ID) error {
	users, link := o.tracker.sandbox.IDMap(), selfLink(o.handles[id-1])
	chown := func() error { return unix.Chown(link, int(users.Outer(object.UID)), int(users.Outer(object.GID))) }
	if err := errors.Join(xattr.KeepCapabilities(o.handles[id-1], chown), unix.Chmod(link, object.Mode)); err != nil {
		return fmt.Errorf("set owner and mode: %w", err)
	}
	if object.Memfd != nil {
		if _, err := unix.FcntlInt(uintptr(o.created[id]), unix.F_ADD_SEALS, object.Memfd.Seals); err != nil {
			return fmt.Errorf("seal: %w", err)
		}
	}
	return nil
}

// Close lets go of the objects.
func (o *Objects) Close() {
	for _, fd := range o.handles {
		unix.Close(fd)
	}
	for _, fd := range o.created {
		unix.Close(fd)
	}
	o.handles, o.created = nil, nil
}

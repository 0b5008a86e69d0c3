package shmem

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Objects are the restored objects of a State, kept alive until the actor's processes hold them.
type Objects struct {
	tracker *Tracker
	state   *State
	handles []int // O_PATH
	created map[ID]int
}

// Restore makes and fills the objects of state, by way of a sandbox's init, so
// that they and their pages are the actor's. The next cut stages only what changes.
// The caller must close the result.
func (t *Tracker) Restore(ctx context.Context, state *State, init *tracee.Process, src page.Source) (*Objects, error) {
	o := &Objects{tracker: t, state: state, created: map[ID]int{}}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i := range state.Objects {
		object := &state.Objects[i]
		addr, m, err := o.create(init, object)
		g.Go(func() error {
			err := err
			if err == nil && object.Size > 0 {
				err = fill(ctx, init, addr, object, m, src.Space(object.Space))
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

// create makes an empty object and, unless it has no size, maps it into init.
func (o *Objects) create(init *tracee.Process, object *Object) (addr uint64, m *mirror, err error) {
	const readWrite = unix.PROT_READ | unix.PROT_WRITE
	var link string
	switch {
	case object.Segment != nil:
		addr, err = o.tracker.createSegment(init, object)
		link = mapLink(init.Pid, addr, object.Size)
	case object.Memfd == nil:
		addr, err = init.Call(unix.SYS_MMAP, 0, object.Size, readWrite, unix.MAP_SHARED|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE, -1, 0)
		link = mapLink(init.Pid, addr, object.Size)
	default:
		var fd uint64
		if fd, err = init.Call(unix.SYS_MEMFD_CREATE, string(object.Memfd.Name), unix.MFD_ALLOW_SEALING); err != nil {
			return 0, nil, err
		}
		defer func() { err = errors.Join(err, init.Run(tracee.NewCall(unix.SYS_CLOSE, fd))) }()
		var own int
		if own, err = init.TakeFD(int(fd)); err != nil {
			return 0, nil, err
		}
		o.created[ID(len(o.handles)+1)] = own
		if _, err = init.Call(unix.SYS_FTRUNCATE, fd, object.Size); err == nil && object.Size > 0 {
			addr, err = init.Call(unix.SYS_MMAP, 0, object.Size, readWrite, unix.MAP_SHARED, fd, 0)
		}
		link = init.Path(fmt.Sprintf("fd/%d", fd))
	}
	if err != nil {
		return 0, nil, err
	}
	handle, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, nil, fmt.Errorf("open %s: %w", link, err)
	}
	o.handles = append(o.handles, handle)
	var st unix.Stat_t
	if err := unix.Fstat(handle, &st); err != nil {
		return 0, nil, err
	}
	m = newMirror(object.Space)
	o.tracker.mirrors[key{st.Ino, object.Segment != nil}] = m
	return addr, m, nil
}

// fill loads an object through its mapping in init, and removes that mapping.
func fill(ctx context.Context, init *tracee.Process, addr uint64, object *Object, m *mirror, content page.Space) error {
	whole := page.Ranges{{End: page.Ceil(object.Size)}}
	if stray := content.Present().Subtract(whole); len(stray) > 0 {
		return fmt.Errorf("saved page at %#x lies beyond its end", stray[0].Start)
	}
	err := content.Load(ctx, whole, func(p []byte, off uint64) error {
		m.loaded(p, off)
		n, err := unix.ProcessVMWritev(init.Pid, []unix.Iovec{{Base: &p[0], Len: uint64(len(p))}},
			[]unix.RemoteIovec{{Base: uintptr(addr + off), Len: len(p)}}, 0)
		if err == nil && n < len(p) {
			err = unix.ENOMEM
		}
		return err
	})
	if err == nil {
		_, err = init.Call(unix.SYS_MUNMAP, addr, object.Size)
	}
	return err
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

// Finish sets owners, modes and seals, and removes the segments that were
// marked for removal. Call it once every mapping and descriptor is restored.
func (o *Objects) Finish() error {
	for i := range o.state.Objects {
		object := &o.state.Objects[i]
		var err error
		if object.Segment != nil {
			err = o.tracker.finishSegment(object)
		} else {
			err = o.finishFile(object, ID(i+1))
		}
		if err != nil {
			return fmt.Errorf("shared memory %s: %w", object.Space, err)
		}
	}
	return nil
}

func (o *Objects) finishFile(object *Object, id ID) error {
	host, link := o.tracker.sandbox.HostID(), selfLink(o.handles[id-1])
	if err := errors.Join(unix.Chown(link, host+int(object.UID), host+int(object.GID)), unix.Chmod(link, object.Mode)); err != nil {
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

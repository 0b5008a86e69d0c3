package engine

import (
	"cmp"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/shape"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A restore makes each process's state with all of init's rights, but for namespaces, Landlock domains and debuggers: those have to
// be in place early, and may forbid any later call. So what decides whether a cut can be restored is which kinds of thing
// are held under which confinement. That is its shape. See journal/bugs/trial-restore.md.

// Shape returns the cut's, which is empty if it has no sandbox and no debugger. It must be called before the next cut.
func (c *Cut) Shape() shape.Shape { return c.state.shape() }

// ShapeOf is like [Cut.Shape] for the state of a cut.
func ShapeOf(state []byte) (shape.Shape, error) {
	s, err := decodeState(state)
	if err != nil {
		return nil, err
	}
	return s.shape(), nil
}

// A shaper finds the shape of a state. It puts each thing in the context of whoever holds it, and of what it refers to.
type shaper struct {
	*state
	shape.Shape
	// confinements has the context of each thread, and files that of each [fileref.ID].
	confinements map[pidns.ActorPID]shape.Context
	files        []shape.Context
}

func (s *state) shape() shape.Shape {
	if !s.nests() && !s.Tasks.Debugged() {
		return shape.Shape{}
	}
	h := shaper{s, shape.Shape{}, map[pidns.ActorPID]shape.Context{}, []shape.Context{0}}
	for _, p := range s.Tasks.Processes {
		for _, t := range p.Threads {
			h.confinements[t.Tid] = h.confinement(p, t)
		}
	}
	for _, f := range s.Files.Files {
		h.files = append(h.files, h.file(f))
	}
	h.addTasks()
	h.addMappings()
	h.addDescriptors()
	h.addLimited(h.Descriptors.Sockets)
	h.addMounts()
	h.addRules()
	h.Add(0, state{Tasks: &task.State{Nested: s.Tasks.Nested, Landlock: s.Tasks.Landlock}, Shared: s.Shared, Files: s.Files, IPC: s.IPC, Mounts: s.Mounts, NestedIPC: s.NestedIPC})
	return h.Shape
}

// confinement sums up what a thread may do.
func (h shaper) confinement(p *task.Process, t *task.Thread) shape.Context {
	ids := t.Credentials
	c := shape.With(0, [...]bool{ids.UIDs[1] == 0, ids.UIDs[0] == ids.UIDs[1], ids.Permitted == 0, p.Dumpable, len(t.Filters) > 0, t.Debug != nil})
	if p.Namespaces != nil {
		for _, id := range p.Namespaces.In {
			c = shape.With(c, h.namespace(id))
		}
	}
	for d := h.Tasks.Landlock.Of(t.Tid); d != 0; d = h.Tasks.Landlock.Layers[d-1].Parent {
		c = shape.With(c, h.Tasks.Landlock.Layers[d-1].Handled)
	}
	return c
}

// namespace sums up one, with the user namespaces above it.
func (h shaper) namespace(id nest.ID) (c shape.Context) {
	for ; id != 0; id = h.Tasks.Nested.Get(id).Owner {
		n := h.Tasks.Nested.Get(id)
		c = shape.With(c, [...]bool{n.LoopbackUp, n.Users != nil && len(n.Users.UIDs) > 0})
	}
	return c
}

func (h shaper) file(f fileref.File) shape.Context {
	c := shape.With(h.place(string(f.Path)), [...]bool{f.Host != nil, f.Ghost != 0, f.Shared != 0, f.Dead})
	if f.Mount != 0 {
		m := h.Mounts.Mounts[f.Mount-1]
		c = shape.With(shape.With(c, m.Flags), [...]bool{m.Namespace == 0, m.Hidden})
	}
	return c
}

// place tells the kind of file system that a source path is in, and in the kernel's own also the kind of file.
func (h shaper) place(path string) shape.Context {
	var c shape.Context
	rest, inProc := strings.CutPrefix(path, "/proc/")
	if fs := h.Mounts.FileSystemOf(path); fs != nil {
		_, rest = mounts.Split(path)
		c, inProc = shape.With(shape.With(c, fs.Type), fs.ReadOnly), fs.Type == "proc"
		if inProc {
			c = shape.With(c, fs.Options)
		}
	}
	if inProc {
		for name := range strings.SplitSeq(rest, "/") {
			if name = strings.Trim(name, "0123456789"); name != "" && name != "task" {
				return shape.With(c, name)
			}
		}
	}
	for _, top := range []string{sandbox.TmpfsDirs, "/proc", "/sys", "/run/stet", "/dev/mqueue", "/dev/pts", "/dev/shm", "/dev"} {
		if strings.HasPrefix(path, top) {
			return shape.With(c, top)
		}
	}
	return c
}

func (h shaper) addTasks() {
	h.AddCount(shape.With(0, "processes"), len(h.Tasks.Processes))
	for _, p := range h.Tasks.Processes {
		c := h.confinements[p.Pid]
		h.Add(shape.With(c, "process"), p)
		h.Add(shape.With(shape.With(c, h.confinements[p.Parent]), [...]bool{p.Parent == 1, p.Session == p.Pid}), true)
		for _, t := range p.Threads {
			c := h.confinements[t.Tid]
			h.Add(shape.With(c, h.confinements[p.Pid]), true)
			if d := t.Directories; d != nil {
				h.Add(shape.With(shape.With(c, "work"), h.files[d.Work]), true)
				h.Add(shape.With(shape.With(c, "root"), h.files[d.Root]), true)
			}
			if d, domains := t.Debug, h.Tasks.Landlock; d != nil {
				h.Add(shape.With(shape.With(c, h.confinements[d.Debugger]), domains.Of(d.Debugger) == domains.Of(t.Tid)), d)
			}
		}
	}
}

func (h shaper) addMappings() {
	for _, space := range h.Memory.Spaces {
		c := shape.With(h.confinements[space.Pids[0]], "mapping")
		h.Add(shape.With(c, h.files[space.Exe]), true)
		for _, m := range space.Mappings {
			h.AddCount(shape.With(c, [...]uint64{uint64(m.Kind), uint64(m.Prot), uint64(m.Flags), uint64(h.files[m.File])}), 1)
		}
	}
}

func (h shaper) addDescriptors() {
	all, byID := h.Descriptors, map[uint64]any{}
	listSockets(all.Sockets, byID)
	h.Add(shape.With(0, "descriptors"), fds.State{Pipes: all.Pipes, Terminals: all.Terminals, Sockets: all.Sockets, Queues: all.Queues})
	h.AddCount(shape.With(0, "descriptions"), len(all.Descs))
	for _, table := range all.Tables {
		for _, slot := range table.Slots {
			d := &all.Descs[slot.Desc]
			file, object := d.File, byID[d.Socket]
			if d.Pipe != nil {
				file = cmp.Or(file, all.Pipes[d.Pipe.Pipe].FIFO)
			} else if d.Terminal != nil {
				object = &all.Terminals[d.Terminal.Terminal]
			}
			access := d.Flags & (unix.O_ACCMODE | unix.O_PATH | unix.O_NOATIME | unix.O_DIRECT | unix.O_ASYNC)
			c := shape.With(shape.With(h.confinements[cmp.Or(table.Thread, table.Pid)], h.files[file]), [...]int{int(d.Kind), access})
			h.Add(c, d)
			if h.Add(shape.With(c, "locks"), slot.Locks); object != nil {
				h.Add(shape.With(c, "object"), object)
			}
		}
	}
}

// listSockets adds each socket to byID, alone in a state of its own, which tells its family.
func listSockets(s *sockets.State, byID map[uint64]any) {
	if s == nil {
		return
	}
	for i, k := range s.Unix {
		byID[k.ID] = sockets.State{Unix: s.Unix[i : i+1]}
	}
	for i, k := range s.TCP {
		byID[k.ID] = sockets.State{TCP: s.TCP[i : i+1]}
	}
	for i, k := range s.UDP {
		byID[k.ID] = sockets.State{UDP: s.UDP[i : i+1]}
	}
	for i, k := range s.Netlink {
		byID[k.ID] = sockets.State{Netlink: s.Netlink[i : i+1]}
	}
	for _, nested := range s.Nested {
		listSockets(nested, byID)
	}
}

// addLimited counts what a network's settings bound in each socket. A sandbox may have raised one that is not saved.
func (h shaper) addLimited(s *sockets.State) {
	if s == nil {
		return
	}
	for _, k := range s.Unix {
		if k.Type == unix.SOCK_DGRAM {
			h.AddExact(shape.With(0, "datagrams"), len(k.Queue))
		}
		h.AddExact(shape.With(0, "waiting clients"), len(k.Waiting))
	}
	for _, k := range s.UDP { // A filter and the groups draw on one allowance.
		h.AddExact(shape.With(shape.With(0, "groups"), [...]int{k.Family, len(k.Filter)}), len(k.Groups))
	}
	for _, nested := range s.Nested {
		h.addLimited(nested)
	}
}

func (h shaper) addMounts() {
	if h.Mounts == nil {
		return
	}
	for _, m := range h.Mounts.Mounts {
		h.Add(shape.With(shape.With(shape.With(h.namespace(m.Namespace), "mount"), h.place(m.Source)), m.Flags), m)
	}
}

func (h shaper) addRules() {
	if h.Tasks.Landlock == nil {
		return
	}
	for _, layer := range h.Tasks.Landlock.Layers {
		for _, r := range layer.Rules {
			if r.File != nil {
				h.Add(shape.With(shape.With(h.place(r.File.Path), "rule"), r.Allowed), r.File)
			}
		}
	}
}

package mounts

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Table collects the mounts of one cut. Goroutines may share it. A nil Table has none.
type Table struct {
	sb     *sandbox.Sandbox
	survey *nest.Survey
	init   *tracee.Process
	plain  sync.Map // Has the address of each vfsmount that is known to be none of this package's.

	mu sync.Mutex
	reader
	own      *ownMounts // Read when it is first needed.
	seen     map[uint64]*sighting
	systems  map[uint64]*system // By the address of the superblock.
	named    int                // The entries of every tmpfs.
	state    State
	unlinked []uint64
	refusal  error
	// These have descriptors: for the roots of trees, and for those of mounts without what covers them.
	tops, uncovered map[*sighting]int
}

// A sighting is a [Mount] while it is being captured.
type sighting struct {
	*Mount
	mount
	id       ID
	above    *sighting // Its parent.
	children []*sighting
	entered  bool // A program holds a directory of the detached tree whose top it is.
	// top is that of its tree, and base the nearest one up that is not locked to its parent. Their paths lead from there to it.
	top, base         *sighting
	fromTop, fromBase string
	// It shows a part of either origin or system.
	origin *ownMount
	system *system
}

// NewTable returns an empty table for the stopped tree of a survey.
func NewTable(sb *sandbox.Sandbox, survey *nest.Survey, init *tracee.Process) *Table {
	return &Table{
		sb: sb, survey: survey, init: init, reader: newReader(),
		seen: map[uint64]*sighting{}, systems: map[uint64]*system{}, tops: map[*sighting]int{}, uncovered: map[*sighting]int{},
	}
}

// AddNamespaces adds the mounts of each namespace that has a process.
func (t *Table) AddNamespaces() error {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	occupied := t.survey.Occupied(nest.Mount)
	for _, id := range slices.Sorted(maps.Keys(occupied)) {
		proxy, _ := occupied[id][0].Namespaces(&t.Reader)
		t.addNamespace(t.Field("nsproxy", proxy, "mnt_ns"))
	}
	return t.errLocked()
}

func (t *Table) errLocked() error {
	if t.Err != nil { // A process has been killed, most likely.
		return fmt.Errorf("read mounts: %w: %w", t.Err, obstacle.Busy)
	}
	return t.refusal
}

func (t *Table) refuse(format string, args ...any) {
	if t.refusal == nil {
		t.refusal = tracee.Unsupported(format, args...)
	}
}

// await is like refuse, for what bubblewrap passes through as it changes its root.
func (t *Table) await(format string, args ...any) {
	if t.refusal == nil {
		t.refusal = fmt.Errorf("%s: %w", fmt.Sprintf(format, args...), obstacle.Busy)
	}
}

func (t *Table) addNamespace(address uint64) {
	id, err := t.survey.Add(nest.Mount, address)
	if err != nil {
		t.Err = err
	}
	top := t.mountAt(t.Field("mnt_namespace", address, "root"))
	for _, point := range t.ownMounts().toRoot { // No program can reach or remove those.
		top, _ = t.mountOn(top, point)
	}
	if t.seen[top.address] == nil {
		t.addTree(top, id)
	}
}

// maxMounts bounds the time that a pause spends on them.
const maxMounts = 8192

func (t *Table) addTree(top mount, in nest.ID) {
	var all []*sighting
	var add func(m mount, parent *sighting, origin *ownMount, at string)
	add = func(m mount, parent *sighting, origin *ownMount, at string) {
		s := &sighting{Mount: &Mount{Namespace: in, At: at, Flags: m.flags & savedFlags, Implied: origin != nil}, mount: m, above: parent, origin: origin}
		s.Type = uint32(t.typeOf(m.root))
		t.state.Mounts, all = append(t.state.Mounts, s.Mount), append(all, s)
		s.id, s.top, s.base, t.seen[m.address] = ID(len(t.state.Mounts)), s, s, s
		if parent != nil {
			s.Parent, s.top, s.fromTop, parent.children = parent.id, parent.top, parent.fromTop+at, append(parent.children, s)
			if s.Flags&locked != 0 {
				s.base, s.fromBase = parent.base, parent.fromBase+at
			}
		}
		if t.findSource(s); s.id > maxMounts {
			t.refuse("more than %d mounts", maxMounts)
			return
		}
		if !s.Implied && (t.dependsOnViewer(s, "") || parent != nil && t.dependsOnViewer(parent, at)) {
			t.refuse("the mount at %q, which is of or on an entry of /proc for a process or a setting", s.fromTop)
		}
		for _, child := range t.childrenOf(m) {
			if at := t.path(m.root, child.point); t.hidesBareProc(m, at, child) {
				continue
			} else if !t.showsStart(child) {
				child, origin := t.implied(s.origin, child)
				add(child, s, origin, at)
			} else if len(t.childrenOf(child)) > 0 {
				t.refuse("the mount at %q, which is of or on an entry of /proc for a process or a setting", s.fromTop+at)
			}
		}
	}
	add(top, nil, nil, "")
	for _, s := range all {
		s.Hidden = !s.reachable("")
		if s.Hidden && s.base == s || slices.ContainsFunc(s.children, func(c *sighting) bool { return c.base == c && !s.reachable(c.At) }) {
			t.refuse("the mount at %q, or one on it, which a locked one covers", s.fromTop)
		}
	}
}

// lookUp returns the mount that a path from s's root ends on. With onlyLocked, it takes the others to be absent.
func (s *sighting) lookUp(path string, onlyLocked bool) *sighting {
	var first *sighting
	for _, c := range s.children {
		if _, on := below(path, c.At); on && (!onlyLocked || c.base != c) && (first == nil || len(c.At) < len(first.At)) {
			first = c
		}
	}
	if first == nil {
		return s
	}
	return first.lookUp(path[len(first.At):], onlyLocked)
}

// reachable reports whether no locked mount covers a path from s's root.
func (s *sighting) reachable(path string) bool { return s.base.lookUp(s.fromBase+path, true) == s }

var ofViewer = regexp.MustCompile(`^/(\d|sys/)`)

// inProc returns the place in a proc of a path from s's root, if s shows one.
func (t *Table) inProc(s *sighting, path string) (entry string, ok bool) {
	if t.magic(s.super) != unix.PROC_SUPER_MAGIC {
		return "", false
	}
	return t.path(0, s.root) + path, true
}

// dependsOnViewer reports whether a path from s's root would lead the worker to another file than the program, or to none.
func (t *Table) dependsOnViewer(s *sighting, path string) bool {
	entry, _ := t.inProc(s, path)
	return ofViewer.MatchString(entry) && entry != BootID
}

func (t *Table) findSource(s *sighting) {
	own := t.ownMounts()
	switch {
	case s.Implied:
		s.Source = s.origin.path
	case t.entry(s.root).deleted && t.keepOnVolume(s):
	case t.entry(s.root).deleted && (own.supers[s.super] || t.magic(s.super) != unix.TMPFS_MAGIC),
		t.magic(s.super) == unix.NSFS_MAGIC, t.magic(s.super) == unix.PID_FS_MAGIC: // Those are mounted for setns, which is unavailable.
		s.system = t.systemOf(standIns)
	case !own.supers[s.super]:
		s.system = t.systemOf(s.super)
	default:
		if s.origin = t.originOf(s.root); s.origin == nil {
			t.refuse("the mount at %q, whose source the actor cannot reach", s.fromTop)
			return
		}
		s.Source = s.origin.path + t.path(s.origin.root, s.root)
	}
	if s.system != nil {
		s.system.mounts = append(s.system.mounts, s)
		s.Source = t.pathIn(s.system, s.root)
	}
}

// find returns nil unless the vfsmount at that address is one that a program has made.
func (t *Table) find(vfsmount uint64) *sighting {
	m := t.mountAt(t.Container("mount", "mnt", vfsmount))
	const internal = ^uint64(unix.EINVAL - 1)
	switch {
	case t.seen[m.address] != nil, m.namespace == t.survey.Own(nest.Mount), m.namespace == internal:
	case m.namespace != 0:
		if t.survey.Below(&t.Reader, t.Field("mnt_namespace", m.namespace, "user_ns")) {
			t.addNamespace(m.namespace)
		}
	case !t.showsStart(m) && (t.madeWithin(m.super) || t.showsTmpfsDir(m) || m.flags&lockedAtime != 0 && t.originOf(m.root) != nil || t.showsBootID(m)):
		top := m
		for top.parent != top.address && t.Err == nil {
			top = t.mountAt(top.parent)
		}
		t.addTree(top, 0)
	}
	if t.showsStart(m) {
		return t.seen[m.parent]
	}
	return t.seen[m.address]
}

func (t *Table) madeWithin(super uint64) bool {
	user := t.Field("super_block", super, "s_user_ns")
	return user == t.survey.Own(nest.User) || t.survey.Below(&t.Reader, user)
}

// Has reports whether the vfsmount at that address may be one that a program has made.
func (t *Table) Has(vfsmount uint64) bool {
	if t == nil {
		return false
	} else if _, plain := t.plain.Load(vfsmount); plain {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.find(vfsmount) != nil || t.Err != nil {
		return true
	}
	t.plain.Store(vfsmount, nil)
	return false
}

// A Location is that of a file on a mount which a program has made, or else zero.
type Location struct {
	Mount ID
	// Path is the source path. One in a private file system leads there even if the file is Deleted.
	Path    string
	Deleted bool
	// Origin is the kernel's id of the actor's own mount that has Path, unless that is private.
	Origin uint64
	// Entry is its place in a proc, if it is in one.
	Entry string
}

// Locate says where the file behind the caller's descriptor is.
func (t *Table) Locate(fd int) (at Location, _ error) {
	if t == nil {
		return at, nil
	}
	var r kernel.Reader
	file := r.File(fd)
	vfsmount := r.Field("file", file, "f_path.mnt")
	if r.Err != nil || !t.Has(vfsmount) {
		return at, r.Err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s, dentry := t.find(vfsmount), t.Field("file", file, "f_path.dentry")
	if err := t.errLocked(); err != nil {
		return at, err
	}
	if m := t.mountAt(t.Container("mount", "mnt", vfsmount)); t.showsStart(m) {
		dentry = m.point
	}
	path := t.path(s.root, dentry)
	_, lent := t.state.Deleted[s.Source]
	at = Location{Mount: s.id, Path: s.Source + path, Deleted: t.entry(dentry).deleted && !lent}
	if at.Entry, _ = t.inProc(s, path); s.system == nil {
		at.Origin = s.origin.id
	} else {
		at.Path = t.pathIn(s.system, dentry)
		s.system.hold(dentry, fd)
	}
	if s.Namespace == 0 && t.typeOf(dentry) == unix.S_IFDIR {
		s.top.entered = true
		t.holdTop(s, fd)
	}
	at.Deleted = at.Deleted || at.Entry != "" && t.ofReaped(dentry)
	path, within := below(at.Path, s.Source)
	switch {
	case !within || !t.leadsTo(s.root, dentry):
		t.refuse("the file %q, which has been moved out of its mount", at.Path)
	case !s.reachable(path):
		t.refuse("the file %q, which a locked mount covers", s.fromTop+path)
	case s.Flags&noDevices != 0 && t.typeOf(dentry) == unix.S_IFCHR && t.Field("file", file, "f_flags")&unix.O_PATH == 0:
		t.refuse("the open device %q, whose mount has become nodev", s.fromTop+path)
	case s.Namespace == 0 && t.typeOf(dentry) == unix.S_IFDIR && t.hasLostMounts(s.mount):
		t.await("the directory %q is open on a detached mount, which had others on it", at.Path)
	case s.lookUp(path, false) != s && !slices.Contains(s.Covered, path):
		s.Covered = append(s.Covered, path)
	}
	return at, t.errLocked()
}

// RootOf returns the source path of the root of a file system that a program has made, or "" for another.
func (t *Table) RootOf(super uint64) (string, error) {
	if t == nil {
		return "", nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ownMounts().supers[super] || !t.madeWithin(super) {
		return "", t.errLocked()
	}
	return t.systemOf(super).root, t.errLocked()
}

// State returns nil if there is no mount. Call it after [Table.Capture].
func (t *Table) State() *State {
	if t == nil || len(t.state.Mounts)+len(t.state.FileSystems) == 0 {
		return nil
	}
	return &t.state
}

// Close lets go of the actor's files.
func (t *Table) Close() {
	if t == nil {
		return
	}
	for _, s := range t.systems {
		closeAll(s.held)
	}
	closeAll(t.tops)
	closeAll(t.uncovered)
}

func closeAll[K comparable](fds map[K]int) {
	for _, fd := range fds {
		unix.Close(fd)
	}
	clear(fds)
}

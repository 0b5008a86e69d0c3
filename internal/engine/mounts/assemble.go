package mounts

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// No call locks a mount. The kernel locks all at once, with the flags that they have then, when it copies a namespace
// for another user namespace; and a recursive bind keeps the locks of all but its top. So each group, a mount with
// those that are locked to it, is put together on the bench with only its locked flags. One copy of the namespace
// locks all groups. Each is then bound from there to its place, and given its other flags.

// An assembly is one round of that, on a thread of its own.
type assembly struct {
	*Restorer
	children map[ID][]ID
	trees    map[ID]int // Descriptors for the groups that wait to be attached.
}

func (m *Mount) leadsGroup() bool { return m.Parent == 0 || m.Flags&locked == 0 }

func (r *Restorer) advanceLocked() error {
	if !r.changed {
		return nil
	}
	r.changed = false
	a := &assembly{Restorer: r, children: map[ID][]ID{}, trees: map[ID]int{}}
	for i, m := range r.Mounts {
		a.children[m.Parent] = append(a.children[m.Parent], ID(i+1))
	}
	var groups []ID
	for i, m := range r.Mounts {
		if id := ID(i + 1); !m.leadsGroup() {
			r.done[id] = r.done[m.Parent]
		} else if !r.done[id] && (m.Parent == 0 || r.done[m.Parent]) && a.possible(id) {
			groups, r.done[id] = append(groups, id), true
		}
	}
	if len(groups) == 0 {
		return nil
	}
	defer closeAll(a.trees)
	return onMountThread(int(r.home.Fd()), func() error { return a.run(groups) })
}

// members returns the mounts that are locked to one.
func (a *assembly) members(id ID) []ID {
	return slices.DeleteFunc(slices.Clone(a.children[id]), func(child ID) bool { return a.get(child).leadsGroup() })
}

// possible reports whether the file systems of a mount and of those that are locked to it exist.
func (a *assembly) possible(id ID) bool {
	if source := a.get(id).Source; Private(source) {
		if root, _ := Split(source); a.absent[root] {
			return false
		}
	}
	return !slices.ContainsFunc(a.members(id), func(member ID) bool { return !a.possible(member) })
}

func (a *assembly) run(groups []ID) (err error) {
	var toLock []ID
	for _, id := range groups {
		if m := a.get(id); m.Flags&lockedAtime == 0 && len(a.members(id)) == 0 {
			a.trees[id], err = a.clone(m, m.Flags)
		} else {
			toLock, err = append(toLock, id), a.stage(id)
		}
		if err != nil {
			return fmt.Errorf("bind %q: %w", a.get(id).Source, err)
		}
	}
	if len(toLock) > 0 {
		err = unix.Unshare(unix.CLONE_NEWNS)
	}
	for _, id := range toLock {
		if err == nil {
			a.trees[id], err = unix.OpenTree(unix.AT_FDCWD, spot("staged", id), cloneFlags)
		}
	}
	if err != nil {
		return fmt.Errorf("lock mounts: %w", err)
	}
	for _, id := range groups {
		if err := a.attach(id); err != nil {
			return fmt.Errorf("mount %q at %q: %w", a.get(id).Source, a.get(id).At, err)
		}
	}
	return nil
}

const cloneFlags = unix.OPEN_TREE_CLONE | unix.OPEN_TREE_CLOEXEC | unix.AT_RECURSIVE | unix.AT_SYMLINK_NOFOLLOW

// clone returns a detached, recursive bind of m's source with these flags.
func (r *Restorer) clone(m *Mount, flags Flags) (tree int, err error) {
	tree = -1
	err = r.withSource(m.Source, func(fd int) (err error) {
		tree, err = cloneOf(fd, flags)
		return err
	})
	return tree, err
}

func cloneOf(source int, flags Flags) (int, error) {
	tree, err := unix.OpenTree(source, "", cloneFlags|unix.AT_EMPTY_PATH)
	if err != nil {
		return -1, err
	} else if err := flags.set(tree); err != nil {
		unix.Close(tree)
		return -1, err
	}
	return tree, nil
}

func spot(purpose string, id ID) string { return Bench + "/" + purpose + strconv.Itoa(int(id)) }

// putOnBench attaches a tree at a new path there.
func (r *Restorer) putOnBench(tree int, path string) error {
	var st unix.Stat_t
	if err := unix.Fstat(tree, &st); err != nil {
		return err
	}
	nr, mode := uintptr(unix.SYS_MKNOD), unix.S_IFREG
	if st.Mode&unix.S_IFMT == unix.S_IFDIR {
		nr, mode = unix.SYS_MKDIR, 0
	}
	if _, err := r.init.Call(nr, path, mode, 0); err != nil { // The worker's ids have no meaning there.
		return err
	}
	return unix.MoveMount(tree, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH)
}

func moveOnto(tree, point int) error {
	return unix.MoveMount(tree, "", point, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
}

// stage puts a group together on the bench.
func (a *assembly) stage(id ID) error {
	m := a.get(id)
	tree, err := a.clone(m, m.Flags.whenLocked())
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	if err := a.putOnBench(tree, spot("staged", id)); err != nil {
		return err
	}
	return a.stageMembers(id, tree)
}

func (a *assembly) stageMembers(id ID, root int) error {
	if err := a.restrictExtras(id, root, a.get(id).Flags.whenLocked()); err != nil {
		return err
	}
	places := map[ID]int{} // All are found before any is covered.
	defer closeAll(places)
	for _, member := range a.members(id) {
		if err := a.findPlace(places, member, root, a.get(member).At); err != nil {
			return err
		}
	}
	for member, place := range places {
		m := a.get(member)
		if m.Implied {
			if err := m.Flags.whenLocked().set(place); err != nil {
				return err
			}
		} else {
			tree, err := a.clone(m, m.Flags.whenLocked())
			if err != nil {
				return err
			} else if isDir(tree) != isDir(place) { // This host has another file there.
				unix.Close(tree)
				continue
			}
			err = errors.Join(moveOnto(tree, place), unix.Close(place))
			if places[member] = tree; err != nil {
				return err
			}
		}
		if err := a.stageMembers(member, places[member]); err != nil {
			return err
		}
	}
	return nil
}

// findPlace sets places[id] to a descriptor for a path from dir. It leaves that unset if the path is missing, as
// one of the kernel's or the host's files may be here. Then there is nothing to cover.
func (a *assembly) findPlace(places map[ID]int, id ID, dir int, path string) error {
	fd, err := openPlace(dir, path)
	if err == nil {
		places[id] = fd
	} else if !sandbox.Absent(err) {
		return fmt.Errorf("find the mount point %q: %w", path, err)
	}
	return nil
}

// attach puts a group in its place.
func (a *assembly) attach(id ID) (err error) {
	m, tree, namespace := a.get(id), a.trees[id], int(a.home.Fd())
	if m.Namespace != 0 {
		namespace = a.namespaces.File(m.Namespace)
	}
	if err := unix.Setns(namespace, unix.CLONE_NEWNS); err != nil {
		return err
	}
	switch point, found := a.points[id]; {
	case found && isDir(tree) == isDir(point):
		err = moveOnto(tree, point)
	case m.Parent != 0:
		return nil
	case m.Namespace == 0:
		err = a.putOnBench(tree, spot("detached", id))
	default:
		err = becomeRoot(tree)
	}
	if err != nil {
		return err
	}
	return a.settle(id, tree, "")
}

// becomeRoot replaces all mounts of the calling thread's namespace. The lock of the old root passes to the new.
func becomeRoot(tree int) error {
	return script.Steps(
		func() error { return unix.MoveMount(tree, "", unix.AT_FDCWD, "/", unix.MOVE_MOUNT_F_EMPTY_PATH) },
		func() error { return unix.Fchdir(tree) },
		func() error { return unix.PivotRoot(".", ".") },
		func() error { return unix.Unmount(".", unix.MNT_DETACH) },
	)
}

// settle gives a mount, at that path from the top of its group, and its members their flags. It takes hold
// of what the groups that are yet to come will cover.
func (a *assembly) settle(id ID, top int, path string) error {
	m := a.get(id)
	if !m.Hidden {
		if err := a.findPlace(a.roots, id, top, path); err != nil {
			return err
		}
	}
	root, exists := a.roots[id]
	if exists && m.Type != 0 && isDir(root) != (m.Type == unix.S_IFDIR) { // It is this host's file, which left the mount no place.
		unix.Close(root)
		delete(a.roots, id)
		exists = false
	}
	if exists {
		if err := errors.Join(a.restrictExtras(id, root, m.Flags), m.Flags.set(root)); err != nil {
			return err
		}
		for _, file := range m.Covered {
			if fd, err := openBelow(root, file); err == nil { // Otherwise it is deleted, or Open reports it.
				a.covered[coveredFile{id, file}] = fd
			}
		}
	}
	for _, child := range a.children[id] {
		var err error
		if at := a.get(child).At; !a.get(child).leadsGroup() {
			err = a.settle(child, top, path+at)
		} else if exists {
			err = a.findPlace(a.points, child, root, at)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restrictions pairs each flag that takes a right away with its lock and its attribute.
var restrictions = []struct {
	flag, lock Flags
	attribute  uint64
}{
	{readOnly, lockedReadOnly, unix.MOUNT_ATTR_RDONLY},
	{noSetuid, lockedNoSetuid, unix.MOUNT_ATTR_NOSUID},
	{noDevices, lockedNoDevices, unix.MOUNT_ATTR_NODEV},
	{noExec, lockedNoExec, unix.MOUNT_ATTR_NOEXEC},
	{noSymlinks, 0, unix.MOUNT_ATTR_NOSYMFOLLOW},
}

// whenLocked returns the flags that a mount had when it was last locked.
func (f Flags) whenLocked() Flags {
	for _, r := range restrictions {
		if f&r.lock == 0 {
			f &^= r.flag
		}
	}
	return f
}

func (f Flags) restrictions() (attributes uint64) {
	for _, r := range restrictions {
		if f&r.flag != 0 {
			attributes |= r.attribute
		}
	}
	return attributes
}

// restrictExtras adds f's restrictions to what a mount's bind has brought along here and did not on the last host.
func (a *assembly) restrictExtras(id ID, root int, f Flags) error {
	for _, point := range a.ownPoints {
		path, under := below(point, a.get(id).Source)
		if !under || path == "" || slices.ContainsFunc(a.children[id], func(child ID) bool {
			_, known := below(path, a.get(child).At)
			return known && a.get(child).Implied
		}) {
			continue
		}
		extra, err := openBelow(root, path)
		if err == nil {
			err = errors.Join(setAttributes(extra, unix.MountAttr{Attr_set: f.restrictions()}), unix.Close(extra))
		}
		if err != nil {
			return fmt.Errorf("restrict %q: %w", point, err)
		}
	}
	return nil
}

// set gives the mount with that root these flags, or more restrictions if this host has locked them.
func (f Flags) set(root int) error {
	attr := unix.MountAttr{Attr_set: f.restrictions(), Attr_clr: (^f).restrictions() | unix.MOUNT_ATTR__ATIME | unix.MOUNT_ATTR_NODIRATIME}
	if f&noAtime != 0 {
		attr.Attr_set |= unix.MOUNT_ATTR_NOATIME
	} else if f&relativeAtime == 0 {
		attr.Attr_set |= unix.MOUNT_ATTR_STRICTATIME
	}
	if f&noDirAtime != 0 {
		attr.Attr_set |= unix.MOUNT_ATTR_NODIRATIME
	}
	if err := setAttributes(root, attr); !errors.Is(err, unix.EPERM) {
		return err
	}
	return setAttributes(root, unix.MountAttr{Attr_set: f.restrictions()})
}

// setAttributes does nothing where this host has no mount, as for a system directory that it lacks.
func setAttributes(root int, attr unix.MountAttr) error {
	err := unix.MountSetattr(root, "", unix.AT_EMPTY_PATH, &attr)
	var st unix.Statx_t
	if errors.Is(err, unix.EINVAL) && unix.Statx(root, "", unix.AT_EMPTY_PATH, 0, &st) == nil && st.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return nil
	}
	return os.NewSyscallError("mount_setattr", err)
}

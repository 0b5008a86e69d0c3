package mounts

import (
	"errors"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Most of the mounts that programs have asked a tmpfs for are binds of directories in [sandbox.TmpfsDirs].
// Their source paths are those on the volume, and their files are saved as any other of the volume's.

// showsTmpfsDir reports whether a mount's root is in [sandbox.TmpfsDirs].
func (t *Table) showsTmpfsDir(m mount) bool {
	root := t.ownMounts().root
	return m.super == root.super && sandbox.InTmpfsDirs(t.path(root.root, m.root))
}

// showTmpfsDirs makes their source paths lead there while the bench exists.
func (r *Restorer) showTmpfsDirs() error {
	if !slices.ContainsFunc(r.Mounts, func(m *Mount) bool { return sandbox.InTmpfsDirs(m.Source) }) {
		return nil
	}
	tree, err := r.sb.MountTmpfsDirs()
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	return onMountThread(int(r.home.Fd()), func() error { return r.putOnBench(tree, sandbox.TmpfsDirs) })
}

// errMountsChanged is the error of a reading that an actor's mounts have spoilt.
var errMountsChanged = errors.New("the volume's mounts have changed while they were read")

// UnusedTmpfsDirs returns those of some names in [sandbox.TmpfsDirs] that no mount shows any part of, be it
// detached or in a namespace without a process. Nothing can reach them again. The actor may run.
func UnusedTmpfsDirs(sb *sandbox.Sandbox, names []string) ([]string, error) {
	dirs, err := sb.Open(sandbox.TmpfsDirs, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	defer dirs.Close()
	// The kernel adds mounts at one end of its list, and uses no id twice. So if two readings agree, they have missed no
	// mount but those that have since been copied from one that they have.
	first, err := readVolumesMounts(int(dirs.Fd()))
	if err != nil {
		return nil, err
	}
	second, err := readVolumesMounts(int(dirs.Fd()))
	if err != nil {
		return nil, err
	} else if !maps.Equal(first, second) {
		return nil, errMountsChanged
	}
	used := map[string]bool{}
	for _, name := range first {
		used[name] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return used[name] }), nil
}

// readVolumesMounts returns each mount of the file system of the directory fd by its unique id, with the name in that directory
// under which the mount's root lies, or "".
func readVolumesMounts(fd int) (map[uint64]string, error) {
	r, dirs := newReader(), map[uint64]string{}
	top := r.Field("file", r.File(fd), "f_path.dentry")
	super := r.Field("dentry", top, "d_sb")
	head := r.Struct("super_block", super).At("s_mounts")
	link, offset, end := "mnt_next_for_sb", uint64(0), uint64(0)
	if !kernel.Has("mount", link) { // Older kernels have a ring.
		link, offset, end = "mnt_instance.next", -r.Container("mount", "mnt_instance", 0), head
	}
	for at := r.Pointer(head); at != end && r.Err == nil; at = r.Field("mount", at-offset, link) {
		m, id := r.mountAt(at-offset), r.Field("mount", at-offset, "mnt_id_unique")
		if _, again := dirs[id]; again || m.super != super {
			return nil, errMountsChanged
		}
		dirs[id] = r.nameBelow(top, m.root)
	}
	return dirs, r.Err
}

// nameBelow returns the name in the directory top under which an entry lies, or "".
func (r *reader) nameBelow(top, dentry uint64) string {
	const deepest = 1 << 20 // Only memory that has been freed seems to lead further.
	for range deepest {
		e := r.entry(dentry)
		if e.parent == top {
			return e.name
		} else if e.parent == dentry || r.Err != nil {
			return ""
		}
		dentry = e.parent
	}
	r.Err = errMountsChanged
	return ""
}

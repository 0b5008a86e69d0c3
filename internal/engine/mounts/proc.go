package mounts

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// The worker mounts covers on a sandbox's proc: the actor's boot id, and after a restore the files of package procstat.
// A cut saves the first like any mount, and leaves the others out. See journal/bugs/start-times-in-a-sandbox.md.

// BootID is the place of the boot id in a proc.
const BootID = "/sys/kernel/random/boot_id"

// showsStart reports whether m is one of package procstat's, or a copy of one.
func (t *Table) showsStart(m mount) bool { return t.magic(m.super) == unix.FUSE_SUPER_MAGIC }

// alwaysEmpty is a directory of every proc on which a mount hides nothing, by the kernel's judgement.
const alwaysEmpty = "/fs/nfsd"

// hidesBareProc reports whether child, at that path of its parent, is what a worker that died in [Proc.WithoutCovers] has left.
// A cut leaves it out, since a restore would give the closed directory to the actor, and the sandbox a view of all the actor's processes.
func (t *Table) hidesBareProc(parent mount, at string, child mount) bool {
	return at == alwaysEmpty && t.magic(parent.super) == unix.PROC_SUPER_MAGIC && !t.madeWithin(child.super) && !t.ownMounts().supers[child.super]
}

// showsBootID reports whether m is a bind of the actor's file with its boot id.
func (t *Table) showsBootID(m mount) bool {
	if t.entry(m.root).name != "boot_id" {
		return false
	}
	own := t.ownMounts().byRoot[m.root]
	return own != nil && own.path == "/proc"+BootID
}

// A Proc is a mount of a proc in a sandbox. Its numbers are the worker's descriptors.
type Proc struct {
	Namespace, Root int
	// Entry is the place of its root in the proc, and Pids is the pid namespace that the proc shows.
	Entry string
	Pids  nest.ID
}

// Procs returns those that no other mount lies on. It follows [Restorer.Complete], and the result is valid until Close.
func (r *Restorer) Procs() (procs []Proc) {
	overlaid := map[ID]bool{}
	for _, m := range r.Mounts {
		overlaid[m.Parent] = overlaid[m.Parent] || m.At == ""
	}
	for i, m := range r.Mounts {
		root, exists := r.roots[ID(i+1)]
		if !exists || m.Namespace == 0 || overlaid[ID(i+1)] {
			continue
		}
		p := Proc{Namespace: r.namespaces.File(m.Namespace), Root: root}
		if fs := r.FileSystemOf(m.Source); fs != nil && fs.Type == "proc" {
			_, p.Entry = Split(m.Source)
			p.Pids = fs.Pids
		} else if m.Source != "/proc" {
			continue
		}
		procs = append(procs, p)
	}
	return procs
}

// Cover mounts a file of the actor's own namespace on each of some entries, given by their places in the proc.
// It passes over an entry that the mount lacks, or that is covered already.
func (p Proc) Cover(sb *sandbox.Sandbox, sources map[string]string) error {
	home, err := sb.Namespace("mnt")
	if err != nil {
		return err
	}
	defer home.Close()
	return onMountThread(int(home.Fd()), func() error {
		for entry, source := range sources {
			if err := p.cover(int(home.Fd()), entry, source); err != nil {
				return fmt.Errorf("cover %s in a sandbox's proc: %w", entry, err)
			}
		}
		return nil
	})
}

// cover begins and ends in the namespace home.
func (p Proc) cover(home int, entry, source string) error {
	path, within := below(entry, p.Entry)
	if !within {
		return nil
	}
	point, err := openInProc(p.Root, path)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EXDEV) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(point)
	tree, err := unix.OpenTree(unix.AT_FDCWD, source, cloneFlags)
	if err != nil {
		return err
	}
	defer unix.Close(tree)
	if err := unix.Setns(p.Namespace, unix.CLONE_NEWNS); err != nil {
		return err
	}
	return errors.Join(moveOnto(tree, point), unix.Setns(home, unix.CLONE_NEWNS))
}

func openInProc(root int, path string) (int, error) {
	return unix.Openat2(root, "."+path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV})
}

// CoverBootID has the proc show the actor's boot id, if the actor has one of its own.
func (p Proc) CoverBootID(sb *sandbox.Sandbox) error {
	if !sb.CoversBootID() {
		return nil
	}
	return p.Cover(sb, map[string]string{BootID: "/proc" + BootID})
}

// Uncover removes the covers at some paths from its root, which would keep it busy. It leaves those that are locked.
func (p Proc) Uncover(paths []string) error {
	return p.fromRoot(p.Root, func() {
		for _, path := range paths {
			_ = unix.Unmount("."+path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // Its process may have ended.
		}
	})
}

// fromRoot runs f in p's namespace, with a mount's root as its directory. No thread holds that mount afterwards.
func (p Proc) fromRoot(root int, f func()) error {
	return onMountThread(p.Namespace, func() error {
		if err := unix.Fchdir(root); err != nil {
			return err
		}
		f()
		return unix.Setns(p.Namespace, unix.CLONE_NEWNS)
	})
}

// WithoutCovers calls f while the kernel takes p to have none. It lets a program mount a proc only if the namespace has one
// without locked mounts on it, and a further user namespace locks the covers. So a bare proc lies out of reach in p meanwhile.
func (p Proc) WithoutCovers(sb *sandbox.Sandbox, f func() error) error {
	const inside = "proc"
	home, err := sb.Namespace("mnt")
	if err != nil {
		return err
	}
	defer home.Close()
	fds := map[string]int{}
	defer closeAll(fds)
	keep := func(name string, open func() (int, error)) func() error {
		return func() error {
			fd, err := open()
			if err == nil {
				fds[name] = fd
			}
			return err
		}
	}
	if err := keep("closed", closedDirectory)(); err != nil {
		return err
	}
	if err := onMountThread(int(home.Fd()), func() error {
		return script.Steps(
			keep("point", func() (int, error) { return openInProc(p.Root, alwaysEmpty) }),
			keep("bare", func() (int, error) {
				return unix.OpenTree(unix.AT_FDCWD, "/proc", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
			}),
			func() error { return unix.Mkdirat(fds["closed"], inside, 0) },
			func() error { return unix.Setns(p.Namespace, unix.CLONE_NEWNS) },
			func() error { return moveOnto(fds["closed"], fds["point"]) },
		)
	}); err != nil {
		return err
	}
	err = onMountThread(p.Namespace, func() error {
		return unix.MoveMount(fds["bare"], "", fds["closed"], inside, unix.MOVE_MOUNT_F_EMPTY_PATH)
	})
	if err == nil {
		err = f()
	}
	_ = p.fromRoot(fds["closed"], func() { _ = unix.Unmount(".", unix.MNT_DETACH) }) // It fails only if the program has unmounted it.
	return err
}

// closedDirectory returns a detached tmpfs that only the host's root may enter.
func closedDirectory() (int, error) {
	fs, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(fs)
	if err := errors.Join(unix.FsconfigSetString(fs, "mode", "0"), devnum.Guard(func() error { return unix.FsconfigCreate(fs) })); err != nil {
		return -1, err
	}
	return unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0)
}

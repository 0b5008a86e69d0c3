package broker

import (
	"context"
	"errors"
	"path"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/devnum"
)

// A sandbox's proc has covers: see [mounts.Proc]. This file gives a new one the boot id, and keeps
// covers from failing a call that would work without them.

// leavingNoCopies runs f, which opens and closes files, and waits until no child that the worker has forked meanwhile has copies of those.
// A copy would keep its mount busy.
func leavingNoCopies(f func()) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if await, err := fds.WatchForks(ctx); err == nil { // Without a descriptor to spare, f could do nothing.
		defer await()
		f()
	}
}

// makeProc has a helper mount one.
func (m *mounting) makeProc(h *tracee.Process, mount func() error) error {
	guarded := func() error { return devnum.Guard(mount) }
	err := guarded()
	if errors.Is(err, unix.EPERM) {
		if bare, found := m.procWithOnlyCovers(h); found && bare.WithoutCovers(m.sb, guarded) == nil {
			err = nil
		}
	}
	if err != nil || m.version() < version.SandboxBootID {
		return err
	}
	newest, err := newestMount(h)
	if err != nil {
		return nil //nolint:nilerr // The helper's root does not show it, so no path of the program's leads there.
	}
	leavingNoCopies(func() {
		if proc, found := openProc(m.root, m.mounts, newest.MountPoint); found {
			defer unix.Close(proc.Root)
			_ = proc.CoverBootID(m.sb) // The namespace may have no room for another mount.
		}
	})
	return nil
}

// procWithOnlyCovers returns a whole, writable proc of a helper's namespace on which the program has mounted nothing.
func (m *mounting) procWithOnlyCovers(h *tracee.Process) (mounts.Proc, bool) {
	all, _ := procfs.GetProcMounts(int(h.Pid)) // Without the list, the kernel's refusal stands.
	for _, info := range all {
		if _, writable := info.Options["rw"]; info.FSType != "proc" || info.Root != "/" || !writable {
			continue
		}
		if covers, others := coversOn(all, info); len(covers) == 0 || others {
			continue
		}
		if proc, found := openProc(m.root, m.mounts, info.MountPoint); found {
			m.keep(proc.Root, nil)
			return proc, true
		}
	}
	return mounts.Proc{}, false
}

// coversOn returns the paths of those from a mount's root, and whether other mounts are on it.
func coversOn(all []*procfs.MountInfo, proc *procfs.MountInfo) (paths []string, others bool) {
	for _, child := range all {
		if child.ParentID != proc.MountID {
			continue
		}
		at := strings.TrimPrefix(child.MountPoint, strings.TrimSuffix(proc.MountPoint, "/"))
		if child.FSType == "fuse" || path.Join(proc.Root, at) == mounts.BootID && path.Base(child.Root) == path.Base(mounts.BootID) {
			paths = append(paths, at)
		} else {
			others = true
		}
	}
	return paths, others
}

// openProc opens a mount point as mountinfo gives it, if a proc is there. The caller closes the root.
func openProc(root, namespace int, point string) (mounts.Proc, bool) {
	return openProcAt(root, namespace, strings.ReplaceAll(point, `\040`, " "), unix.RESOLVE_IN_ROOT|unix.RESOLVE_NO_SYMLINKS)
}

func openProcAt(dir, namespace int, name string, resolve uint64) (mounts.Proc, bool) {
	fd, err := unix.Openat2(dir, name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolve})
	for errors.Is(err, unix.EAGAIN) { // Any rename or mount on the machine can spoil the walk over a "..".
		fd, err = unix.Openat2(dir, name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolve})
	}
	if err != nil {
		return mounts.Proc{}, false
	}
	var fs unix.Statfs_t
	if unix.Fstatfs(fd, &fs) != nil || fs.Type != unix.PROC_SUPER_MAGIC {
		unix.Close(fd)
		return mounts.Proc{}, false
	}
	return mounts.Proc{Namespace: namespace, Root: fd}, true
}

// uncover takes the covers off the proc that a call is about to unmount, if it names one. The kernel then judges the call.
func (c *caller) uncover() error {
	target, dir, resolve := c.text(0), c.open("root", unix.O_PATH), uint64(unix.RESOLVE_IN_ROOT)
	if !path.IsAbs(target) {
		dir, resolve = c.open("cwd", unix.O_PATH), unix.RESOLVE_NO_SYMLINKS
	}
	namespace := c.open("ns/mnt", unix.O_RDONLY)
	all, err := procfs.GetProcMounts(int(c.Caller))
	if err := errors.Join(c.check(), err); err != nil || c.status.CapEffective&(1<<unix.CAP_SYS_ADMIN) == 0 {
		return err
	}
	proc, found := openProcAt(dir, namespace, target, resolve)
	if !found {
		return nil
	}
	defer unix.Close(proc.Root)
	var st unix.Statx_t
	if err := unix.Statx(proc.Root, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &st); err != nil || st.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return err
	}
	for _, info := range all {
		if uint64(info.MountID) != st.Mnt_id {
			continue
		}
		if covers, others := coversOn(all, info); !others {
			return proc.Uncover(covers)
		}
	}
	return nil
}

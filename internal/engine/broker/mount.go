package broker

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/devnum"
)

// options has the file systems that a program may mount, each with the options that a cut saves.
var options = map[string][]string{
	"tmpfs":  {"size", "nr_blocks", "nr_inodes", "mode", "uid", "gid"},
	"proc":   {"hidepid", "gid", "subset"},
	"devpts": {"newinstance", "mode", "ptmxmode", "uid", "gid", "max"},
}

// All actors of a host draw on one supply of terminals.
const maxDevpts, maxTerminals = 32, 16

// ownDescriptor matches a path that begins at one of its user's descriptors.
var ownDescriptor = regexp.MustCompile(`^/proc/(?:self|thread-self)/fd/(\d{1,9})(/.*)?$`)

// mount makes a new file system, in a helper that has taken the caller's namespaces, directories and credentials.
func (b *Broker) mount(c *caller, init *tracee.Process) error {
	if b.shares(c.Caller, "user") || landlock.ForbidsMounts(c.Caller) {
		return unix.EPERM
	}
	m := mounting{Broker: b, caller: c, source: c.text(0), target: c.text(1), kind: c.text(2), data: c.text(4)}
	m.root, m.work = c.open("root", unix.O_PATH), c.open("cwd", unix.O_PATH)
	if parts := ownDescriptor.FindStringSubmatch(m.target); parts != nil {
		fd, _ := strconv.Atoi(parts[1]) // It is digits.
		m.work, m.target = c.take(fd), "."+parts[2]
	}
	pids := c.open("ns/pid", unix.O_RDONLY)
	m.mounts, m.users = c.open("ns/mnt", unix.O_RDONLY), c.open("ns/user", unix.O_RDONLY)
	var err error
	m.user, m.group, err = hostproc.ReadIDs(c.Caller)
	if err := errors.Join(c.check(), err, m.checkOptions()); err != nil {
		return err
	}
	return nest.WithHelper(init, 0, func(outer *tracee.Process) error {
		if m.kind != "proc" {
			return m.run(outer)
		} else if err := nest.Join(outer.Caller(), pids); err != nil {
			return err
		}
		return nest.WithHelper(outer, c.status.Depth, m.run)
	})
}

// A mounting is one such call. Its numbers are the worker's descriptors.
type mounting struct {
	*Broker
	*caller
	source, target, kind, data string
	root, work, mounts, users  int
	user, group                hostproc.IDs
}

func (m *mounting) checkOptions() error {
	if options[m.kind] == nil {
		return unix.ENODEV
	}
	for option := range strings.SplitSeq(m.data, ",") {
		if name, _, _ := strings.Cut(option, "="); option != "" && !slices.Contains(options[m.kind], name) {
			return unix.EINVAL
		}
	}
	if m.kind != "devpts" {
		return nil
	}
	m.data = fmt.Sprintf("%s,max=%d", m.data, maxTerminals)
	if len(m.data) >= os.Getpagesize() { // The kernel would cut the limit off.
		return unix.EINVAL
	}
	return m.checkDevpts()
}

func (b *Broker) checkDevpts() error {
	if len(b.devpts) < maxDevpts {
		return nil
	}
	watcher, _ := hostproc.Watcher() // It has served before.
	watches, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", watcher))
	if err != nil {
		return err
	}
	b.devpts = slices.DeleteFunc(b.devpts, func(wd int) bool { return !bytes.Contains(watches, fmt.Appendf(nil, "wd:%x ", wd)) })
	if len(b.devpts) >= maxDevpts {
		return unix.ENOSPC
	}
	return nil
}

func (m *mounting) run(h *tracee.Process) error {
	given, err := h.GiveFDs([]int{m.mounts, m.root, m.work, m.users})
	if err != nil {
		return err
	}
	var s script.Script
	s.Add("enter the mount namespace", unix.SYS_SETNS, given[0], 0)
	s.Add("change root", unix.SYS_FCHDIR, given[1])
	s.Add("change root", unix.SYS_CHROOT, ".")
	s.Add("change directory", unix.SYS_FCHDIR, given[2])
	s.Add("group", unix.SYS_SETFSGID, m.sb.IDMap().Inner(m.group.Files))
	s.Add("user", unix.SYS_SETFSUID, m.sb.IDMap().Inner(m.user.Files))
	s.Add("stay undumpable", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	s.Add("enter the user namespace", unix.SYS_SETNS, given[3], 0)
	s.Add("stay undumpable", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	nest.SetCapabilities(&s, m.status.CapEffective, m.status.CapEffective, 0)
	if _, err := s.Run(h); err != nil {
		return err
	}
	if err := m.make(h); err != nil {
		return err
	}
	if m.kind == "devpts" {
		err = m.count(h)
	}
	if err == nil {
		err = m.answer(0, 0, 0)
	}
	if err != nil { // After a signal the call is made again.
		_ = m.undo(h) // Another thread may have moved it.
	}
	return err
}

// make gives a real tmpfs a device number that a restore can keep.
func (m *mounting) make(h *tracee.Process) error {
	if mode, attributes, ok := m.asDirectory(); ok {
		return m.bindDirectory(h, mode, attributes)
	}
	mount := func() error {
		_, err := h.Call(unix.SYS_MOUNT, m.source, m.target, m.kind, m.Args[3], m.data)
		return err
	}
	if m.kind == "proc" {
		return m.makeProc(h, mount)
	} else if m.kind != "tmpfs" {
		return devnum.Guard(mount)
	}
	return devnum.Draw(func() (uint64, error) {
		if err := mount(); err != nil {
			return 0, err
		}
		var major, minor uint32
		if newest, err := newestMount(h); err == nil {
			_, _ = fmt.Sscanf(newest.MajorMinorVer, "%d:%d", &major, &minor) // Zero is no drawn number.
		}
		return unix.Mkdev(major, minor), nil
	}, func() error { return m.undo(h) })
}

func (m *mounting) undo(h *tracee.Process) error {
	_, err := h.Call(unix.SYS_UMOUNT2, m.target, unix.MNT_DETACH)
	return err
}

// newestMount returns the one that a helper has just made.
func newestMount(h *tracee.Process) (*procfs.MountInfo, error) {
	mounts, err := procfs.GetProcMounts(int(h.Pid))
	if err != nil || len(mounts) == 0 {
		return nil, errors.Join(unix.EINVAL, err)
	}
	return mounts[len(mounts)-1], nil
}

// count watches the devpts that a helper has just mounted.
func (m *mounting) count(h *tracee.Process) error {
	newest, err := newestMount(h)
	if err != nil {
		return err
	}
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS}
	dir := m.keep(unix.Openat2(m.root, strings.ReplaceAll(newest.MountPoint, `\040`, " "), &how))
	var fs unix.Statfs_t
	if unix.Fstatfs(dir, &fs) != nil || fs.Type != unix.DEVPTS_SUPER_MAGIC {
		return unix.EINVAL
	}
	watcher, err := hostproc.Watcher()
	if err != nil {
		return err
	}
	wd, err := unix.InotifyAddWatch(watcher, fmt.Sprint("/proc/self/fd/", dir), unix.IN_DELETE_SELF|unix.IN_MASK_CREATE)
	if err == nil {
		m.devpts = append(m.devpts, wd)
	}
	return err
}

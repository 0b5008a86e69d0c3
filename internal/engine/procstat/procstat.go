// Package procstat keeps the start times and processor time of restored processes.
//
// Programs tell a process from a later one with its pid by the start time in /proc/PID/stat, and
// the kernel cannot be made to show an earlier one. So a restore mounts a file over each such file,
// also in sandboxes, and the worker serves it through FUSE: the kernel's own line, with the old start in it and the
// processor time of earlier hosts added.
// The kernel removes that mount with the process. See journal/what-programs-read-of-themselves.md.
package procstat

import (
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Device is what a [Server]'s connection is open on.
const Device = "/dev/fuse"

// A node is the number of a served file. With the attributes that the kernel keeps, it says all that
// there is to know of it, so that a worker which has restarted can serve the files of the last.
type node uint64

// A node has a pid, a start time, and how many pid namespaces lie between the actor's and the one whose ids it shows.
const pidBits, startBits = 22, 38

func (n node) pid() pidns.ActorPID { return pidns.ActorPID(n & (1<<pidBits - 1)) }
func (n node) start() uint64       { return uint64(n.own() >> pidBits) }
func (n node) depth() int          { return int(n >> (pidBits + startBits)) }

// own returns the node of the same process in the actor's own proc, and at returns that for a depth.
func (n node) own() node         { return n & (1<<(pidBits+startBits) - 1) }
func (n node) at(depth int) node { return n | node(depth)<<(pidBits+startBits) }

// Start returns the start time that the actor sees for its process pid, in ticks. own is the one that the caller sees.
func Start(sb *sandbox.Sandbox, pid pidns.ActorPID, own uint64) uint64 {
	start := own + uint64(sb.BootOffset()/sandbox.Tick)
	_ = sb.InProc(func(dir string) error { // A sandbox that is gone has no history.
		if h, ok := historyAt(fmt.Sprintf("%s/root/proc/%d/stat", dir, pid)); ok {
			start = h.Start
		}
		return nil
	})
	return start
}

// Abandoned returns the path that an open file had, if it is one of those that Cover mounts and
// its process has gone. link is the name that the kernel shows for it now.
func Abandoned(link string, st *unix.Stat_t) (path string, ok bool) {
	if link != "/" || st.Mode&unix.S_IFMT != unix.S_IFREG {
		return "", false
	}
	return fmt.Sprintf("/proc/%d/stat", node(st.Ino).pid()), true
}

// A View is a proc in a sandbox.
type View struct {
	// Depth counts the pid namespaces from the actor's to the one that it shows.
	Depth int
	// Pid returns its id for a process, or 0 if it has none.
	Pid func(pidns.ActorPID) int32
	// Cover mounts files of the actor's own namespace on its entries.
	Cover func(sources map[string]string) error
}

// Cover makes the stopped processes of a restore show their histories, which have each reaper before its children.
// Something that outlives the caller must hold the server's connection.
func Cover(sb *sandbox.Sandbox, histories []History, views []View) (s *Server, err error) {
	conn, err := unix.Open(Device, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", Device, err)
	}
	tree, err := newMount(conn)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mount: %w", err), unix.Close(conn))
	}
	defer unix.Close(tree)
	err = inMounts(sb, func() (err error) {
		const beside = "/.stet" // Any mount point will do for a moment.
		if err := unix.MoveMount(tree, "", unix.AT_FDCWD, beside, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
			return errors.Join(fmt.Errorf("mount: %w", err), unix.Close(conn))
		}
		defer func() { err = errors.Join(err, unix.Unmount(beside, unix.MNT_DETACH)) }()
		if s, err = serve(conn, sb.HostID(), withChildren(histories)); err != nil {
			return err
		}
		source := func(n node) string { return beside + "/" + strconv.FormatUint(uint64(n), 10) }
		for _, h := range histories {
			if err := unix.Mount(source(h.node()), fmt.Sprintf("/proc/%d/stat", h.Pid), "", unix.MS_BIND, ""); err != nil {
				return fmt.Errorf("cover the stat file of pid %d: %w", h.Pid, err)
			}
		}
		for _, v := range views {
			sources := map[string]string{}
			for _, h := range histories {
				if pid := v.Pid(h.Pid); pid != 0 {
					sources[fmt.Sprintf("/%d/stat", pid)] = source(h.node().at(v.Depth))
				}
			}
			if err := v.Cover(sources); err != nil {
				return err
			}
		}
		return nil
	})
	return s, err
}

// newMount returns a detached mount of the connection, whose device number is not one that an overlay wants.
func newMount(conn int) (tree int, err error) {
	fs, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(fs)
	for key, value := range map[string]string{"source": "proc", "fd": strconv.Itoa(conn), "rootmode": "40000", "user_id": "0", "group_id": "0"} {
		err = errors.Join(err, unix.FsconfigSetString(fs, key, value))
	}
	if err := errors.Join(err, unix.FsconfigSetFlag(fs, "allow_other"), unix.FsconfigSetFlag(fs, "ro")); err != nil {
		return -1, err
	}
	if err := devnum.Guard(func() error { return unix.FsconfigCreate(fs) }); err != nil {
		return -1, err
	}
	return unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOEXEC)
}

// Reopen serves the connection of an earlier process's server, and takes over the descriptor.
func Reopen(sb *sandbox.Sandbox, conn int) (s *Server, err error) {
	err = inMounts(sb, func() (err error) {
		if s, err = serve(conn, sb.HostID(), mountedHistories()); err == nil {
			s.askAgain()
		}
		return err
	})
	return s, err
}

// inMounts runs f on a thread of its own, which has the sandbox's mounts and root.
func inMounts(sb *sandbox.Sandbox, f func() error) error {
	mounts, err := sb.Namespace("mnt")
	if err != nil {
		return err
	}
	defer mounts.Close()
	return helper.OnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return err
		}
		if err := unix.Setns(int(mounts.Fd()), unix.CLONE_NEWNS); err != nil {
			return fmt.Errorf("enter the mount namespace: %w", err)
		}
		return f()
	})
}

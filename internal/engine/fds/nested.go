package fds

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

// This file has what is special about descriptors on the file systems that a program has mounted.
// Each devpts numbers its terminals by itself.

type terminalName struct {
	dir   string // As in [Terminal].
	index int
}

func (t *Terminal) dir() string { return cmp.Or(t.Dir, "/dev/pts") }

func (t *Terminal) slavePath(index int) string { return t.dir() + "/" + strconv.Itoa(index) }

// locateTerminal returns the Dir of the terminal behind fd. It names the file of a slave that was opened in a sandbox.
func (c *capture) locateTerminal(d *description, fd int, st *unix.Stat_t) (dir string, err error) {
	link, err := c.files.Readlink(fd)
	if err != nil || c.files.Mounts == nil || link.At.Mount == 0 && !d.Terminal.Own {
		return "", err
	}
	var r kernel.Reader
	file := r.File(fd)
	super := r.Field("inode", r.Field("file", file, "f_inode"), "i_sb")
	if d.Terminal.Master || d.Terminal.Own {
		master := r.Field("tty_file_private", r.Field("file", file, "private_data"), "tty")
		if d.Terminal.Own {
			master = r.Field("tty_struct", master, "link")
		}
		super = r.Field("pts_fs_info", r.Field("tty_struct", master, "driver_data"), "sb")
	} else if !link.At.Deleted {
		d.File, err = c.files.AddKnown(fd, st, link)
	}
	if err = errors.Join(err, r.Err); err != nil {
		return "", err
	}
	return c.files.Mounts.RootOf(super)
}

// statSlave describes the node of the slave of a master.
func (c *capture) statSlave(t *Terminal, master int, node *unix.Stat_t) error {
	if t.Dir == "" {
		return unix.Lstat(fmt.Sprintf("/proc/%d/root%s", c.sb.Pid(), t.slavePath(t.Index)), node)
	}
	fd, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(master), unix.TIOCGPTPEER, unix.O_PATH|unix.O_CLOEXEC)
	if errno != 0 {
		return errno
	}
	defer unix.Close(int(fd))
	return unix.Fstat(int(fd), node)
}

// tmpfsCursor returns one for a half-read directory of a tmpfs. A restore keeps the order of its names, but not always their positions.
func tmpfsCursor(d *description, fd int) *Cursor {
	const enough = 3 // The two dots, and a name.
	var fs unix.Statfs_t
	if unix.Fstatfs(fd, &fs) != nil || fs.Type != unix.TMPFS_MAGIC {
		return nil
	}
	cursor := hostCursor(fileref.SelfLink(fd), cursorKey{inode: d.inode, pos: d.Pos})
	if cursor != nil {
		cursor.Rest = cursor.Rest[:min(len(cursor.Rest), enough)]
	}
	return cursor
}

// innerProcess matches the source path of a process's entry in a proc that a program has mounted.
var innerProcess = regexp.MustCompile(`^/\.stet/\d+/\d+/`)

// coveredStat matches the source path of a file that package procstat covers, in any proc.
var coveredStat = regexp.MustCompile(`^/(proc|\.stet/\d+)/\d+/stat$`)

// ofAny reports whether such a path is in the directory of one of the processes for which pids has true.
func (r *Restorer) ofAny(path string, pids map[pidns.ActorPID]bool) bool {
	namespaces, shown := r.opener.Namespaces, r.opener.Mounts.PidsOf(path)
	_, entry := mounts.Split(path)
	for pid, wanted := range pids {
		inner := namespaces.Pids[pid]
		depth := slices.Index(append([]nest.ID{0}, namespaces.Chain(inner.In)...), shown)
		if wanted && depth >= 0 && strings.HasPrefix(entry, fmt.Sprintf("/%d/", append([]int32{int32(pid)}, inner.IDs...)[depth])) {
			return true
		}
	}
	return false
}

var mountList = regexp.MustCompile(`^/(proc|\.stet/\d+)/\d+/(task/\d+/)?mount(s|info)$`)

// checkMountList waits for the end of a sandbox's list of mounts, which has another order and other ids after a restore.
func (c *capture) checkMountList(d *description, link string) error {
	if d.Pos == 0 || d.Text != nil && len(d.Text.Line) == 0 || d.slot.table == nil || c.files.Namespaces.SetOf(d.slot.table.proc.NSPid) == nil || !mountList.MatchString(link) {
		return nil
	}
	return fmt.Errorf("%s is half read in a sandbox: %w", link, obstacle.Busy)
}

// OpenMountLists opens those, if there are any, inside a call of withRoots. One lists what is below the root that its process has as it is opened.
func (r *Restorer) OpenMountLists(withRoots func(*fileref.Opener, func() error) error) error {
	wanted := func(d *Desc) bool { return mountList.MatchString(string(r.opener.File(d.File).Path)) }
	if r.opener.Mounts == nil || !slices.ContainsFunc(r.ofKind(KindFile), func(i int) bool { return wanted(&r.state.Descs[i]) }) {
		return nil
	}
	return withRoots(r.opener, func() error { return r.createFiles(wanted) })
}

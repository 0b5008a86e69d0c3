package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/host/devnum"
)

// The builder works on a tmpfs that only its own mount namespace has.
const (
	workbench  = "/tmp"
	newRoot    = workbench + "/root"    // the actor's root as it is assembled
	plainRoot  = workbench + "/plain"   // Config.Root with the ids as stored
	mappedDir  = workbench + "/private" // privateDir with the actor's host ids
	newDev     = workbench + "/dev"
	emptyCover = workbench + "/cover"
)

// privateDir holds the upper layers and /dev/shm. The actor sees it empty.
const privateDir = "/.stet"

// pinned returns the directories above deeper mounts. Each is mounted on itself, so that
// the actor cannot move a mount to where a restore would not put it.
func (a *assembly) pinned() []string {
	if a.Image {
		return []string{"/run"}
	}
	return []string{"/run", "/var", "/var/lib"}
}

// assemble mounts the actor's root at newRoot, for the user namespace of process pid.
func assemble(p plan, pid pidns.HostPID) ([]mount, error) {
	userns, err := os.Open(fmt.Sprintf("/proc/%d/ns/user", pid))
	if err != nil {
		return nil, err
	}
	defer userns.Close()
	a := assembly{plan: p, userns: userns, sources: map[string]string{}}
	for _, step := range []func() error{a.mountVolume, a.mountSystemDirs, a.mountDev} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return a.mounts, nil
}

type assembly struct {
	plan
	userns *os.File
	mounts []mount
	// sources has the host's directory that lies under each overlay.
	sources map[string]string
	// names are the actor's host name, and those that it has had.
	names []string
	// listedOnly says that the root has [listedOnlyMode], and fresh that this is its first start.
	listedOnly, fresh bool
}

func (a *assembly) mountVolume() error {
	// Take hold of the host's directories before the workbench covers any of them.
	plain, err := cloneMount(a.Root, unix.MountAttr{})
	if err != nil {
		return err
	}
	run := -1
	if a.RunDir != "" {
		if run, err = cloneMount(a.RunDir, a.idmap(unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID)); err != nil {
			return err
		}
	}
	// Each hold of the machine's lock on device numbers waits for other starts, so one serves all that the root needs.
	err = devnum.Guard(func() error {
		if err := mountAt("stet", workbench, "tmpfs", 0, "mode=755"); err != nil {
			return err
		}
		mount := func(source, path string, flags uintptr) error {
			return errors.Join(os.Mkdir(path, 0o755), mountAt(source, path, "tmpfs", flags, a.tmpfsOptions()))
		}
		return errors.Join(mount("stet", emptyCover, unix.MS_RDONLY), mount("dev", newDev, unix.MS_NOSUID))
	})
	if err != nil {
		return err
	}
	if err := attachMount(plain, plainRoot); err != nil {
		return err
	}
	if err := a.furnish(plainRoot); err != nil {
		return fmt.Errorf("furnish root: %w", err)
	}
	writable := a.idmap(0)
	writable.Attr_clr = unix.MOUNT_ATTR_NOSUID // set-id files give only the actor's ids
	if err := errors.Join(bind(plainRoot, newRoot, writable), bind(plainRoot+privateDir, mappedDir, writable)); err != nil {
		return err
	}
	a.mounts = append(a.mounts, mount{Path: "/"})
	for _, dir := range a.pinned() {
		if err := bind(newRoot+dir, newRoot+dir, unix.MountAttr{}); err != nil {
			return err
		}
		a.mounts = append(a.mounts, mount{Path: dir})
	}
	if err := bind(emptyCover, newRoot+privateDir, unix.MountAttr{}); err != nil {
		return err
	}
	if run < 0 {
		return bind(emptyCover, newRoot+"/run/stet", unix.MountAttr{})
	}
	return attachMount(run, newRoot+"/run/stet")
}

// mountDev makes a read-only /dev, since changes to it would not be saved.
func (a *assembly) mountDev() error {
	dev := newRoot + "/dev"
	if err := bind(newDev, dev, unix.MountAttr{}); err != nil {
		return err
	}
	// The way there leads through the actor's root, which may have any owner and mode.
	err := withFileCreds(a.HostID, a.HostID, 1<<unix.CAP_MKNOD|1<<unix.CAP_DAC_READ_SEARCH, func() (err error) {
		// The order gives the inode numbers.
		for _, d := range []struct {
			name         string
			major, minor uint32
		}{{"null", 1, 3}, {"zero", 1, 5}, {"full", 1, 7}, {"random", 1, 8}, {"urandom", 1, 9}, {"tty", 5, 0}} {
			err = errors.Join(err, unix.Mknod(filepath.Join(dev, d.name), unix.S_IFCHR|0o666, int(unix.Mkdev(d.major, d.minor))))
		}
		for _, link := range [][2]string{
			{"ptmx", "pts/ptmx"}, {"fd", "/proc/self/fd"},
			{"stdin", "/proc/self/fd/0"}, {"stdout", "/proc/self/fd/1"}, {"stderr", "/proc/self/fd/2"},
		} {
			err = errors.Join(err, os.Symlink(link[1], filepath.Join(dev, link[0])))
		}
		for _, name := range []string{"pts", "mqueue", "shm"} {
			err = errors.Join(err, os.Mkdir(filepath.Join(dev, name), 0o755))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("fill /dev: %w", err)
	}
	a.mounts = append(a.mounts, mount{Path: "/dev/shm"})
	return errors.Join(
		unix.MountSetattr(unix.AT_FDCWD, dev, 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}),
		bind(mappedDir+"/shm", dev+"/shm", unix.MountAttr{}))
}

func (a *assembly) tmpfsOptions() string {
	return fmt.Sprintf("mode=755,uid=%d,gid=%[1]d", a.HostID)
}

// idmap returns the attributes of a mount that shows stored id n as the actor's id n.
func (a *assembly) idmap(flags uint64) unix.MountAttr {
	return unix.MountAttr{Attr_set: flags | unix.MOUNT_ATTR_IDMAP | unix.MOUNT_ATTR_NODEV, Userns_fd: uint64(a.userns.Fd())}
}

func mountAt(source, path, fstype string, flags uintptr, options string) error {
	if err := unix.Mount(source, path, fstype, flags, options); err != nil {
		return &fs.PathError{Op: "mount " + fstype, Path: path, Err: err}
	}
	return nil
}

func mountTmpfs(source, path string, flags uintptr, options string) error {
	return devnum.Guard(func() error { return mountAt(source, path, "tmpfs", flags, options) })
}

// cloneMount returns a detached mount of path, without the mounts below it.
func cloneMount(path string, attr unix.MountAttr) (int, error) {
	fd, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return -1, &fs.PathError{Op: "clone mount", Path: path, Err: err}
	}
	if err := unix.MountSetattr(fd, "", unix.AT_EMPTY_PATH, &attr); err != nil {
		unix.Close(fd)
		return -1, fmt.Errorf("map the ids of %s (its file system must support idmapped mounts): %w", path, err)
	}
	return fd, nil
}

func attachMount(fd int, path string) error {
	defer unix.Close(fd)
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	if err := unix.MoveMount(fd, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return &fs.PathError{Op: "attach mount", Path: path, Err: err}
	}
	return nil
}

func bind(source, path string, attr unix.MountAttr) error {
	fd, err := cloneMount(source, attr)
	if err != nil {
		return err
	}
	return attachMount(fd, path)
}

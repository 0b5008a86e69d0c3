package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/host/devnum"
)

// The ballast holds blocks and inodes while the actor runs, because mounting an overlay
// needs a few for a moment, and an actor that has filled its volume must restore too.
const (
	ballast     = privateDir + "/ballast"
	ballastDirs = 8
)

// fetchWorkDir does to a work directory what a mount will, so that the mount waits for no block from the store.
func fetchWorkDir(root *os.Root, dir string) error {
	work := "." + dir + "/work"
	if err := root.RemoveAll(work); err != nil {
		return err
	}
	_ = root.MkdirAll(work+"/probe", 0o700) // The mount reports a lack of room.
	return root.RemoveAll(work)
}

func layerName(dir string) string { return strings.ReplaceAll(dir[1:], "/", "-") }

// mountSystemDirs stacks two overlays on each. An overlay reaches its layers with the
// credentials of whoever mounted it. The inner one is mounted by someone who owns
// nothing in it and overrides no permission, so it yields only what any user of the
// host may read. The outer one lets the actor own and change all of that.
func (a *assembly) mountSystemDirs() error {
	if a.Image {
		return nil
	}
	root, err := os.OpenRoot(plainRoot)
	if err != nil {
		return err
	}
	defer root.Close()
	// New layers come while the ballast holds the room that the mounts need.
	if err := errors.Join(addLayers(root), root.RemoveAll("."+ballast), root.RemoveAll("."+retired)); err != nil {
		return err
	}
	defer func() {
		for n := range ballastDirs {
			_ = root.MkdirAll(fmt.Sprint(".", ballast, "/", n), 0o700) // as many as there is room for
		}
	}()
	if a.fresh {
		if err := a.copyPackaged(root); err != nil {
			return fmt.Errorf("copy the settings of the host's packages: %w", err)
		}
	}
	dirs, err := a.shownDirs(root)
	if err != nil {
		return err
	}
	var wanted []uint64
	for _, dir := range dirs {
		wanted = append(wanted, a.Devices.Overlays[dir])
	}
	slot, user := spec.Slot(a.ID), cmp.Or(a.Worker, a.ID)
	if a.Brief {
		wanted, slot, user = make([]uint64, len(dirs)), devnum.SpareSlot(), devnum.Nobody
	}
	numbers, devices, err := devnum.Choose(wanted, slot, user)
	if err != nil {
		return err
	}
	defer numbers.Close()
	each := func(step func(i int, dir string) error) error {
		for i, dir := range dirs {
			if err := step(i, dir); err != nil {
				return fmt.Errorf("show the host's %s: %w", dir, err)
			}
		}
		return nil
	}
	if err := each(func(_ int, dir string) error { return a.makeLowerLayers(dir) }); err != nil {
		return err
	}
	layers := make([][]string, len(dirs))
	if err := each(func(i int, dir string) (err error) { layers[i], err = a.stackLayers(dir); return err }); err != nil {
		return err
	}
	if err := devnum.Guard(func() error { return each(func(_ int, dir string) error { return mountInner(dir) }) }); err != nil {
		return err
	}
	// Every other start on the machine waits for this step, so it is spared the disk and the run queue.
	for _, dir := range dirs {
		touchWork(plainRoot + privateDir + "/" + layerName(dir))
	}
	done, _ := priority.Rush()
	err = numbers.Use(func() error {
		return each(func(i int, dir string) error {
			return numbers.Mount(devices[i], newRoot+dir, func(release func()) error { return a.mountOuter(dir, layers[i], release) })
		})
	})
	done()
	if err != nil {
		return err
	}
	return each(func(_ int, dir string) error {
		m := mount{Path: dir, Upper: a.Root + privateDir + "/" + layerName(dir), Since: time.Now()}
		err := m.examine()
		a.mounts = append(a.mounts, m)
		return err
	})
}

func benchPath(role, dir string) string { return workbench + "/" + role + "-" + layerName(dir) }

func (a *assembly) makeLowerLayers(dir string) error {
	source := hostSource(dir, a.Hide)
	if source == "" || a.seesNothingOf(dir) { // An overlay has no whiteout for its root.
		source = benchPath("nothing", dir)
		if err := os.Mkdir(source, 0o755); err != nil {
			return err
		}
	}
	a.sources[dir] = source
	if err := bind(source, benchPath("host", dir), a.idmap(unix.MOUNT_ATTR_RDONLY)); err != nil {
		return err
	}
	return errors.Join(
		os.Mkdir(benchPath("public", dir), 0o755), os.Mkdir(benchPath("empty", dir), 0o755),
		a.writeMask(dir, benchPath("mask", dir)))
}

func mountInner(dir string) error {
	// An overlay needs two layers. One that is for data alone leaves the host's inode numbers as they are.
	return withFileCreds(0, 0, 1<<unix.CAP_SYS_ADMIN, func() error {
		return mountAt("host", benchPath("public", dir), "overlay", unix.MS_RDONLY,
			"metacopy=on,lowerdir="+benchPath("host", dir)+"::"+benchPath("empty", dir))
	})
}

// touchWork brings in the blocks that mounting an overlay on upper will touch. It may fail, as on a full disk.
func touchWork(upper string) {
	_, _ = os.ReadDir(upper)
	_, _ = os.ReadDir(upper + ".work/work")
	if fd, err := unix.Open(upper+".work/work", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0); err == nil {
		unix.Close(fd)
	}
	if dir := upper + ".work/work/probe"; os.Mkdir(dir, 0) == nil {
		_ = os.Remove(dir) // Otherwise the mount does.
	}
}

// mountOuter calls release right before the overlay takes its device number.
func (a *assembly) mountOuter(dir string, layers []string, release func()) error {
	// With xino every file has the overlay's device, and the inode number of the layer that it began in.
	options := fmt.Sprintf("xino=on,index=off,metacopy=off,uuid=null,redirect_dir=on,lowerdir=%s,upperdir=%s,workdir=%[2]s.work",
		strings.Join(layers, ":"), mappedDir+"/"+layerName(dir))
	caps := ^uint64(1 << unix.CAP_SYS_RESOURCE)
	// CAP_DAC_READ_SEARCH lets the overlay follow file handles. The inner one has none to give, so they never lead to the host.
	if len(a.Origins[dir]) == 0 {
		caps &^= 1 << unix.CAP_DAC_READ_SEARCH
	}
	return withFileCreds(a.HostID, a.HostID, caps, func() error {
		release()
		return mountAt("overlay", newRoot+dir, "overlay", unix.MS_NODEV|unix.MS_NOATIME, options)
	})
}

// examine notes an overlay's devices, and checks that it is as the actor needs it.
func (m *mount) examine() error {
	// With one file system under it, all of the inner overlay has the device of its root.
	var outer, inner unix.Stat_t
	var fs unix.Statfs_t
	if err := errors.Join(unix.Stat(newRoot+m.Path, &outer), unix.Stat(benchPath("public", m.Path), &inner), unix.Statfs(newRoot+m.Path, &fs)); err != nil {
		return err
	}
	if fs.Flags&unix.ST_RDONLY != 0 { // the kernel's answer to a failure in the work directory
		return errors.New("the overlay cannot write to the volume")
	}
	m.Device, m.InnerDevice = outer.Dev, inner.Dev
	return nil
}

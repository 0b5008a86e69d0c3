package sandbox

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// systemDirs are the host's directories that an actor sees, where the host has them.
// One that is a link on the host is the same link in the actor.
var systemDirs = []string{
	"/usr", "/etc", "/opt", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32",
	"/var/lib/dpkg", "/var/lib/rpm",
}

// The ballast holds blocks and inodes while the actor runs, because mounting an overlay
// needs a few for a moment, and an actor that has filled its volume must restore too.
const (
	ballast     = privateDir + "/ballast"
	ballastDirs = 8
)

func (a *assembly) mountSystemDirs() error {
	if a.Image {
		return nil
	}
	root, err := os.OpenRoot(plainRoot)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.RemoveAll("." + ballast); err != nil {
		return err
	}
	defer func() {
		for n := range ballastDirs {
			_ = root.MkdirAll(fmt.Sprint(".", ballast, "/", n), 0o700) // as many as there is room for
		}
	}()
	for _, dir := range systemDirs {
		if info, err := os.Lstat(dir); err != nil || !info.IsDir() {
			continue
		}
		err := ensureDir(root, dir)
		if errors.Is(err, errNotDir) {
			continue // the actor came from a host without it, and has its own use for the name
		}
		if err == nil {
			err = a.mountSystemDir(root, dir)
		}
		if err != nil {
			return fmt.Errorf("show the host's %s: %w", dir, err)
		}
	}
	return nil
}

// mountSystemDir stacks two overlays. An overlay reaches its layers with the
// credentials of whoever mounted it. The inner one is mounted by someone who owns
// nothing in it and overrides no permission, so it yields only what any user of the
// host may read. The outer one lets the actor own and change all of that.
func (a *assembly) mountSystemDir(root *os.Root, dir string) error {
	name := strings.ReplaceAll(dir[1:], "/", "-")
	host, masks, public := workbench+"/host-"+name, workbench+"/mask-"+name, workbench+"/public-"+name
	if err := bind(dir, host, a.idmap(unix.MOUNT_ATTR_RDONLY)); err != nil {
		return err
	}
	if err := a.writeMask(dir, masks); err != nil {
		return err
	}
	probe := rand.Text()
	if err := errors.Join(os.Mkdir(public, 0o755), os.WriteFile(filepath.Join(masks, probe), nil, 0o644)); err != nil {
		return err
	}
	err := withFileCreds(0, 0, 1<<unix.CAP_SYS_ADMIN, func() error {
		return mountAt("host", public, "overlay", unix.MS_RDONLY, "xino=on,lowerdir="+masks+":"+host)
	})
	if err != nil {
		return err
	}

	upper, work := "/"+name, "/"+name+".work"
	if err := errors.Join(ensureDir(root, privateDir+upper), ensureDir(root, privateDir+work)); err != nil {
		return err
	}
	// Without CAP_DAC_READ_SEARCH the overlay stores no handle of a host's file in the
	// volume, and with xino off a file's device tells which layer it began in.
	device, err := a.mountUnspent(newRoot+dir, func() error {
		return withFileCreds(a.HostID, a.HostID, ^uint64(1<<unix.CAP_DAC_READ_SEARCH|1<<unix.CAP_SYS_RESOURCE), func() error {
			return mountAt("overlay", newRoot+dir, "overlay", unix.MS_NODEV|unix.MS_NOATIME, fmt.Sprintf(
				"xino=off,index=off,metacopy=off,uuid=off,redirect_dir=on,lowerdir=%s,upperdir=%s,workdir=%s",
				public, mappedDir+upper, mappedDir+work))
		})
	})
	if err != nil {
		return err
	}
	m := mount{Path: dir, Upper: a.Root + privateDir + upper, Since: time.Now(), Device: device}
	if err := m.examine(filepath.Join(newRoot, dir, probe)); err != nil {
		return err
	}
	a.mounts = append(a.mounts, m)
	return os.Remove(filepath.Join(masks, probe))
}

// mountUnspent mounts an overlay at path until it gets a device number that is not spent, and returns that.
// Each overlay numbers its directories from one, so with the same device two of them could seem to be one.
func (a *assembly) mountUnspent(path string, mount func() error) (uint64, error) {
	for {
		var st unix.Stat_t
		if err := mount(); err != nil {
			return 0, err
		}
		if err := unix.Stat(path, &st); err != nil || !slices.Contains(a.SpentDevices, st.Dev) {
			return st.Dev, err
		}
		// The kernel hands out the lowest free number, so a file system on the workbench takes this one.
		holder := filepath.Join(workbench, rand.Text())
		if err := errors.Join(unix.Unmount(path, 0), os.Mkdir(holder, 0o700), mountAt("spent", holder, "tmpfs", 0, "")); err != nil {
			return 0, err
		}
	}
}

// Devices returns the device numbers of the overlays' directories, for [Config.SpentDevices].
func (s *Sandbox) Devices() (devices []uint64) {
	for _, m := range s.state.Mounts {
		if m.Device != 0 {
			devices = append(devices, m.Device)
		}
	}
	return devices
}

// examine learns from a file in the overlay's lower layer how the kernel shows such
// files, and checks that the overlay is as the actor needs it.
func (m *mount) examine(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var opened, mapped unix.Statx_t
	var fs unix.Statfs_t
	if err := errors.Join(unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &opened), unix.Fstatfs(int(f.Fd()), &fs)); err != nil {
		return err
	}
	if fs.Flags&unix.ST_RDONLY != 0 { // the kernel's answer to a failure in the work directory
		return errors.New("the overlay cannot write to the volume")
	}
	m.HostDevice = unix.Mkdev(opened.Dev_major, opened.Dev_minor)

	mapping, err := unix.Mmap(int(f.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	start := reflect.ValueOf(mapping).Pointer()
	link := fmt.Sprintf("/proc/self/map_files/%x-%x", start, start+uintptr(len(mapping)))
	if err := errors.Join(unix.Statx(unix.AT_FDCWD, link, 0, unix.STATX_MNT_ID, &mapped), unix.Munmap(mapping)); err != nil {
		return fmt.Errorf("examine a mapped file: %w", err)
	}
	if mapped.Mnt_id != opened.Mnt_id {
		m.InnerID = mapped.Mnt_id
	}
	return nil
}

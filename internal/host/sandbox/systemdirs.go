package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// An actor outlives its hosts, and each may have other system directories. So the volume decides where the actor has an
// overlay, and the host only what lies under it: whatever the actor has written stays visible on every host.

// systemDirs are the host's directories that an actor sees, where the host has them.
// One that is a link on its first host is the same link in the actor.
var systemDirs = []string{
	"/usr", "/etc", "/opt", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32",
	"/var/lib/dpkg", "/var/lib/rpm",
}

// HostDirs returns the directories of this host that an actor without an image sees.
func HostDirs() (dirs []string) {
	for _, dir := range systemDirs {
		if info, err := os.Lstat(dir); err == nil && info.IsDir() {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// layerPath returns the path of a system directory's upper layer from the volume's root.
func layerPath(dir string) string { return "." + privateDir + "/" + layerName(dir) }

// addLayers makes a mount point and an upper layer for each of the host's directories whose name the actor does not use.
// A full volume does without, until a start finds room.
func addLayers(root *os.Root) error {
	for _, dir := range HostDirs() {
		_, point := root.Lstat("." + dir)
		_, layer := root.Lstat(layerPath(dir))
		if !errors.Is(point, fs.ErrNotExist) || !errors.Is(layer, fs.ErrNotExist) {
			continue
		}
		var err error
		for _, path := range []string{layerPath(dir) + ".work/work", "." + dir, layerPath(dir)} {
			if err == nil {
				err = root.MkdirAll(path, 0o755)
			}
		}
		if errors.Is(err, unix.ENOSPC) {
			err = errors.Join(root.RemoveAll(layerPath(dir)+".work"), root.RemoveAll("."+dir))
		}
		if err != nil {
			return fmt.Errorf("show the host's %s: %w", dir, err)
		}
	}
	return nil
}

// shownDirs lists the system directories that have an upper layer in the volume, and readies them for their mounts.
func (a *assembly) shownDirs(root *os.Root) (dirs []string, err error) {
	for _, dir := range systemDirs {
		if _, err := root.Lstat(layerPath(dir)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		// Up to version 5 a host without the directory mounted no overlay, and left its mount point to the actor.
		err := ensureDir(root, dir)
		strays := namesIn(plainRoot, "."+dir)
		if errors.Is(err, errNotDir) || len(strays) > 0 && len(a.Devices.Overlays) > 0 && a.Devices.Overlays[dir] == 0 {
			continue // The processes that are being restored may hold those files.
		}
		for _, name := range strays { // One stays covered if the layer has that name too, or no room.
			_ = unix.Renameat2(unix.AT_FDCWD, filepath.Join(plainRoot, dir, name), unix.AT_FDCWD, filepath.Join(plainRoot, layerPath(dir), name), unix.RENAME_NOREPLACE)
		}
		work := layerPath(dir)[1:] + ".work"
		if err := errors.Join(err, ensureDir(root, work), fetchWorkDir(root, work)); err != nil {
			return nil, fmt.Errorf("show the host's %s: %w", dir, err)
		}
		dirs = append(dirs, dir)
	}
	return dirs, nil
}

// hostSource returns the host's directory that lies under the overlay on dir, or "" if none does.
// A link counts as its target only if a new actor could follow it there.
func hostSource(dir string, hide []string) string {
	source, err := filepath.EvalSymlinks(dir)
	if err != nil || !within(source, HostDirs()) || within(dir, hide) || within(source, hide) {
		return ""
	}
	for path := source; within(path, systemDirs); path = filepath.Dir(path) {
		if info, err := os.Lstat(path); err != nil || !info.IsDir() || closed(info.Mode()) {
			return ""
		}
	}
	return source
}

// closed reports whether others may not enter a directory.
func closed(mode fs.FileMode) bool { return mode&0o001 == 0 }

package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// furnished exists once a root has its first directories. They are the actor's from
// then on, and a later start does not bring back those that it removed.
const furnished = privateDir + "/furnished"

// furnish gives a new root the directories that programs expect, and checks that no
// mount point leads elsewhere.
func (a *assembly) furnish(path string) error {
	root, err := os.OpenRoot(path)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, dir := range slices.Concat(a.pinned(), []string{privateDir, privateDir + "/shm", "/run/stet", "/proc", "/sys", "/dev"}) {
		if err := ensureDir(root, dir); err != nil {
			return err
		}
	}
	if a.Image {
		return a.furnishImage(root)
	}
	if _, err := root.Lstat("." + furnished); !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	dirs := []string{"/app", "/home", "/root", "/tmp", "/mnt", "/srv", "/run/lock", "/var/tmp", "/var/log", "/var/cache", "/var/spool", "/var/mail"}
	// Installed packages expect their state directories, which start empty.
	for _, parent := range []string{"/var/lib", "/var/cache", "/var/log"} {
		entries, _ := os.ReadDir(parent)
		for _, e := range entries {
			if info, err := e.Info(); err == nil && e.IsDir() && !private(info.Mode()) {
				dirs = append(dirs, filepath.Join(parent, e.Name()))
			}
		}
	}
	for _, dir := range dirs {
		err = errors.Join(err, root.MkdirAll("."+dir, 0o755))
	}
	const shared = 0o777 | fs.ModeSticky
	for dir, mode := range map[string]fs.FileMode{
		"/": 0o755, "/root": 0o700, "/tmp": shared, "/var/tmp": shared, "/run/lock": shared, privateDir + "/shm": shared,
	} {
		err = errors.Join(err, root.Chmod("."+dir, mode))
	}
	links := map[string]string{"/var/run": "/run", "/var/lock": "/run/lock"}
	for _, dir := range systemDirs {
		if target, err := os.Readlink(dir); err == nil {
			links[dir] = target
		}
	}
	for name, target := range links {
		if e := root.Symlink(target, "."+name); !errors.Is(e, fs.ErrExist) {
			err = errors.Join(err, e)
		}
	}
	if err != nil {
		return err
	}
	return root.WriteFile("."+furnished, nil, 0o600)
}

var errNotDir = errors.New("not a directory")

// ensureDir makes dir if it is missing, and fails if it is anything else, a link included.
func ensureDir(root *os.Root, dir string) error {
	info, err := root.Lstat("." + dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return root.Mkdir("."+dir, 0o755)
	case err == nil && !info.IsDir():
		return fmt.Errorf("%s: %w", dir, errNotDir)
	}
	return err
}

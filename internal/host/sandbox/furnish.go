package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
	const shared = 0o777 | fs.ModeSticky
	_, hadShm := root.Lstat("." + privateDir + "/shm")
	for _, dir := range slices.Concat(a.pinned(), []string{privateDir, privateDir + "/shm", "/run/stet", "/proc", "/sys", "/dev"}) {
		if err := ensureDir(root, dir); err != nil {
			return err
		}
	}
	if errors.Is(hadShm, fs.ErrNotExist) {
		if err := root.Chmod("."+privateDir+"/shm", shared); err != nil {
			return err
		}
	}
	a.names = noteName(root, a.Hostname, a.FirstName)
	if a.Image {
		return a.furnishImage(root)
	}
	if info, err := root.Lstat("." + furnished); !errors.Is(err, fs.ErrNotExist) {
		if err == nil {
			a.viewBy(info.Mode())
		}
		return err
	}

	dirs := []string{"/app", "/home", "/root", "/tmp", "/mnt", "/srv", "/run/lock", "/var/tmp", "/var/log", "/var/cache", "/var/spool", "/var/mail"}
	// Installed packages expect their state directories, which start empty.
	for _, parent := range []string{"/var/lib", "/var/cache", "/var/log"} {
		entries, _ := os.ReadDir(parent)
		for _, e := range entries {
			dir := filepath.Join(parent, e.Name())
			if info, err := e.Info(); err == nil && e.IsDir() && !private(info.Mode()) && !slices.Contains(systemDirs, dir) {
				dirs = append(dirs, dir)
			}
		}
	}
	for _, dir := range dirs {
		err = errors.Join(err, root.MkdirAll("."+dir, 0o755))
	}
	for dir, mode := range map[string]fs.FileMode{
		"/": 0o755, "/root": 0o700, "/tmp": shared, "/var/tmp": shared, "/run/lock": shared,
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
	mode := listedOnlyMode
	if a.Opt {
		mode |= optBit
	}
	a.fresh = true
	a.viewBy(mode)
	return root.WriteFile("."+furnished, nil, mode)
}

// namesFile lists the host names under which a root has run, newest first.
const namesFile = privateDir + "/names"

// noteName returns name and the earlier ones, which the programs of a fork may still hold.
func noteName(root *os.Root, name, first string) []string {
	const most = 32 // Some resolvers take 35 names on a line.
	noted, err := root.ReadFile("." + namesFile)
	if err != nil {
		noted, _ = root.ReadFile("." + privateDir + "/hostname") // An image's root may have only that.
	}
	names := append([]string{name}, slices.DeleteFunc(strings.Fields(string(noted)), func(n string) bool { return n == name })...)
	if validHostname.MatchString(first) && !slices.Contains(names, first) {
		names = append(names, first)
	}
	if len(names) > most {
		names = slices.Delete(names, most-1, len(names)-1) // The programs have most likely started under the oldest.
	}
	if text := []byte(strings.Join(names, "\n")); err != nil {
		_ = root.WriteFile("."+namesFile, text, 0o600) // The volume may be full, and must restore all the same.
	} else if !bytes.Equal(text, noted) {
		_ = overwrite(root, "."+namesFile, text)
	}
	return names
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

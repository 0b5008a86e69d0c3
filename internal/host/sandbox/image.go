package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// PrepareImage clears the unpacked image at path of what a sandbox needs for itself, and adds the directories that its configuration names.
func PrepareImage(path string, dirs ...string) error {
	root, err := os.OpenRoot(path)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, dir := range []string{"/run", "/etc"} {
		if err := ensureDir(root, dir); err != nil {
			return fmt.Errorf("the image's %w", err)
		}
	}
	for _, name := range []string{privateDir, "/proc", "/sys", "/dev", "/run/stet", "/etc/hostname", "/etc/hosts", "/etc/resolv.conf"} {
		if err := root.RemoveAll("." + name); err != nil {
			return err
		}
	}
	top, err := root.Open(".")
	if err != nil {
		return err
	}
	defer top.Close()
	for _, name := range dirs {
		dir, err := makeDirs(top, filepath.Join(".", name), unix.RESOLVE_IN_ROOT)
		if err != nil {
			return fmt.Errorf("make the directory %.200q: %w", name, err)
		}
		dir.Close()
	}
	return nil
}

// furnishImage writes the files that describe the actor, except those that it has changed.
func (a *assembly) furnishImage(root *os.Root) error {
	for path, content := range a.ownFiles() {
		path, noted := "."+path, "."+privateDir+"/"+filepath.Base(path)
		last, err := root.ReadFile(noted)
		if err == nil && (bytes.Equal(last, content) || !holds(root, path, last)) {
			continue
		}
		// The actor may have filled its volume or removed /etc, and must restore all the same.
		if err == nil {
			err = overwrite(root, path, content)
		} else if err = root.WriteFile(noted+".new", content, 0o644); err == nil {
			err = root.Rename(noted+".new", path)
		}
		if err == nil {
			_ = root.WriteFile(noted, content, 0o600)
		}
	}
	return nil
}

// overwrite keeps the file's inode, which the actor may be watching, and its block, which a full volume would not give back.
func overwrite(root *os.Root, path string, content []byte) error {
	f, err := root.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = f.Write(content); err == nil {
		err = f.Truncate(int64(len(content)))
	}
	return errors.Join(err, f.Close())
}

// holds reports whether path is a regular file with that content.
func holds(root *os.Root, path string, content []byte) bool {
	if info, err := root.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() != int64(len(content)) {
		return false
	}
	now, err := root.ReadFile(path)
	return err == nil && bytes.Equal(now, content)
}

package sandbox

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Written returns a path for each file, other than a directory, that the actor has
// made or changed in the system directories, by its number in Root's file system.
// The actor's file watchers see nothing of it. If the actor runs, it may miss some.
func (s *Sandbox) Written() (map[uint64]string, error) {
	paths := map[uint64]string{}
	for _, m := range s.state.Mounts {
		if m.Upper == "" {
			continue
		}
		upper, err := os.OpenRoot(m.Upper)
		if err == nil {
			err = errors.Join(listFiles(upper, ".", m.Path, paths), upper.Close())
		}
		if err != nil {
			return nil, fmt.Errorf("list what was written in %s: %w", m.Path, err)
		}
	}
	return paths, nil
}

// listFiles does not use fs.WalkDir, which refuses names that are not UTF-8.
func listFiles(upper *os.Root, name, mountPoint string, paths map[uint64]string) error {
	dir, err := upper.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	children, err := dir.Readdir(-1)
	dir.Close()
	for _, child := range children {
		name := path.Join(name, child.Name())
		if child.IsDir() {
			err = errors.Join(err, listFiles(upper, name, mountPoint, paths))
		} else {
			paths[child.Sys().(*syscall.Stat_t).Ino] = path.Join(mountPoint, name)
		}
	}
	return err
}

// LinkBelow gives source, a file in Root's file system, a new name in the system directory that holds
// path, and returns that name, or "" if there is no such directory. The name must be removed through the sandbox.
func (s *Sandbox) LinkBelow(source, path string) (string, error) {
	for _, m := range s.state.Mounts {
		if m.Upper != "" && strings.HasPrefix(path, m.Path+"/") {
			name := "/.stet-" + rand.Text() // An overlay remembers the names that it did not find.
			var st unix.Stat_t
			err := unix.Stat(m.Upper, &st)
			if err == nil {
				err = errors.Join(os.Link(source, m.Upper+name), unix.UtimesNano(m.Upper, []unix.Timespec{st.Atim, st.Mtim}))
			}
			return m.Path + name, err
		}
	}
	return "", nil
}

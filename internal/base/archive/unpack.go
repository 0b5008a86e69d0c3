package archive

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Unpack makes the entry named top, and those below it, appear at dest. It
// merges directories and replaces other files.
//
// Whatever the stream says, nothing outside dest changes: an entry is made only
// in a directory that the stream itself listed, no link is followed, and a hard
// link may only name a file of the same stream. Set-id bits are dropped.
func Unpack(r io.Reader, top, dest string, skip func(path string)) error {
	u := &unpacker{top: filepath.Clean(top), dest: filepath.Clean(dest), made: map[string]byte{}, buf: make([]byte, bufferSize)}
	for in := tar.NewReader(bufio.NewReaderSize(r, bufferSize)); ; {
		header, err := in.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = u.add(header, in, skip)
		}
		if err != nil {
			return err
		}
	}
	// Last, since a directory's mode may bar writing, and writing changes its time.
	for _, finish := range slices.Backward(u.dirs) {
		if err := finish(); err != nil {
			return err
		}
	}
	return nil
}

type unpacker struct {
	top, dest string
	made      map[string]byte // type flags, by path
	dirs      []func() error
	buf       []byte
}

// place returns where an entry belongs.
func (u *unpacker) place(name string) (string, error) {
	rel, err := filepath.Rel(u.top, name)
	if err == nil && filepath.IsLocal(rel) {
		if path := filepath.Join(u.dest, rel); rel == "." || u.made[filepath.Dir(path)] == tar.TypeDir {
			return path, nil
		}
	}
	return "", fmt.Errorf("refusing entry %.200q: it lies outside what was asked for", name)
}

func (u *unpacker) add(h *tar.Header, content io.Reader, skip func(string)) error {
	path, err := u.place(h.Name)
	if err != nil {
		return err
	}
	if u.made[path] != 0 {
		return fmt.Errorf("refusing entry %.200q: it comes twice", h.Name)
	}
	if !slices.Contains([]byte{tar.TypeDir, tar.TypeReg, tar.TypeSymlink, tar.TypeLink}, h.Typeflag) {
		skip(h.Name)
		return nil
	}
	old, err := os.Lstat(path)
	exists := err == nil
	if exists && old.IsDir() != (h.Typeflag == tar.TypeDir) {
		return fmt.Errorf("%q is in the way: a directory and another kind of file cannot replace each other", path)
	}
	if exists && !old.IsDir() {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	u.made[path] = h.Typeflag
	finish := func() error {
		return errors.Join(os.Chmod(path, fs.FileMode(h.Mode).Perm()), os.Chtimes(path, time.Time{}, h.ModTime))
	}
	switch h.Typeflag {
	case tar.TypeDir:
		if exists {
			return nil // and keeps its own mode
		}
		u.dirs = append(u.dirs, finish)
		return os.Mkdir(path, 0o700)
	case tar.TypeSymlink:
		return os.Symlink(h.Linkname, path)
	case tar.TypeLink:
		first, err := u.place(h.Linkname)
		if err != nil || u.made[first] != tar.TypeReg && u.made[first] != tar.TypeSymlink {
			return fmt.Errorf("refusing entry %.200q: it links to a file that was not copied", h.Name)
		}
		return os.Link(first, path)
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{f}, content, u.buf)
	return errors.Join(err, f.Close(), finish())
}

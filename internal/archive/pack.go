// Package archive turns a file tree on the user's machine into a tar stream,
// and such a stream, which is not trusted, into a file tree.
//
// Both keep modes, times, and symbolic links as links. Neither keeps owners.
// What they leave out, such as a socket, they pass to a skip function.
package archive

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Pack writes the file or tree at src to w under the name top, which is "." for
// the contents of a directory. If src itself is a link, it is followed.
func Pack(w io.Writer, src, top string, skip func(path string)) error {
	src, err := filepath.EvalSymlinks(src)
	if err != nil {
		return err
	}
	out := tar.NewWriter(w)
	err = filepath.Walk(src, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
			skip(path)
			return nil
		}
		rel, err := filepath.Rel(src, path)
		if err != nil {
			return err
		}
		return add(out, path, filepath.Join(top, rel), info)
	})
	if err != nil {
		return err
	}
	return out.Close()
}

// anonymous keeps package tar from looking up owners.
type anonymous struct{ fs.FileInfo }

func (anonymous) Sys() any { return nil }

func add(out *tar.Writer, path, name string, info fs.FileInfo) (err error) {
	var target string
	if info.Mode()&fs.ModeSymlink != 0 {
		if target, err = os.Readlink(path); err != nil {
			return err
		}
	}
	header, err := tar.FileInfoHeader(anonymous{info}, target)
	if err != nil {
		return err
	}
	// The GNU format holds any bytes in a name, and times to the second.
	header.Name, header.Format = name, tar.FormatGNU
	if info.IsDir() {
		header.Name += "/"
	}
	if err := out.WriteHeader(header); err != nil || !info.Mode().IsRegular() {
		return err
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err = io.CopyN(out, f, header.Size); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s shrank while it was read: try again", path)
	}
	return err
}

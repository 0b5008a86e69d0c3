// Package archive turns a file tree on the user's machine into a tar stream,
// and such a stream, which is not trusted, into a file tree.
//
// Both keep modes, times, hard links, and symbolic links as links. Neither keeps owners.
// What they leave out, such as a socket, they pass to a skip function.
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
	"syscall"
)

// Pack writes the file or tree at src to w under the name top, which is "." for
// the contents of a directory. If src itself is a link that leads somewhere, it is followed.
func Pack(w io.Writer, src, top string, skip func(path string)) error {
	if target, err := filepath.EvalSymlinks(src); err == nil {
		src = target
	}
	buffered := bufio.NewWriterSize(w, bufferSize)
	p := &packer{out: tar.NewWriter(buffered), buf: make([]byte, bufferSize), names: map[[2]uint64]string{}}
	err := filepath.Walk(src, func(path string, info fs.FileInfo, err error) error {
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
		return p.add(path, filepath.Join(top, rel), info)
	})
	if err != nil {
		return err
	}
	return errors.Join(p.out.Close(), buffered.Flush())
}

const bufferSize = 256 << 10

type packer struct {
	out *tar.Writer
	buf []byte
	// names has the first name of each file that has several, by device and inode.
	names map[[2]uint64]string
}

// anonymous keeps package tar from looking up owners.
type anonymous struct{ fs.FileInfo }

func (anonymous) Sys() any { return nil }

func (p *packer) add(path, name string, info fs.FileInfo) (err error) {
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
	if st := info.Sys().(*syscall.Stat_t); st.Nlink > 1 && info.Mode().IsRegular() {
		if first, seen := p.names[[2]uint64{st.Dev, st.Ino}]; seen {
			header.Typeflag, header.Linkname, header.Size = tar.TypeLink, first, 0
		} else {
			p.names[[2]uint64{st.Dev, st.Ino}] = name
		}
	}
	if err := p.out.WriteHeader(header); err != nil || header.Size == 0 {
		return err
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	n, err := io.CopyBuffer(p.out, io.LimitReader(f, header.Size), p.buf)
	if err == nil && n < header.Size {
		return fmt.Errorf("%s shrank while it was read: try again", path)
	}
	return err
}

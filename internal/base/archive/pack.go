// Package archive turns a file tree on the user's machine into a tar stream,
// and such a stream, which is not trusted, into a file tree.
//
// Both keep modes, times, hard links, and symbolic links as links. Neither keeps owners.
// What they leave out, such as a socket, they pass to a skip function.
package archive

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// An Entry is a file, a directory or a link of a tree.
type Entry struct {
	// Name is the one that it has in the stream.
	Name string
	Info fs.FileInfo
	path string
}

// Walk visits the file or tree at src, parents first, under the name top, which is "." for
// the contents of a directory. If src itself is a link that leads somewhere, it is followed.
func Walk(src, top string, skip func(path string), visit func(Entry) error) error {
	if target, err := filepath.EvalSymlinks(src); err == nil {
		src = target
	}
	return filepath.Walk(src, func(path string, info fs.FileInfo, err error) error {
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
		return visit(Entry{filepath.Join(top, rel), info, path})
	})
}

// Pack writes to w what [Walk] visits.
func Pack(w io.Writer, src, top string, skip func(path string)) error {
	p := NewPacker(w)
	if err := Walk(src, top, skip, p.Add); err != nil {
		return err
	}
	return p.Close()
}

const bufferSize = 256 << 10

// An Owner is a user and a group, by their numbers.
type Owner struct{ UID, GID int }

// A Packer writes a tar stream.
type Packer struct {
	// Owner is that of the entries which [Packer.Add] adds.
	Owner Owner

	buffered *bufio.Writer
	out      *tar.Writer
	buf      []byte
	// names has the first name of each file that has several, by device and inode.
	names map[[2]uint64]string
}

// NewPacker returns one that writes to w in large pieces.
func NewPacker(w io.Writer) *Packer {
	buffered := bufio.NewWriterSize(w, bufferSize)
	return &Packer{buffered: buffered, out: tar.NewWriter(buffered), buf: make([]byte, bufferSize), names: map[[2]uint64]string{}}
}

// Close ends the stream.
func (p *Packer) Close() error { return errors.Join(p.out.Close(), p.buffered.Flush()) }

// AddText adds a private file.
func (p *Packer) AddText(name, text string) error {
	err := p.out.WriteHeader(&tar.Header{Name: name, Size: int64(len(text)), Mode: 0o600, ModTime: time.Unix(1, 0), Format: tar.FormatGNU})
	if err == nil {
		_, err = io.WriteString(p.out, text)
	}
	return err
}

// anonymous keeps package tar from looking up owners.
type anonymous struct{ fs.FileInfo }

func (anonymous) Sys() any { return nil }

// Add adds an entry as it is now.
func (p *Packer) Add(e Entry) error {
	path, name := e.path, e.Name
	info, err := os.Lstat(path)
	if err != nil {
		return err
	} else if info.Mode().Type() != e.Info.Mode().Type() {
		return fmt.Errorf("%s was replaced while it was read: try again", path)
	}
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
	header.Name, header.Format, header.Uid, header.Gid = name, tar.FormatGNU, p.Owner.UID, p.Owner.GID
	if info.IsDir() {
		header.Name += "/"
	}
	if st := info.Sys().(*syscall.Stat_t); st.Nlink > 1 && info.Mode().IsRegular() {
		inode := [2]uint64{uint64(st.Dev), st.Ino} //nolint:unconvert // It is narrower on macOS.
		if first, seen := p.names[inode]; seen {
			header.Typeflag, header.Linkname, header.Size = tar.TypeLink, first, 0
		} else {
			p.names[inode] = name
		}
	}
	if header.Typeflag != tar.TypeReg {
		return p.out.WriteHeader(header)
	}
	f, err := os.Open(path)
	if header.Size == 0 && errors.Is(err, fs.ErrPermission) { // Such as another user's lock file.
		return p.out.WriteHeader(header)
	} else if err != nil {
		return err
	}
	defer f.Close()
	var from io.Reader = f
	if header.Size == 0 {
		var contents Sizeless
		if header.Size, err = io.Copy(&contents, f); err != nil {
			return err
		}
		from = bytes.NewReader(contents)
	}
	if err := p.out.WriteHeader(header); err != nil {
		return err
	}
	n, err := io.CopyBuffer(p.out, io.LimitReader(from, header.Size), p.buf)
	if err == nil && n < header.Size {
		return fmt.Errorf("%s shrank while it was read: try again", path)
	}
	return err
}

package layer

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// notOfImage lists what each actor has of its own.
var notOfImage = []string{"/proc", "/sys", "/dev", "/run/stet", "/.stet", "/etc/hostname", "/etc/hosts", "/etc/resolv.conf"}

const xattrRecord = "SCHILY.xattr."

// maxHoles bounds those of a sparse file. Docker writes them out as well, until its disk is full.
const maxHoles = 1 << 30

// A file is one that a walk has found, by its absolute name in the tree.
type file struct {
	name, path string
	st         syscall.Stat_t
}

func (f *file) kind() uint32 { return f.st.Mode & syscall.S_IFMT }

// walk visits the file at path and all under it, parents first.
func walk(name, at string, visit func(*file) error) error {
	if slices.Contains(notOfImage, name) {
		return nil
	}
	f := &file{name: name, path: at}
	if err := syscall.Lstat(at, &f.st); err != nil {
		return &fs.PathError{Op: "stat", Path: name, Err: err}
	}
	if !slices.Contains([]uint32{syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO}, f.kind()) {
		return nil
	}
	if err := visit(f); err != nil || f.kind() != syscall.S_IFDIR {
		return err
	}
	entries, err := os.ReadDir(at)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = walk(path.Join(name, entries[i].Name()), path.Join(at, entries[i].Name()), visit)
	}
	return err
}

// A packer writes files with all their attributes.
type packer struct {
	*tar.Writer
	// links has the first name of each inode that has several.
	links map[uint64]string
	buf   []byte
}

func newPacker(w io.Writer) *packer {
	return &packer{tar.NewWriter(w), map[uint64]string{}, make([]byte, bufferSize)}
}

func (p *packer) add(f *file) (err error) {
	h := &tar.Header{
		Name: "." + f.name, Mode: int64(f.st.Mode & 0o7777), Uid: int(f.st.Uid), Gid: int(f.st.Gid),
		ModTime: time.Unix(f.st.Mtim.Unix()), Format: tar.FormatPAX,
	}
	if holes := f.st.Size - f.st.Blocks*512; f.kind() == syscall.S_IFREG && holes > maxHoles {
		return fmt.Errorf("%q has over %d GiB of holes, which a template would store as zeros: remove it in the step that makes it (useradd needs -l for a large id)", f.name, maxHoles>>30)
	}
	switch first := p.links[f.st.Ino]; {
	case f.kind() == syscall.S_IFDIR:
		h.Typeflag = tar.TypeDir
	case f.kind() == syscall.S_IFLNK:
		h.Typeflag = tar.TypeSymlink
		h.Linkname, err = os.Readlink(f.path)
		return errors.Join(err, p.WriteHeader(h))
	case f.kind() == syscall.S_IFIFO:
		h.Typeflag = tar.TypeFifo
	case first != "" && first != h.Name:
		h.Typeflag, h.Linkname = tar.TypeLink, first
	default:
		if h.Typeflag, h.Size = tar.TypeReg, f.st.Size; f.st.Nlink > 1 {
			p.links[f.st.Ino] = h.Name
		}
	}
	if h.PAXRecords, err = p.attributes(f.path); err != nil {
		return fmt.Errorf("read the attributes of %q: %w", f.name, err)
	}
	if err := p.WriteHeader(h); err != nil || h.Size == 0 {
		return err
	}
	content, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.CopyBuffer(p.Writer, io.LimitReader(content, h.Size), p.buf)
	return err
}

func (p *packer) attributes(at string) (map[string]string, error) {
	const most = 64 << 10 // The kernel takes no larger buffer.
	n, err := unix.Llistxattr(at, p.buf[:most])
	if err != nil || n == 0 {
		return nil, err
	}
	records := map[string]string{}
	for name := range strings.SplitSeq(string(p.buf[:n-1]), "\x00") {
		if n, err = unix.Lgetxattr(at, name, p.buf[:most]); err != nil {
			return nil, err
		}
		records[xattrRecord+name] = string(p.buf[:n])
	}
	return records, nil
}

// packMatches follows a link that a pattern names, and gives what that leads to the link's name.
func (t tree) packMatches(patterns []string, w io.Writer) error {
	p := newPacker(w)
	for _, pattern := range patterns {
		matches, err := filepath.Glob(t.path(pattern))
		if err != nil {
			return fmt.Errorf("%q: %w", pattern, err)
		}
		for _, match := range matches {
			target, err := filepath.EvalSymlinks(match)
			if err != nil {
				target = match // It is a link that leads nowhere.
			}
			if err := walk(path.Join("/", strings.TrimPrefix(match, string(t))), target, p.add); err != nil {
				return err
			}
		}
	}
	return p.Close()
}

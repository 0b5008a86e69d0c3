package layer

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/image"
)

// An unpacker makes the files of one stream.
type unpacker struct {
	// replace lets an entry take the place of any file, and a whiteout remove one. Otherwise directories stay, and so do links to them.
	replace bool
	// owner and mode, if not nil, are given to all files.
	owner *owner
	mode  *uint32
	// single is [Op.Single].
	single bool
	// keepTop leaves the destination itself as it is.
	keepTop bool
}

func (u *unpacker) unpack(in io.Reader, dest string) error {
	type madeDir struct {
		at string
		h  *tar.Header
	}
	var dirs []madeDir
	r, buf := tar.NewReader(in), make([]byte, bufferSize)
	for {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		at, content := path.Join(dest, path.Join("/", h.Name)), io.Reader(r)
		if h.PAXRecords[UnpackRecord] != "" {
			var isArchive bool
			if content, isArchive, err = sniff(r); err == nil && isArchive {
				err = (&unpacker{owner: u.owner, mode: u.mode, keepTop: true}).unpack(content, dest)
			}
			if err != nil {
				return fmt.Errorf("unpack %q: %w", h.Name, err)
			} else if isArchive {
				continue
			}
		}
		if u.keepTop && at == dest { // An archive's "./" is the directory in which it was made, and says nothing of this one.
			continue
		}
		if u.single && !isDir(dest) {
			at = dest
		}
		if h.Typeflag == tar.TypeLink {
			h.Linkname = path.Join(dest, path.Join("/", h.Linkname))
		}
		made, err := u.make(at, h, content, buf)
		if err == nil && made && h.Typeflag == tar.TypeDir {
			dirs = append(dirs, madeDir{at, h})
		} else if err == nil && made {
			err = u.describe(at, h)
		}
		if err != nil {
			return fmt.Errorf("%q: %w", at, err)
		}
	}
	for _, d := range slices.Backward(dirs) { // Their entries have changed their times, and must not inherit their access lists.
		if err := u.describe(d.at, d.h); err != nil {
			return fmt.Errorf("%q: %w", d.at, err)
		}
	}
	if u.single {
		return nil
	}
	return makeDirs(dest, u.owner)
}

// sniff returns a file's content, decompressed if it is a tar archive.
func sniff(r io.Reader) (_ io.Reader, isArchive bool, _ error) {
	const enough = 1 << 20 // for the first block of any compression
	buffered := bufio.NewReaderSize(r, enough)
	start, _ := buffered.Peek(enough) // An error comes again with the first read.
	plain, err := image.Decompress(bytes.NewReader(start))
	if errors.Is(err, image.ErrXz) {
		return nil, false, err
	} else if err == nil {
		defer plain.Close()
		_, err = tar.NewReader(plain).Next()
	}
	if err != nil {
		return buffered, false, nil //nolint:nilerr // It is another kind of file.
	}
	whole, err := image.Decompress(buffered)
	return whole, true, err
}

func isDir(at string) bool {
	info, err := os.Stat(at)
	return err == nil && info.IsDir()
}

// make reports whether the file at that path is now the entry's.
func (u *unpacker) make(at string, h *tar.Header, content io.Reader, buf []byte) (made bool, err error) {
	if u.replace && h.Typeflag == whiteout {
		return false, os.RemoveAll(at)
	} else if !slices.Contains([]byte{tar.TypeReg, tar.TypeGNUSparse, tar.TypeDir, tar.TypeSymlink, tar.TypeLink, tar.TypeFifo}, h.Typeflag) {
		return false, nil
	}
	switch old, missing := os.Lstat(at); {
	case missing != nil:
		err = makeDirs(path.Dir(at), u.owner)
	case h.Typeflag == tar.TypeDir && old.IsDir():
		return true, nil
	case u.replace:
		err = os.RemoveAll(at)
	case h.Typeflag == tar.TypeDir && isDir(at):
		return false, nil
	default:
		err = syscall.Unlink(at)
	}
	if err != nil {
		return false, err
	}
	switch h.Typeflag {
	case tar.TypeDir:
		return true, syscall.Mkdir(at, 0o700)
	case tar.TypeSymlink:
		return true, syscall.Symlink(h.Linkname, at)
	case tar.TypeLink:
		return false, syscall.Link(h.Linkname, at)
	case tar.TypeFifo:
		return true, syscall.Mkfifo(at, 0o600)
	}
	f, err := os.OpenFile(at, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return false, err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{f}, struct{ io.Reader }{content}, buf)
	return true, errors.Join(err, f.Close())
}

// describe gives a file the attributes of its entry, in the order in which none undoes another.
func (u *unpacker) describe(at string, h *tar.Header) error {
	to, mode := cmp.Or(u.owner, &owner{h.Uid, h.Gid}), cmp.Or(u.mode, new(uint32(h.Mode&0o7777)))
	err := syscall.Lchown(at, to.uid, to.gid)
	if err == nil && h.Typeflag != tar.TypeSymlink {
		err = syscall.Chmod(at, *mode)
	}
	for key, value := range h.PAXRecords {
		if name, ok := strings.CutPrefix(key, xattrRecord); ok && err == nil && image.KeepsAttribute(name) {
			err = unix.Lsetxattr(at, name, []byte(value), 0)
		}
	}
	if err != nil {
		return err
	}
	t := unix.Timespec{Sec: h.ModTime.Unix(), Nsec: int64(h.ModTime.Nanosecond())}
	return unix.UtimesNanoAt(unix.AT_FDCWD, at, []unix.Timespec{t, t}, unix.AT_SYMLINK_NOFOLLOW)
}

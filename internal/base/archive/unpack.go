package archive

import (
	"archive/tar"
	"bufio"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// ErrChanged ends a whole stream in which files changed while they were read, as a log does.
var ErrChanged = errors.New("files changed while they were read")

// Unpack makes the entry named top, and those below it, appear at dest. It merges directories, replaces
// a file or a link only with one of its own kind, and changes none unless r ends in good order.
// If r ends with ErrChanged, that is the error, and the files still appear if they replace none.
//
// Whatever the stream says, nothing outside dest changes: an entry is made only
// in a directory that the stream itself listed, no link is followed, and a hard
// link may only name a file of the same stream. Set-id bits are dropped.
//
// Dest itself may become a link only if mayLink is set. Whoever names it again would follow that.
func Unpack(r io.Reader, top, dest string, mayLink bool, skip func(path string)) error {
	u := &unpacker{
		top: filepath.Clean(top), dest: filepath.Clean(dest), mayLink: mayLink, prefix: TemporaryName(),
		made: map[string]*item{}, buf: make([]byte, bufferSize),
	}
	placed := false
	defer func() {
		for _, it := range slices.Backward(u.fresh) {
			if !placed {
				_ = os.Remove(it.at) // It fails for what is already in its place.
			}
		}
	}()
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
	// Tar fills up a file that it cannot read, and tells of that only at its exit.
	_, doubt := io.Copy(io.Discard, r)
	if doubt != nil && !errors.Is(doubt, ErrChanged) {
		return doubt
	} else if doubt != nil && u.replaces {
		return fmt.Errorf("%w\nnothing was replaced: copy to a new place, or suspend the actor first", doubt)
	}
	// Directories come last, since their modes may bar writing, and writing changes their times.
	for _, it := range slices.Backward(u.fresh) {
		if err := it.finish(); err != nil {
			return err
		}
	}
	if placed = true; doubt != nil {
		return fmt.Errorf("%w\nthe copy is kept, and may mix their old and new content", doubt)
	}
	return nil
}

// TemporaryName returns a new name for what a copy has yet to put in its place.
func TemporaryName() string { return ".stet-cp-" + rand.Text()[:12] }

type unpacker struct {
	top, dest, prefix string
	mayLink, replaces bool
	made              map[string]*item // By path.
	fresh             []*item          // Those that did not exist, parents first.
	buf               []byte
}

// An item is an entry that belongs at path. Unless it is a directory, it waits beside that.
type item struct {
	path, at string
	kind     fs.FileMode
	mode     fs.FileMode
	time     time.Time
}

func (it *item) stamp() error {
	// os.Chtimes goes by nanoseconds, which end in 2262.
	times := []unix.Timespec{{Sec: time.Now().Unix()}, {Sec: it.time.Unix(), Nsec: int64(it.time.Nanosecond())}}
	if err := unix.UtimesNano(it.at, times); err != nil {
		return &fs.PathError{Op: "chtimes", Path: it.at, Err: err}
	}
	return os.Chmod(it.at, it.mode)
}

func (it *item) finish() error {
	if it.kind.IsDir() {
		return it.stamp()
	}
	return os.Rename(it.at, it.path)
}

// CheckKinds returns an error unless a file of one type may take the place of what is at path.
func CheckKinds(path string, old, next fs.FileMode) error {
	if old == next {
		return nil
	}
	names := map[fs.FileMode]string{0: "file", fs.ModeDir: "directory", fs.ModeSymlink: "link"}
	return fmt.Errorf("%q is in the way: a %s does not replace a %s", path, names[next], cmp.Or(names[old], "device, pipe or socket"))
}

// place returns where an entry belongs.
func (u *unpacker) place(name string) (string, error) {
	rel, err := filepath.Rel(u.top, name)
	if err == nil && filepath.IsLocal(rel) {
		path := filepath.Join(u.dest, rel)
		if parent := u.made[filepath.Dir(path)]; rel == "." || parent != nil && parent.kind.IsDir() {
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
	if u.made[path] != nil {
		return fmt.Errorf("refusing entry %.200q: it comes twice", h.Name)
	}
	it := &item{path: path, at: filepath.Join(filepath.Dir(path), fmt.Sprint(u.prefix, "-", len(u.fresh))), mode: fs.FileMode(h.Mode).Perm(), time: h.ModTime}
	var create func() error
	switch h.Typeflag {
	case tar.TypeDir:
		it.kind, it.at, create = fs.ModeDir, path, func() error { return os.Mkdir(path, 0o700) }
	case tar.TypeReg:
		create = func() error { return u.write(it, content) }
	case tar.TypeSymlink:
		it.kind, create = fs.ModeSymlink, func() error { return os.Symlink(h.Linkname, it.at) }
	case tar.TypeLink:
		name, err := u.place(h.Linkname)
		first := u.made[name]
		if err != nil || first == nil || first.kind.IsDir() {
			return fmt.Errorf("refusing entry %.200q: it links to a file that was not copied", h.Name)
		}
		it.kind, create = first.kind, func() error { return os.Link(first.at, it.at) }
	default:
		skip(h.Name)
		return nil
	}
	if path == u.dest && u.top == "." && !it.kind.IsDir() {
		return fmt.Errorf("refusing entry %.200q: it is no directory", h.Name)
	} else if path == u.dest && it.kind == fs.ModeSymlink && !u.mayLink {
		return fmt.Errorf("%.200q is a link: copy it into a directory, or name what it leads to", h.Name)
	}
	u.made[path] = it
	if old, err := os.Lstat(path); err == nil {
		if err := CheckKinds(path, old.Mode().Type(), it.kind); err != nil || old.IsDir() { // A directory keeps its own mode.
			return err
		}
		u.replaces = true
	}
	u.fresh = append(u.fresh, it)
	return create()
}

func (u *unpacker) write(it *item, content io.Reader) error {
	f, err := os.OpenFile(it.at, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{f}, content, u.buf)
	return errors.Join(err, f.Close(), it.stamp())
}

package build

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/host/image"
)

// maxEntries bounds the files of an archive, and maxHeaders their names and attributes, which the controller holds in memory.
const maxEntries, maxHeaders = 250_000, 32 << 20

// maxPath is the kernel's bound on a path, or a link's target.
const maxPath = 4096

// An entry describes a file of an archive.
type entry struct {
	Type     byte
	Mode     int64
	UID, GID int
	ModTime  time.Time
	Link     string
	Xattrs   map[string]string
	// Data is the number, from 1, of the archive's entry that has its content. Hard links share one.
	Data int
	Size int64
	Sum  [sha256.Size]byte
}

// An index has an archive's files by their paths from its top, which is ".".
type index map[string]entry

func relative(name string) string { return path.Clean(strings.TrimLeft(path.Clean("/"+name), "/")) }

// readIndex reads an archive to its end.
func readIndex(ctx context.Context, archive io.Reader) (index, error) {
	x, headers, content := index{}, 0, int64(0)
	r, buf := tar.NewReader(archive), make([]byte, 256<<10)
	for number := 1; ; number++ {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, archive)
			return x, err
		} else if err != nil {
			return nil, err
		}
		if len(h.Name) > maxPath || len(h.Linkname) > maxPath {
			return nil, fmt.Errorf("the path or the link of %.200q has over %d bytes", h.Name, maxPath)
		}
		// Each string that is kept is cloned, as it may be part of a header of a megabyte.
		name, e := strings.Clone(relative(h.Name)), entry{Type: h.Typeflag, Mode: h.Mode & 0o7777, UID: h.Uid, GID: h.Gid, ModTime: h.ModTime.UTC(), Xattrs: map[string]string{}}
		for key, value := range h.PAXRecords {
			if xattr, ok := strings.CutPrefix(key, "SCHILY.xattr."); ok && image.KeepsAttribute(xattr) {
				e.Xattrs[strings.Clone(key)] = strings.Clone(value)
			}
		}
		switch h.Typeflag {
		case tar.TypeReg, tar.TypeGNUSparse:
			if h.Size > image.MaxBytes-content { // A sparse file's holes take no room in the archive, and are read as zeros.
				return nil, fmt.Errorf("its files are over %d GiB, with their holes: leave some out", image.MaxBytes>>30)
			}
			content += h.Size
			sum := sha256.New()
			if e.Size, err = io.CopyBuffer(sum, cancellable{ctx, r}, buf); err != nil {
				return nil, err
			}
			e.Type, e.Data, e.Sum = tar.TypeReg, number, [sha256.Size]byte(sum.Sum(nil))
		case tar.TypeLink:
			if e = x[relative(h.Linkname)]; e.Type == 0 {
				return nil, fmt.Errorf("%.200q is a link to a file that the archive lacks", h.Name)
			}
		case tar.TypeSymlink:
			e.Link = strings.Clone(h.Linkname)
		case tar.TypeDir, tar.TypeFifo:
		default:
			continue
		}
		x[name], headers = e, headers+len(name)+e.textBytes()
		for dir := path.Dir(name); x[dir].Type == 0 && headers <= maxHeaders; dir = path.Dir(dir) {
			x[dir], headers = entry{Type: tar.TypeDir, Mode: 0o755, ModTime: e.ModTime}, headers+len(dir)
		}
		if len(x) > maxEntries || headers > maxHeaders {
			return nil, fmt.Errorf("it has over %d files, or %d MiB of names: leave some out, as with .dockerignore", maxEntries, maxHeaders>>20)
		}
	}
}

// A cancellable reads until its context ends.
type cancellable struct {
	ctx context.Context
	r   io.Reader
}

func (c cancellable) Read(p []byte) (int, error) {
	if c.ctx.Err() != nil {
		return 0, context.Cause(c.ctx)
	}
	return c.r.Read(p)
}

// textBytes returns the size of its link and attributes. A stored index repeats those for each hard link.
func (e entry) textBytes() int {
	bytes := len(e.Link)
	for key, value := range e.Xattrs {
		bytes += len(key) + len(value)
	}
	return bytes
}

// weight returns its size in usual entries.
func (x index) weight() int {
	bytes := 0
	for name, e := range x {
		bytes += len(name) + e.textBytes()
	}
	return max(len(x), bytes/(maxHeaders/maxEntries))
}

// without returns the files that hides does not report, and the directories above those.
func (x index) without(ctx context.Context, hides func(name string) (bool, error)) (index, error) {
	kept := index{".": entry{Type: tar.TypeDir}}
	for _, name := range slices.Sorted(maps.Keys(x)) {
		if name == "." {
			continue
		}
		hidden, err := hides(name)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, err
		}
		for ; !hidden && kept[name].Type == 0; name = path.Dir(name) {
			kept[name] = x[name]
		}
	}
	return kept, nil
}

// resolve follows the links in a path, within the archive.
func (x index) resolve(name string) string {
	const maxLinks = 40
	done, rest := ".", strings.Split(relative(name), "/")
	for links := 0; len(rest) > 0; {
		next := relative(path.Join(done, rest[0]))
		if rest = rest[1:]; x[next].Type != tar.TypeSymlink || links == maxLinks {
			done = next
			if len(done) > maxPath { // No archive has such a path.
				break
			}
			continue
		}
		if links++; path.IsAbs(x[next].Link) {
			done = "."
		}
		rest = append(strings.Split(x[next].Link, "/"), rest...)
	}
	return done
}

var errNotFound = errors.New("is not found")

// A selection has the files that one COPY brings, by their paths from its destination.
type selection struct {
	files index
	// named are those that a source names itself, and single says that there is just one such, and nothing else.
	named  map[string]bool
	single bool
}

// choose applies Docker's rules: a directory stands for its contents, and a pattern may match nothing.
func (x index) choose(ctx context.Context, sources []string) (selection, error) {
	s, matched := selection{files: index{}, named: map[string]bool{}}, 0
	names, headers := slices.Sorted(maps.Keys(x)), 0
	add := func(name string, e entry) {
		if s.files[name].Type == 0 || e.textBytes() > s.files[name].textBytes() {
			headers += len(name) + e.textBytes()
		}
		s.files[name] = e
	}
	for _, source := range sources {
		if len(source) > maxPath {
			return s, fmt.Errorf("%.200q has over %d bytes", source, maxPath)
		}
		matches := []string{relative(source)}
		if _, literal := x[matches[0]]; !literal && strings.ContainsAny(source, "*?[") {
			if _, err := path.Match(source, ""); err != nil {
				return s, fmt.Errorf("%.200q: %w", source, err)
			}
			matches = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
				if ctx.Err() != nil {
					return false
				}
				ok, _ := path.Match(matches[0], name) // It has been checked.
				return !ok || name == "."
			})
		}
		for _, match := range matches {
			if ctx.Err() != nil {
				return s, context.Cause(ctx)
			} else if len(s.files) > maxEntries || headers > maxHeaders { // Sources that overlap, and links, multiply the archive's files.
				return s, fmt.Errorf("it copies over %d files, or %d MiB of names: use several instructions", maxEntries, maxHeaders>>20)
			}
			found := x.resolve(match)
			switch matched++; {
			case found == "." || x[found].Type == tar.TypeDir:
				prefix := strings.TrimPrefix(found+"/", "./")
				first, _ := slices.BinarySearch(names, prefix)
				for _, name := range names[first:] {
					if !strings.HasPrefix(name, prefix) {
						break
					} else if name != "." {
						add(name[len(prefix):], x[name])
					}
				}
			case x[found].Type != 0:
				add(path.Base(match), x[found])
				s.named[path.Base(match)] = true
			case x[match].Type != 0: // It is a link that leads nowhere.
				add(path.Base(match), x[match])
				s.named[path.Base(match)] = true
			default:
				return s, fmt.Errorf("%.200q %w", source, errNotFound)
			}
		}
	}
	s.single = matched == 1 && len(s.named) == 1
	return s, nil
}

// digest covers all that a COPY of s makes, but times.
func (s selection) digest() string {
	sum := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		e := s.files[name]
		fmt.Fprintf(sum, "%q %d %o %d %d %q %q %x %t\n", name, e.Type, e.Mode, e.UID, e.GID, e.Link, e.Xattrs, e.Sum, s.named[name])
	}
	return fmt.Sprintf("%x %t", sum.Sum(nil), s.single)
}

package volume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// An Image is a file system that volumes can start from.
type Image struct {
	file *os.File
	// Size is the least size of a volume on it.
	Size int64
	// Blocks is its content, which can be read until Close.
	Blocks page.Change
}

// MakeImage makes a file system of what fill puts in root, using the empty, private
// directory dir. It calls room with the bytes that it is about to write there itself.
func MakeImage(ctx context.Context, dir string, fill func(root string) error, room func(bytes int64) error) (*Image, error) {
	tree, path := filepath.Join(dir, "tree"), filepath.Join(dir, "disk")
	root := filepath.Join(tree, rootDir)
	if err := errors.Join(os.MkdirAll(root, 0o755), os.Chmod(root, 0o755), makeSpares(tree)); err != nil {
		return nil, err
	}
	if err := fill(root); err != nil {
		return nil, err
	}
	entries, bytes, err := measure(tree)
	if err = errors.Join(err, room(bytes)); err != nil {
		return nil, err
	}
	links, err := disguiseLinks(tree)
	if err != nil {
		return nil, err
	}
	notes, err := numberTimes(tree, links)
	if err != nil {
		return nil, err
	}
	const group = 128 << 20
	size := (max(bytes+bytes/12, entries*bytesPerInode*17/16) + 2*group) / group * group
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	m := &Image{file: file, Size: size, Blocks: page.Change{Space: Space, Data: file}}
	if err = file.Truncate(size); err == nil {
		// There is room for the group descriptors of the largest volume, so that growing moves nothing.
		err = mke2fs(ctx, path, group, ",resize_inode", fmt.Sprint(",resize=", MaxSize/page.Size), "-d", tree)
	}
	if err == nil {
		err = mendInodes(file, notes)
	}
	if err == nil && len(links) > 0 {
		err = repair(ctx, file) // It gives the links' entries their type.
	}
	if err == nil {
		m.Blocks.Written, err = dataIn(file)
	}
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// Close ends the reading of the image. Its directory stays.
func (m *Image) Close() error { return m.file.Close() }

// measure counts the files below dir, and more than the bytes that they take in a volume.
func measure(dir string) (entries, bytes int64, err error) {
	err = filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err == nil {
			entries, bytes = entries+1, bytes+int64(page.Ceil(uint64(info.Size())))+512
		}
		if n, _ := unix.Llistxattr(path, nil); n > 0 {
			bytes += page.Size
		}
		return err
	})
	return entries, bytes, err
}

// dataIn returns the parts of a file that are not holes.
func dataIn(file *os.File) (data page.Ranges, _ error) {
	for at := int64(0); ; {
		start, err := file.Seek(at, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return data, nil
		} else if err != nil {
			return nil, err
		}
		if at, err = file.Seek(start, unix.SEEK_HOLE); err != nil {
			return nil, err
		}
		at = int64(page.Ceil(uint64(at)))
		data = data.Append(page.Range{Start: page.Floor(uint64(start)), End: uint64(at)})
	}
}

// grow extends the image's file system on dev to size.
func grow(ctx context.Context, dev string, size int64) error {
	return e2fsprogs(ctx, "", "resize2fs", "-f", dev, strconv.FormatInt(size/page.Size, 10))
}

// An OnImage is the base of a volume that began as an image: the blocks that the
// volume has saved, over the image's. The image's are fetched only when they are read.
type OnImage struct {
	own, image page.Space
	// shown is the blocks of the image that own does not cover.
	shown page.Ranges
}

// NewOnImage returns own over image.
func NewOnImage(own, image page.Space) *OnImage {
	return &OnImage{own, image, image.Present().Subtract(own.Present())}
}

// Present implements [page.Space].
func (o *OnImage) Present() page.Ranges { return o.own.Present().Union(o.shown) }

// Read implements [page.Space].
func (o *OnImage) Read(ctx context.Context, p []byte, off uint64) error {
	clear(p)
	return o.Load(ctx, page.Ranges{span(p, off)}, func(data []byte, at uint64) error {
		copy(p[at-off:], data)
		return nil
	})
}

// Load implements [page.Space].
func (o *OnImage) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	if err := o.own.Load(ctx, want, put); err != nil {
		return err
	}
	return o.image.Load(ctx, o.shown.Intersect(want), put)
}

// Together implements [page.Space].
func (o *OnImage) Together(want page.Ranges) page.Ranges {
	return o.own.Together(want).Union(o.shown.Intersect(o.image.Together(o.shown.Intersect(want))))
}

// eager returns the part of r that is fetched even if nobody reads it.
func (f *fetcher) eager(r page.Range) page.Ranges {
	missing := f.disk.missing(r)
	if len(missing) == 0 {
		return nil
	}
	return missing.Subtract(f.shown)
}

// coverImage marks the blocks that a cut discards from an image. If they were
// absent from the cut, they would show the image again instead of zeros.
func (f *fetcher) coverImage(l *layout) {
	if len(l.Discarded) > 0 {
		l.Zeroed = l.Discarded.Intersect(f.image)
	}
}

// withZeros returns c with the pages of zeroed written as zeros.
func withZeros(c page.Change, zeroed page.Ranges) page.Change {
	if len(zeroed) > 0 {
		c.Data, c.Written = zeroPadded{c.Data, c.Written}, c.Written.Union(zeroed)
	}
	return c
}

// A zeroPadded reads zeros outside of has.
type zeroPadded struct {
	data io.ReaderAt
	has  page.Ranges
}

func (z zeroPadded) ReadAt(p []byte, off int64) (int, error) {
	clear(p)
	for _, r := range z.has.Intersect(page.Ranges{span(p, uint64(off))}) {
		if _, err := z.data.ReadAt(part(p, uint64(off), r), int64(r.Start)); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

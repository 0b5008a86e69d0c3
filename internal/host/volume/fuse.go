package volume

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	diskNode = fuse.FUSE_ROOT_ID + 1
	forever  = 1 << 30 // seconds for which the kernel may cache names and attributes
)

// diskFS is a FUSE file system in which every name is the disk.
type diskFS struct {
	fuse.RawFileSystem
	disk    *disk
	fetcher *fetcher
	history *history
	changes *counter
	// store writes to the disk. It may wait.
	store func(p []byte, off uint64) error
}

func (fs *diskFS) mount(path string) (*fuse.Server, error) {
	fs.RawFileSystem = fuse.NewDefaultRawFileSystem()
	return fuse.NewServer(fs, path, &fuse.MountOptions{
		Name:              ServerName,
		DirectMountStrict: true,
		DisableXAttrs:     true,
		MaxWrite:          1 << 20,
		// More than the loop device sends, so that waiting reads hold up nothing else.
		MaxBackground:     1024,
		ExtraCapabilities: fuse.CAP_ASYNC_DIO,
	})
}

func (fs *diskFS) attr(node uint64) fuse.Attr {
	if node == diskNode {
		return fuse.Attr{Ino: node, Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: fs.disk.size}
	}
	return fuse.Attr{Ino: node, Mode: unix.S_IFDIR | 0o700, Nlink: 2}
}

func (fs *diskFS) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	*out = fuse.EntryOut{NodeId: diskNode, Attr: fs.attr(diskNode), EntryValid: forever, AttrValid: forever}
	return fuse.OK
}

func (fs *diskFS) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{Attr: fs.attr(in.NodeId), AttrValid: forever}
	return fuse.OK
}

// StatFs gives the loop device its unit of discards.
func (fs *diskFS) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: page.Size, NameLen: 255}
	return fuse.OK
}

func (fs *diskFS) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES | fuse.FOPEN_NOFLUSH
	return fuse.OK
}

// check ends the server at a request that the loop device never makes.
func (fs *diskFS) check(off, n uint64) {
	if (off|n)%page.Size != 0 || off > fs.disk.size || n > fs.disk.size-off {
		die(errors.New("request is not for whole blocks of the volume"))
	}
}

func (fs *diskFS) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	fs.check(in.Offset, uint64(in.Size))
	p := buf[:in.Size]
	fs.history.note(span(p, in.Offset))
	must(fs.fetcher.read(p, in.Offset))
	return fuse.ReadResultData(p), fuse.OK
}

func (fs *diskFS) Write(_ <-chan struct{}, in *fuse.WriteIn, p []byte) (uint32, fuse.Status) {
	fs.check(in.Offset, uint64(len(p)))
	fs.history.note(span(p, in.Offset))
	must(onceThereIsRoom(func() error { return fs.store(p, in.Offset) }))
	fs.changes.add(uint64(len(p)))
	return uint32(len(p)), fuse.OK
}

// Fallocate serves discards and requests to write zeros.
func (fs *diskFS) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) == 0 {
		return fuse.ENOTSUP
	}
	fs.check(in.Offset, in.Length)
	must(fs.disk.discard(page.Range{Start: in.Offset, End: in.Offset + in.Length}))
	fs.changes.add(1)
	return fuse.OK
}

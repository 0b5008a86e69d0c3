//go:build linux

package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/moby/go-archive"
	"github.com/moby/go-archive/chrootarchive"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	// MaxBytes bounds the content of all layers of an image, and maxEntries their files.
	MaxBytes, maxEntries = 64 << 30, 2 << 20
	// maxName bounds a name, as Linux does. maxHeaders bounds the names and attributes of all entries, which are kept in memory.
	maxName, maxHeaders = unix.PathMax, 256 << 20
	// roomStep is how much is written between two looks at the disk, unless one file is larger.
	roomStep = 16 << 20
	// An id that an actor does not have becomes nobody.
	maxID, nobody = 1<<31 - 2, 65534
	xattrRecord   = "SCHILY.xattr."
)

// ErrXz refuses a stream that is compressed so. A dictionary of its own choice could take gigabytes.
var ErrXz = errors.New("it is compressed by xz, which Stet does not read: use gzip, zstd or bzip2")

// Decompress returns the content of a stream that may be compressed by gzip, zstd or bzip2.
func Decompress(r io.Reader) (io.ReadCloser, error) {
	buffered := bufio.NewReaderSize(r, 1<<20)
	magic, _ := buffered.Peek(10) // An error comes again with the first read.
	switch start := magic[:min(len(magic), 4)]; {
	case bytes.HasPrefix(magic, []byte("\xfd7zXZ\x00")):
		return nil, ErrXz
	case bytes.HasPrefix(magic, []byte("BZh")) && bytes.HasSuffix(magic, []byte("1AY&SY")):
		return io.NopCloser(bzip2.NewReader(buffered)), nil
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return gzip.NewReader(buffered)
	case bytes.Equal(start, []byte("\x28\xb5\x2f\xfd")), len(start) == 4 && start[0]>>4 == 5 && string(start[1:]) == "\x2a\x4d\x18": // or a skippable frame
		plain, err := zstd.NewReader(buffered, zstd.WithDecoderMaxWindow(128<<20))
		if err != nil {
			return nil, err
		}
		return plain.IOReadCloser(), nil
	}
	return io.NopCloser(buffered), nil
}

// Unpack applies the layers to the empty directory root, and verifies them. Only root may
// call it, and no other user may be able to reach the directory, which gets set-id files.
// Device nodes are left out. It calls room with the bytes that it is about to write.
func (m *Image) Unpack(ctx context.Context, root string, room func(bytes int64) error) error {
	u := &unpacker{ctx: ctx, root: root, room: room, devices: names{}}
	for i, layer := range m.layers {
		if err := u.apply(layer, m.diffIDs[i].Hex); err != nil {
			return fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	return nil
}

type unpacker struct {
	ctx  context.Context
	root string
	room func(bytes int64) error
	// granted is what is left of the room that was last asked for.
	bytes, entries, headers, granted int64
	// devices are those that were left out.
	devices names
	// xattrs says that some entry has had one.
	xattrs bool
}

// names is a set of paths, whose size does not depend on their lengths.
type names map[[sha256.Size]byte]bool

func keyOf(name string) [sha256.Size]byte { return sha256.Sum256([]byte(path.Join("/", name))) }

// A changeset is a layer that has been read and verified. Its whiteouts apply only to lower layers, wherever they stood in it.
type changeset struct {
	whiteouts, additions *spool
	// parents are the directories above its entries.
	added, parents names
}

func (u *unpacker) apply(layer blob, digest string) (err error) {
	c := changeset{added: names{}, parents: names{}}
	for _, s := range []**spool{&c.whiteouts, &c.additions} {
		if *s, err = newSpool(u.root); err != nil {
			return err
		}
		defer (*s).file.Close()
	}
	if err := u.read(layer, digest, c); err != nil {
		return err
	}
	if err := c.whiteouts.each(u.ctx, func(h *tar.Header) error { return u.whiteOut(h.Name, c.added) }); err != nil {
		return err
	}
	// Each file may take a block more than it does in the spool.
	size, err := c.additions.file.Seek(0, io.SeekCurrent)
	u.granted = 0
	if err = errors.Join(err, u.room(size+int64(len(c.added)+len(c.parents))*page.Size)); err != nil {
		return err
	}
	// The library works in a thread whose root is the image's, so no name or link leads outside.
	content := cancelable{u.ctx, bufio.NewReaderSize(c.additions.content(), 1<<20)}
	if _, err := chrootarchive.ApplyUncompressedLayer(u.root, content, &archive.TarOptions{}); err != nil {
		return err
	}
	return c.additions.each(u.ctx, u.correct)
}

func (u *unpacker) read(layer blob, digest string, c changeset) error {
	stored, err := layer.open()
	if err != nil {
		return err
	}
	defer stored.Close()
	plain, err := Decompress(stored)
	if err != nil {
		return err
	}
	defer plain.Close()
	sum := sha256.New()
	in := io.TeeReader(cancelable{u.ctx, plain}, sum)
	if err := u.filter(tar.NewReader(in), c); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, io.LimitReader(in, 16<<20)); err != nil { // padding
		return err
	}
	if digest != "" && hex.EncodeToString(sum.Sum(nil)) != digest {
		return errors.New("its content does not match its digest")
	}
	return errors.Join(c.whiteouts.finish(), c.additions.finish())
}

// filter sorts into c what an actor can have of a layer, within the limits.
func (u *unpacker) filter(in *tar.Reader, c changeset) error {
	for buf := make([]byte, 256<<10); ; {
		h, err := in.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = u.admit(h, c)
		}
		if err != nil {
			return err
		}
		dir, base := path.Split(path.Join("/", h.Name))
		switch {
		case h.Typeflag == tar.TypeXGlobalHeader:
		case isWhiteout(base):
			err = c.whiteouts.WriteHeader(&tar.Header{Name: dir + base})
		case h.Typeflag == tar.TypeChar, h.Typeflag == tar.TypeBlock, h.Typeflag == tar.TypeLink && u.devices[keyOf(h.Linkname)]:
			u.devices[keyOf(h.Name)] = true // It still replaces what was there.
			err = c.whiteouts.WriteHeader(&tar.Header{Name: dir + archive.WhiteoutPrefix + base})
		default:
			key := keyOf(h.Name)
			c.added[key] = true
			delete(u.devices, key)
			u.restrict(h)
			if err = c.additions.WriteHeader(h); err == nil {
				_, err = io.CopyBuffer(c.additions, struct{ io.Reader }{in}, buf)
			}
		}
		if err != nil {
			return fmt.Errorf("entry %.200q: %w", h.Name, err)
		}
	}
}

// restrict changes an entry to what an actor can have of it.
func (u *unpacker) restrict(h *tar.Header) {
	if h.Typeflag == tar.TypeGNUSparse || h.Typeflag == tar.TypeCont {
		h.Typeflag = tar.TypeReg
	}
	for _, id := range []*int{&h.Uid, &h.Gid} {
		if *id < 0 || *id > maxID {
			*id = nobody
		}
	}
	h.Format, h.Xattrs = tar.FormatPAX, nil //nolint:staticcheck // The writer would add them again.
	maps.DeleteFunc(h.PAXRecords, func(key, _ string) bool {
		name, ok := strings.CutPrefix(key, xattrRecord)
		return !ok || !KeepsAttribute(name)
	})
	u.xattrs = u.xattrs || len(h.PAXRecords) > 0
}

// KeepsAttribute reports whether an image's files can have an extended attribute of that name.
func KeepsAttribute(xattr string) bool {
	return strings.HasPrefix(xattr, "user.") || strings.HasPrefix(xattr, "system.posix_acl_") || xattr == "security.capability"
}

// admit holds an entry to the limits, and finds room for it in the spool.
func (u *unpacker) admit(h *tar.Header, c changeset) error {
	if len(h.Name) >= maxName || len(h.Linkname) >= maxName {
		return fmt.Errorf("entry %.200q has a name of over %d bytes", h.Name, maxName-1)
	}
	header := int64(len(h.Name) + len(h.Linkname) + len(h.Uname) + len(h.Gname))
	for key, value := range h.PAXRecords {
		if strings.HasPrefix(key, xattrRecord) {
			header += int64(len(key) + len(value))
		}
	}
	// A directory that has no entry is made too.
	for dir := path.Dir(path.Join("/", h.Name)); dir != "/" && !c.parents[keyOf(dir)]; dir = path.Dir(dir) {
		if c.parents[keyOf(dir)] = true; !c.added[keyOf(dir)] {
			u.entries++
		}
	}
	size := min(max(h.Size, 0), MaxBytes+1)
	u.bytes, u.entries, u.headers = u.bytes+size, u.entries+1, u.headers+header
	if u.bytes > MaxBytes || u.entries > maxEntries || u.headers > maxHeaders {
		return fmt.Errorf("the image is over the limit of %d GiB, %d files, or %d MiB of names and attributes", MaxBytes>>30, maxEntries, maxHeaders>>20)
	}
	need := size + header + page.Size
	if need > u.granted {
		u.granted = max(need, roomStep)
		if err := u.room(u.granted); err != nil {
			return err
		}
	}
	u.granted -= need
	return u.ctx.Err()
}

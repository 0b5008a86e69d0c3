package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/moby/go-archive"
	"github.com/moby/go-archive/chrootarchive"
	"golang.org/x/sys/unix"
)

const (
	// MaxBytes bounds the content of all layers of an image, and maxEntries their files.
	MaxBytes, maxEntries = 64 << 30, 2 << 20
	// keepFree is what an image must leave of the disk on which it is unpacked.
	keepFree = 1 << 30
	// An id that an actor does not have becomes nobody.
	maxID, nobody = 65535, 65534
	xattrRecord   = "SCHILY.xattr."
)

// Decompress returns the content of a stream that may be compressed by gzip or zstd.
func Decompress(r io.Reader) (io.ReadCloser, error) {
	buffered := bufio.NewReaderSize(r, 1<<20)
	switch start, _ := buffered.Peek(4); { // An error comes again with the first read.
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return gzip.NewReader(buffered)
	case bytes.Equal(start, []byte("\x28\xb5\x2f\xfd")):
		plain, err := zstd.NewReader(buffered, zstd.WithDecoderMaxWindow(128<<20))
		if err != nil {
			return nil, err
		}
		return plain.IOReadCloser(), nil
	}
	return io.NopCloser(buffered), nil
}

// CheckRoom returns an error unless the disk that holds dir can spare so many bytes.
func CheckRoom(dir string, bytes int64) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return err
	}
	if int64(disk.Bavail)*disk.Bsize-bytes < keepFree {
		return errors.New("the worker's disk has no room for the image")
	}
	return nil
}

// Unpack applies the layers to the empty directory root, and verifies them. Only root may
// call it, and no other user may be able to reach the directory, which gets set-id files.
// Device nodes are left out.
func (m *Image) Unpack(ctx context.Context, root string) error {
	u := &unpacker{ctx: ctx, root: root}
	for i, layer := range m.layers {
		if err := u.apply(layer, m.diffIDs[i].Hex); err != nil {
			return fmt.Errorf("layer %d: %w", i+1, err)
		}
	}
	return nil
}

type unpacker struct {
	ctx            context.Context
	root           string
	bytes, entries int64
}

func (u *unpacker) apply(layer blob, digest string) error {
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

	r, w := io.Pipe()
	filtered := make(chan error, 1)
	go func() {
		sum, out := sha256.New(), bufio.NewWriterSize(w, 1<<20)
		in := io.TeeReader(plain, sum)
		err := u.filter(tar.NewReader(in), tar.NewWriter(out))
		if err == nil {
			_, err = io.Copy(io.Discard, io.LimitReader(in, 16<<20)) // padding
		}
		if err == nil && hex.EncodeToString(sum.Sum(nil)) != digest {
			err = errors.New("its content does not match its digest")
		}
		if err == nil {
			err = out.Flush()
		}
		w.CloseWithError(err)
		filtered <- err
	}()
	// The library works in a thread whose root is the image's, so no name or link leads outside.
	_, err = chrootarchive.ApplyUncompressedLayer(u.root, bufio.NewReaderSize(r, 1<<20), &archive.TarOptions{})
	r.Close()
	if cause := <-filtered; cause != nil && !errors.Is(cause, io.ErrClosedPipe) {
		return cause
	}
	return err
}

// filter passes on what an actor can have of a layer, within the limits.
func (u *unpacker) filter(in *tar.Reader, out *tar.Writer) error {
	for buf := make([]byte, 256<<10); ; {
		h, err := in.Next()
		if errors.Is(err, io.EOF) {
			return out.Close()
		}
		if err == nil {
			err = u.admit(h)
		}
		if err != nil {
			return err
		}
		switch h.Typeflag {
		case tar.TypeChar, tar.TypeBlock, tar.TypeXGlobalHeader:
			continue
		case tar.TypeGNUSparse:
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
			return !ok || !strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, "system.posix_acl_") && name != "security.capability"
		})
		if err := out.WriteHeader(h); err != nil {
			return fmt.Errorf("entry %.200q: %w", h.Name, err)
		}
		if _, err := io.CopyBuffer(out, struct{ io.Reader }{in}, buf); err != nil {
			return err
		}
	}
}

func (u *unpacker) admit(h *tar.Header) error {
	u.bytes, u.entries = u.bytes+min(max(h.Size, 0), MaxBytes+1), u.entries+1
	switch {
	case u.bytes > MaxBytes || u.entries > maxEntries:
		return fmt.Errorf("the image is over the limit of %d GiB or %d files", MaxBytes>>30, maxEntries)
	case h.Size > 1<<20 || u.entries%64 == 0:
		return errors.Join(u.ctx.Err(), CheckRoom(u.root, h.Size))
	}
	return nil
}

package export

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"math"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/format"
)

const (
	maxHeader = 4 << 20
	// maxGeneration leaves room for all later ones in a number that JSON keeps exact.
	maxGeneration = 1 << 52
	// spareBytes is what a file may hold for its output, state and host files.
	spareBytes = 8 << 30
)

// ErrTooLarge means that a file holds more than [Reader.Room].
var ErrTooLarge = errors.New("the file is too large")

// A Reader reads one file. What is wrong with that gives an [ErrInvalid].
//
// It checks the file's structure, and that names nothing in the store. But nothing can check that the file system and the kernel state
// in it are safe to restore. So the caller must trust [Reader.Signer], or whoever has brought the file.
type Reader struct {
	// Header is set by [Reader.ReadHeader].
	Header Header
	// Room is how many more bytes may be stored.
	Room int64

	chunks *chunkReader
	buffer bytes.Buffer
	// plausible is how many more bytes an actor with the header's limits can have.
	plausible int64
}

// NewReader reads who has signed a file.
func NewReader(r io.Reader) (*Reader, error) {
	chunks, err := newChunkReader(r)
	return &Reader{chunks: chunks, Room: math.MaxInt64, plausible: maxHeader}, err
}

// Signer returns the public key with which all that is read has been signed, in hexadecimal.
func (r *Reader) Signer() string { return hex.EncodeToString(r.chunks.signer) }

// ReadHeader reads and checks the header.
func (r *Reader) ReadHeader() error {
	data, err := r.item(maxHeader)
	if err != nil {
		return err
	}
	h, d := &r.Header, json.NewDecoder(bytes.NewReader(data))
	d.DisallowUnknownFields() // One may be a limit, without which the actor must not run.
	if err := d.Decode(h); err != nil || h.Version > version.Current {
		return invalid("it is from a newer release (version %d, %v): upgrade the cluster", h.Version, err)
	}
	h.Spec.Memory = h.Footprint.MemoryToRestore(h.Spec.Memory) // So that a quota counts it.
	if err := errors.Join(h.Spec.Validate(), spec.ValidateName(h.FirstName)); err != nil {
		return invalid("%v", err)
	}
	within := func(size, most int64) bool { return 0 <= size && size <= most }
	if image := h.Image; h.Generation == 0 || h.Generation > maxGeneration || !within(image.Size, image.DiskSize) || !within(image.DiskSize, spec.MaxDisk) ||
		!within(h.Footprint.Memory, 2*spec.MaxMemory) || !within(h.Footprint.Disk, 4*spec.MaxDisk) ||
		h.Spec.Image != "" && (!spec.IsImageID(image.ID) || image.Config.Validate() != nil) {
		return invalid("its header makes no sense")
	}
	r.plausible = 2*(h.Spec.Memory+h.Spec.Disk+h.Image.DiskSize) + spareBytes
	return nil
}

// item returns the next one, which lasts until the next call.
func (r *Reader) item(limit int) ([]byte, error) {
	var size uint32
	err := binary.Read(r.chunks, binary.LittleEndian, &size)
	r.Room, r.plausible = r.Room-int64(size), r.plausible-max(int64(size), page.Size) // Each takes some memory, however small it is.
	switch r.buffer.Reset(); {
	case err != nil:
	case int(size) > limit || r.plausible < 0:
		err = invalid("it holds more than its actor's limits allow")
	case r.Room < 0:
		err = ErrTooLarge
	default:
		_, err = io.CopyN(&r.buffer, r.chunks, int64(size))
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // One that is wrapped is a failure to read.
		err = invalid("a part of it is missing")
	}
	return r.buffer.Bytes(), err
}

// record decodes the next item, and reports whether that was not the end of a list.
func (r *Reader) record(limit int, v any) (bool, error) {
	data, err := r.item(limit)
	if err != nil || len(data) == 0 {
		return false, err
	}
	if err := format.DecodeRecordUpTo(uint64(limit), data, v); err != nil {
		return false, invalid("%v", err)
	}
	return true, nil
}

// pages is a [snapshot.Copy] of the next generation.
func (r *Reader) pages(add func(content []byte) (format.Ref, error)) (format.Index, error) {
	frames, err := r.frames(add)
	if err != nil {
		return nil, err
	}
	var stored format.StoredLayer
	if _, err := r.record(format.MaxRecord/2, &stored); err != nil {
		return nil, err
	}
	index, err := stored.Index()
	index = format.Index{}.Under(index, true).WithFrames(func(f *format.Frame) *format.Frame {
		if f.Offset >= uint64(len(frames)) || frames[f.Offset].Pages != f.Pages {
			err = errors.New("its index names a frame that it lacks")
			return f
		}
		return frames[f.Offset]
	})
	if err != nil {
		return nil, invalid("%v", err)
	}
	return index, nil
}

func (r *Reader) frames(add func(content []byte) (format.Ref, error)) (frames []*format.Frame, _ error) {
	scratch := format.FrameBuffers.Get()
	defer format.FrameBuffers.Put(scratch)
	for {
		data, err := r.item(2 + format.FrameBytes)
		if err != nil || len(data) == 0 {
			return frames, err
		}
		if len(data) <= 2 || data[0] > format.FramePages || len(data)-2 > int(data[0])*page.Size {
			return nil, invalid("frame %d is malformed", len(frames))
		}
		f := &format.Frame{Pages: uint32(data[0]), Codec: format.Codec(data[1])}
		if _, err := f.Decode(data[2:], scratch); err != nil {
			return nil, invalid("frame %d does not hold its pages", len(frames))
		}
		if f.Ref, err = add(data[2:]); err != nil {
			return nil, err
		}
		frames = append(frames, f)
	}
}

// end returns nil if the file has no more items, and is whole.
func (r *Reader) end() error {
	n, err := io.Copy(io.Discard, io.LimitReader(r.chunks, 1))
	if n > 0 {
		return invalid("it holds more than its actor")
	}
	return err
}

package export

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
)

// A file is magic, its signer's public key, and chunks. A chunk is its length, so many bytes, and a signature
// of all that precedes that, other signatures aside. The last is empty. So a reader passes on no byte that the signer has not vouched for.

const (
	magic      = "stet-export-1\n"
	chunkBytes = 1 << 20
)

// ErrInvalid means that a file is not a whole and unaltered export.
var ErrInvalid = errors.New("the file cannot be imported")

func invalid(why string, args ...any) error {
	return fmt.Errorf("%w: %.300s", ErrInvalid, fmt.Sprintf(why, args...))
}

// A chunkWriter must be closed, or its file counts as cut short.
type chunkWriter struct {
	w   io.Writer
	key ed25519.PrivateKey
	sum hash.Hash
	// start is what goes before the next chunk, and open that chunk's content so far.
	start, open []byte
}

func newChunkWriter(w io.Writer, key ed25519.PrivateKey) *chunkWriter {
	return &chunkWriter{w: w, key: key, sum: sha256.New(), start: slices.Concat([]byte(magic), key.Public().(ed25519.PublicKey))}
}

func (c *chunkWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		more := min(len(p)-n, chunkBytes-len(c.open))
		if c.open, n = append(c.open, p[n:n+more]...), n+more; len(c.open) == chunkBytes {
			err = c.flush()
		}
	}
	return n, err
}

func (c *chunkWriter) flush() error {
	out := append(binary.LittleEndian.AppendUint32(c.start, uint32(len(c.open))), c.open...)
	c.sum.Write(out)
	out = append(out, ed25519.Sign(c.key, c.sum.Sum(nil))...)
	c.start, c.open = out[:0], c.open[:0]
	_, err := c.w.Write(out)
	return err
}

func (c *chunkWriter) Close() error {
	if len(c.open) > 0 {
		if err := c.flush(); err != nil {
			return err
		}
	}
	return c.flush()
}

// A chunkReader gives [io.EOF] only at the end of a whole file.
type chunkReader struct {
	r              io.Reader
	signer         ed25519.PublicKey
	sum            hash.Hash
	offset         int64
	buffer, unread []byte
	err            error
}

func newChunkReader(r io.Reader) (*chunkReader, error) {
	c := &chunkReader{r: r, sum: sha256.New()}
	start, err := c.take(len(magic) + ed25519.PublicKeySize)
	if errors.Is(err, ErrInvalid) || err == nil && string(start[:len(magic)]) != magic {
		return nil, invalid("it is not from stet export")
	}
	c.sum.Write(start)
	c.signer = slices.Clone(start[len(magic):])
	return c, err
}

// take reads so many bytes, which last until its next call.
func (c *chunkReader) take(size int) ([]byte, error) {
	c.buffer = slices.Grow(c.buffer[:0], size)[:size]
	n, err := io.ReadFull(c.r, c.buffer)
	if c.offset += int64(n); err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // One that is wrapped is a failure to read.
		err = invalid("it is cut short after %d bytes", c.offset)
	}
	return c.buffer, err
}

func (c *chunkReader) Read(p []byte) (int, error) {
	if len(c.unread) == 0 && c.err == nil {
		c.unread, c.err = c.next()
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, c.err
}

func (c *chunkReader) next() ([]byte, error) {
	damaged := invalid("it is damaged after byte %d", c.offset)
	length, err := c.take(4)
	if err != nil {
		return nil, err
	}
	c.sum.Write(length)
	size := int(binary.LittleEndian.Uint32(length))
	if size > chunkBytes {
		return nil, damaged
	}
	chunk, err := c.take(size + ed25519.SignatureSize)
	if err != nil {
		return nil, err
	}
	if c.sum.Write(chunk[:size]); !ed25519.Verify(c.signer, c.sum.Sum(nil), chunk[size:]) {
		return nil, damaged
	}
	if size > 0 {
		return chunk[:size], nil
	}
	if _, err := io.ReadFull(c.r, make([]byte, 1)); err != nil {
		return nil, err
	}
	return nil, invalid("it goes on after its end, at byte %d", c.offset)
}

package sigv4

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// ErrChunk means that an aws-chunked body is malformed or cut short.
var ErrChunk = errors.New("malformed aws-chunked body")

const maxTrailers = 8

// A ChunkReader decodes an aws-chunked body. Its bytes can be trusted only once it has
// returned [io.EOF].
type ChunkReader struct {
	// Trailer holds the trailing headers after EOF.
	Trailer http.Header

	r       *bufio.Reader
	sig     *Signature // nil if the chunks are unsigned
	trailed bool
	hash    hash.Hash
	claimed string // the signature of the current chunk
	left    uint64 // of the current chunk
	err     error
}

// Chunks returns a decoder of body, or nil if the payload is not chunked.
func (s *Signature) Chunks(body io.Reader) *ChunkReader {
	c := &ChunkReader{Trailer: http.Header{}}
	switch s.Payload {
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER":
		c.trailed = true
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		c.trailed, c.sig = true, s
	case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD":
		c.sig = s
	default:
		return nil
	}
	c.r, c.hash = bufio.NewReader(body), sha256.New()
	return c
}

func (c *ChunkReader) Read(p []byte) (n int, err error) {
	if c.err == nil && c.left == 0 {
		c.err = c.begin()
	}
	if c.err != nil {
		return 0, c.err
	}
	n, err = c.r.Read(p[:min(uint64(len(p)), c.left)])
	if c.sig != nil {
		c.hash.Write(p[:n])
	}
	if c.left -= uint64(n); c.left == 0 {
		c.err = c.end()
	} else if err != nil {
		c.err = broken(err)
	}
	return n, c.err
}

// broken does not wrap err, which may be an EOF that must not pass for the body's end.
func broken(err error) error { return fmt.Errorf("%w: %s", ErrChunk, err.Error()) }

func (c *ChunkReader) line() (string, error) {
	line, err := c.r.ReadSlice('\n')
	if err != nil {
		return "", broken(err)
	}
	return strings.TrimRight(string(line), "\r\n"), nil
}

func (c *ChunkReader) begin() error {
	line, err := c.line()
	if err != nil {
		return err
	}
	size, claimed, _ := strings.Cut(line, ";chunk-signature=")
	c.claimed = claimed
	if c.left, err = strconv.ParseUint(size, 16, 63); err != nil {
		return ErrChunk
	}
	if c.left > 0 {
		return nil
	}
	if err := c.verify(); err != nil {
		return err
	}
	return c.trailers()
}

func (c *ChunkReader) end() error {
	if line, err := c.line(); err != nil || line != "" {
		return ErrChunk
	}
	return c.verify()
}

func (c *ChunkReader) verify() error {
	if c.sig != nil && !c.sig.matches(c.claimed, algorithm+"-PAYLOAD", c.sig.last, digest(""), hex.EncodeToString(c.hash.Sum(nil))) {
		return ErrSignature
	}
	c.hash.Reset()
	return nil
}

// trailers reads to the end of the body. Clients differ in where they put empty lines.
func (c *ChunkReader) trailers() error {
	var text, claimed string
	for range maxTrailers {
		if _, err := c.r.Peek(1); errors.Is(err, io.EOF) {
			if c.sig != nil && c.trailed && !c.sig.matches(claimed, algorithm+"-TRAILER", c.sig.last, digest(text)) {
				return ErrSignature
			}
			return io.EOF
		}
		line, err := c.line()
		if err != nil {
			return err
		}
		switch name, value, ok := strings.Cut(line, ":"); {
		case line == "":
		case !ok || !c.trailed:
			return ErrChunk
		case name == "x-amz-trailer-signature":
			claimed = strings.TrimSpace(value)
		default:
			text += line + "\n"
			c.Trailer.Add(name, strings.TrimSpace(value))
		}
	}
	return ErrChunk
}

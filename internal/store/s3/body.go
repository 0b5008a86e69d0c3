package s3

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/sigv4"
)

const checksumPrefix = "X-Amz-Checksum-"

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	nvme       = crc64.MakeTable(0x9a6c9329ac4bc9b5)

	checksums = map[string]func() hash.Hash{
		"Content-Md5":                md5.New,
		checksumPrefix + "Crc32":     func() hash.Hash { return crc32.NewIEEE() },
		checksumPrefix + "Crc32c":    func() hash.Hash { return crc32.New(castagnoli) },
		checksumPrefix + "Crc64nvme": func() hash.Hash { return crc64.New(nvme) },
		checksumPrefix + "Sha1":      sha1.New,
		checksumPrefix + "Sha256":    sha256.New,
	}

	errIncomplete = &apiError{http.StatusBadRequest, "IncompleteBody", "the body is not of the stated length"}
)

// A body is a request's decoded payload. It withholds its last bytes unless the length and
// every checksum are right, so that whoever has read them all may keep them.
type body struct {
	size, left int64
	r          io.Reader
	chunks     *sigv4.ChunkReader
	header     http.Header
	sums       map[string]hash.Hash // by the header or trailer that holds the expected value
	signed     hash.Hash
	payload    string
}

func (q *request) openBody(limit int64) (*body, error) {
	b := &body{size: q.r.ContentLength, r: q.input(), header: q.r.Header, sums: map[string]hash.Hash{}, payload: q.sig.Payload}
	if b.chunks = q.sig.Chunks(b.r); b.chunks != nil {
		var err error
		if b.size, err = strconv.ParseInt(b.header.Get("X-Amz-Decoded-Content-Length"), 10, 64); err != nil {
			b.size = -1
		}
		b.r = b.chunks
	} else if b.payload != sigv4.Unsigned {
		if sum, err := hex.DecodeString(b.payload); err != nil || len(sum) != sha256.Size {
			return nil, invalid("x-amz-content-sha256 is neither a digest nor a known encoding")
		}
		b.signed = sha256.New()
	}
	switch {
	case b.size < 0:
		return nil, &apiError{http.StatusLengthRequired, "MissingContentLength", "the length of the body must be stated"}
	case b.size > limit:
		return nil, catalog.ErrTooLarge
	}
	b.left = b.size
	for name := range b.header {
		if newHash := checksums[name]; newHash != nil {
			b.sums[name] = newHash()
		} else if kind, ok := strings.CutPrefix(name, checksumPrefix); ok && kind != "Algorithm" && kind != "Type" {
			return nil, unsupported("the checksum " + kind)
		}
	}
	if name := http.CanonicalHeaderKey(b.header.Get("X-Amz-Trailer")); name != "" {
		if checksums[name] == nil || b.chunks == nil {
			return nil, unsupported("the trailer " + name)
		}
		b.sums[name] = checksums[name]()
	}
	if b.size == 0 {
		return b, b.verify()
	}
	return b, nil
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.r.Read(p[:min(int64(len(p)), b.left)])
	for _, h := range b.sums {
		h.Write(p[:n])
	}
	if b.signed != nil {
		b.signed.Write(p[:n])
	}
	b.left -= int64(n)
	switch {
	case b.left == 0 && (err == nil || errors.Is(err, io.EOF)):
		err = b.verify()
	case err != nil:
		err = bodyError(err)
	}
	if err != nil {
		b.left, b.r = 1, failedReader{err}
		return 0, err
	}
	return n, nil
}

type failedReader struct{ err error }

func (f failedReader) Read([]byte) (int, error) { return 0, f.err }

func bodyError(err error) error {
	if errors.Is(err, sigv4.ErrSignature) {
		return err
	}
	return errIncomplete
}

func (b *body) verify() error {
	if _, err := io.ReadFull(b.r, make([]byte, 1)); !errors.Is(err, io.EOF) {
		return bodyError(err)
	}
	if b.signed != nil && !strings.EqualFold(hex.EncodeToString(b.signed.Sum(nil)), b.payload) {
		return &apiError{http.StatusBadRequest, "XAmzContentSHA256Mismatch", "the body is not the one that was signed"}
	}
	for name, h := range b.sums {
		claimed := b.header.Get(name)
		if claimed == "" && b.chunks != nil {
			claimed = b.chunks.Trailer.Get(name)
		}
		if sum, err := base64.StdEncoding.DecodeString(claimed); err != nil || len(sum) != h.Size() {
			return &apiError{http.StatusBadRequest, "InvalidDigest", name + " is missing or malformed"}
		} else if !bytes.Equal(sum, h.Sum(nil)) {
			return &apiError{http.StatusBadRequest, "BadDigest", name + " does not match the body"}
		}
	}
	return nil
}

// echo repeats the checksums that were verified.
func (b *body) echo(to http.Header) {
	for name, h := range b.sums {
		if strings.HasPrefix(name, checksumPrefix) {
			to.Set(name, base64.StdEncoding.EncodeToString(h.Sum(nil)))
		}
	}
}

func (q *request) readXML(v any) error {
	b, err := q.openBody(maxXML)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(b)
	if err == nil && xml.Unmarshal(data, v) != nil {
		return errXML
	}
	return err
}

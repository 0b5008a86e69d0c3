package gateway

import (
	"io"
	"net/http"
	"sync"
)

// maxKept is how much of a request's body is kept until the actor has shown which HTTP it speaks.
const maxKept = 64 << 10

// A body is that of a client's request. A second reader can take it over from its start. Goroutines may share it.
type body struct {
	source io.Reader
	// reading is held while source is read, and taken before mu.
	reading sync.Mutex

	mu  sync.Mutex
	err error
	// kept has all that was read, unless forgotten is set. Only current may read on.
	kept      []byte
	forgotten bool
	current   *bodyReader
}

// forget says that no other reader will follow.
func (b *body) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forgotten = true
}

// rewind dismisses the present reader, unless another could not have all that it has had.
func (b *body) rewind() (ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.forgotten {
		b.current = nil
	}
	return !b.forgotten
}

// reader returns the first, or after rewind the next.
func (b *body) reader() io.Reader {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.current = &bodyReader{body: b}
	return b.current
}

type bodyReader struct {
	*body
	// offset is in kept.
	offset int
}

func (r *bodyReader) Read(p []byte) (n int, _ error) {
	r.reading.Lock()
	defer r.reading.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.current != r:
		return 0, http.ErrBodyReadAfterClose
	case r.offset < len(r.kept):
		n = copy(p, r.kept[r.offset:])
		r.offset += n
		return n, nil
	case r.err != nil:
		return 0, r.err
	}
	r.mu.Unlock()
	n, err := r.source.Read(p)
	r.mu.Lock()
	if r.err = err; r.current == r && (r.forgotten || len(r.kept)+n > maxKept) {
		r.kept, r.forgotten = nil, true
	} else {
		r.kept = append(r.kept, p[:n]...)
	}
	r.offset = len(r.kept)
	return n, r.err
}

package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect"
)

// Open returns a file's contents as they arrive. A read fails if a failover comes before their end.
func (f Files) Open(ctx context.Context, path string) (contents io.ReadCloser, err error) {
	err = f.client.exchange(about(ctx, f.actor), http.MethodGet, f.content(path, nil), nil, func(body io.ReadCloser) error {
		contents = body
		return nil
	})
	return contents, err
}

// keptUpload is how much of a stream is kept, so that it can be sent again.
const keptUpload = 4 << 20

// Upload is [Files.Write] for a stream, and gives the file metadata. If it is interrupted after the first 4 MiB,
// as by a failover, it fails with [connect.CodeAborted].
func (f Files) Upload(ctx context.Context, path string, data io.Reader, metadata map[string]string) error {
	head, err := io.ReadAll(io.LimitReader(data, keptUpload))
	if err != nil {
		return unreadable(err)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	rest := &tail{from: data, fail: fail}
	_, err = f.client.plain(about(ctx, f.actor), http.MethodPut, f.content(path, metadata), func() io.Reader {
		if len(head) < keptUpload {
			return bytes.NewReader(head)
		}
		return io.MultiReader(bytes.NewReader(head), rest.next())
	})
	return err
}

func unreadable(err error) error {
	return plainError{connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("read the contents: %w", err))}
}

var errNotKept = plainError{connect.NewError(connect.CodeAborted, errors.New("the upload was interrupted: send it again"))}

// A tail is the part of a stream that only one attempt can send.
type tail struct {
	from io.Reader
	fail func(error)

	mu      sync.Mutex
	attempt int
	begun   bool
}

// next returns the reader for a new attempt. Those of earlier ones, which may still be at work, get nothing more.
func (t *tail) next() io.Reader {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.attempt++; t.begun {
		t.fail(errNotKept)
		return tailReader{t, 0}
	}
	return tailReader{t, t.attempt}
}

type tailReader struct {
	*tail
	of int
}

func (r tailReader) Read(p []byte) (int, error) {
	r.mu.Lock()
	current := r.of == r.attempt
	r.begun = r.begun || current
	r.mu.Unlock()
	if !current {
		return 0, errNotKept
	}
	n, err := r.from.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		r.fail(unreadable(err))
	}
	return n, err
}

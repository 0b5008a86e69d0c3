package blob_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A pipeListener takes connections that stay within a test's bubble.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn := <-l.conns; conn != nil {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { return nil }

// bucketInBubble is bucketOn for a test whose time is synthetic.
func bucketInBubble(t *testing.T, serve http.HandlerFunc) blob.Store {
	listener, server := pipeListener{conns: make(chan net.Conn)}, &http.Server{Handler: tagged(serve)}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		time.Sleep(time.Minute) // Probes end.
		listener.conns <- nil
		server.Close()
	})
	s, err := blob.NewS3(blob.Config{
		Endpoints: []string{"http://store.invalid"}, Bucket: "b", AccessKey: "key", SecretKey: "secret",
		Detour: func(context.Context, string) (net.Conn, bool, error) {
			near, far := net.Pipe()
			listener.conns <- far
			return near, true, nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestNoCallWaitsForEverForASilentServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := bucketInBubble(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.URL.Path == "/b/half" {
				_, _ = w.Write([]byte("half"))
				w.(http.Flusher).Flush()
			}
			<-r.Context().Done()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for name, call := range map[string]func() error{
			"delete":      func() error { return s.Delete(ctx, "key") },
			"put":         func() error { _, err := s.Put(ctx, "key", []byte("data"), blob.Condition{}); return err },
			"get":         func() error { _, _, err := s.Get(ctx, "key"); return err },
			"half of get": func() error { _, _, err := s.Get(ctx, "half"); return err },
			"read":        func() error { return s.ReadAt(ctx, "key", make([]byte, 4), 0) },
		} {
			began := time.Now()
			if err := call(); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) > 15*time.Second {
				t.Errorf("%s: got %v after %v", name, err, time.Since(began))
			}
		}
	})
}

func TestACallThatAdvancesGetsAllItsTime(t *testing.T) {
	const piece, pieces = 64 << 10, 30
	synctest.Test(t, func(t *testing.T) {
		s := bucketInBubble(t, func(w http.ResponseWriter, r *http.Request) {
			for range pieces {
				time.Sleep(5 * time.Second)
				if r.Method == http.MethodPut {
					_, _ = io.CopyN(io.Discard, r.Body, piece)
				} else {
					_, _ = w.Write(make([]byte, piece))
				}
			}
		})
		_, putErr := s.Put(t.Context(), "key", make([]byte, piece*pieces), blob.Condition{})
		if data, _, err := s.Get(t.Context(), "key"); putErr != nil || err != nil || len(data) != piece*pieces {
			t.Errorf("the put gave %v, and the get %d bytes and %v", putErr, len(data), err)
		}
	})
}

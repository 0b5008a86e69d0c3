package cork_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/base/cork"
)

type counted struct {
	net.Conn
	writes *atomic.Int64
}

func (c counted) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestABodyArrivesWholeInFewWrites(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	}))
	defer server.Close()
	var writes atomic.Int64
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return counted{conn, &writes}, err
	}
	client := http.Client{Transport: &http.Transport{DialTLSContext: cork.Dialer(dial, server.Client().Transport.(*http.Transport).TLSClientConfig)}}
	for _, size := range []int{0, 1, 16 << 10, 256 << 10, 4<<20 + 1} {
		sent := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		resp, err := client.Post(server.URL, "", bytes.NewReader(sent))
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(resp.Body)
		if resp.Body.Close(); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("%d bytes came back as %d: %v", size, len(got), err)
		}
	}
	if n := writes.Load(); n > 40 {
		t.Errorf("%d writes", n)
	}
}

package cork

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestATransportKeepsOnlyConnectionsThatAreFitForTheNextRequest(t *testing.T) {
	hung := make(chan context.CancelFunc, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/refuse":
			w.WriteHeader(http.StatusInsufficientStorage)
		case "/hang":
			(<-hung)()
			<-r.Context().Done()
		default:
			body, _ := io.ReadAll(r.Body)
			_, _ = w.Write(body)
		}
	}))
	defer server.Close()
	var dials atomic.Int64
	transport := &Transport{MaxIdle: 1, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		return (&net.Dialer{}).DialContext(ctx, network, addr)
	}}
	defer transport.CloseIdleConnections()
	post := func(ctx context.Context, path string, body []byte, read int64) (status int, answer []byte, _ error) {
		req, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, bytes.NewReader(body))
		resp, err := transport.RoundTrip(req)
		if err != nil {
			return 0, nil, err
		}
		defer resp.Body.Close()
		answer, err = io.ReadAll(io.LimitReader(resp.Body, read))
		return resp.StatusCode, answer, err
	}
	echo := func(after string, wantDials int64) {
		t.Helper()
		for _, size := range []int{0, 1, chunk / 3, chunk} {
			body := bytes.Repeat([]byte("abc"), size)
			if _, got, err := post(t.Context(), "/", body, 1<<30); err != nil || !bytes.Equal(got, body) || dials.Load() != wantDials {
				t.Fatalf("after %s: %d of %d bytes, %d dials, %v", after, len(got), len(body), dials.Load(), err)
			}
		}
	}
	echo("the start", 1)
	_, _, _ = post(t.Context(), "/", []byte("whole"), 5)
	echo("an answer that was read to its last byte", 1)
	_, _, _ = post(t.Context(), "/", []byte("half"), 2)
	echo("an answer that was half read", 2)
	server.CloseClientConnections()
	echo("the server closed it", 3)
	ctx, cancel := context.WithCancel(t.Context())
	hung <- cancel
	if _, _, err := post(ctx, "/hang", nil, 0); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	echo("a call was given up", 4)
	if status, _, err := post(t.Context(), "/refuse", make([]byte, 32<<20), 0); status != http.StatusInsufficientStorage {
		t.Fatalf("an early refusal gives %d, %v", status, err)
	}
	echo("an early refusal", 5)
}

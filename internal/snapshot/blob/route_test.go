package blob_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// tagged gives a server's answers a tag, unless it sets or deletes that itself.
func tagged(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"tag"`)
		serve(w, r)
	}
}

func bucketOn(t *testing.T, servers ...http.HandlerFunc) blob.Store {
	cfg := blob.Config{Bucket: "b", AccessKey: "a", SecretKey: "s"}
	for _, handler := range servers {
		server := httptest.NewServer(tagged(handler))
		t.Cleanup(server.Close)
		cfg.Endpoints = append(cfg.Endpoints, server.URL)
	}
	s, err := blob.NewS3(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestCallsGoToTheNodeThatHoldsTheKey(t *testing.T) {
	var forwarded atomic.Int64
	node := func(seats string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(blob.GroupsHeader, seats)
			if seats[blob.GroupOf(strings.TrimPrefix(r.URL.Path, "/"), len(seats))] != blob.Leads {
				forwarded.Add(1)
			}
		}
	}
	s := bucketOn(t, node("Lf-"), node("-Lf"), node("f-L"))
	for i := range 100 {
		if _, err := s.Put(t.Context(), fmt.Sprint("key", i), nil, blob.Condition{}); err != nil {
			t.Fatal(err)
		}
	}
	if n := forwarded.Load(); n > 3 {
		t.Errorf("%d calls missed their leader, and one to each node should tell", n)
	}
}

// No read has a time limit here, so each ends only because it was sent again.
func TestAReadOutrunsASilentServer(t *testing.T) {
	var asked atomic.Int64
	secondAnswers := func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1)%2 == 1 {
			<-r.Context().Done()
			return
		}
		_, _ = io.WriteString(w, "data")
	}
	s := bucketOn(t, secondAnswers, secondAnswers)
	if data, _, err := s.Get(t.Context(), "key"); err != nil || string(data) != "data" {
		t.Errorf("got %q, %v", data, err)
	}
	p := make([]byte, 4)
	if err := s.ReadAt(t.Context(), "key", p, 0); err != nil || string(p) != "data" {
		t.Errorf("read %q, %v", p, err)
	}
}

func TestAReadThatIsCalledOffKeepsItsConnection(t *testing.T) {
	ctx, callOff := context.WithCancel(t.Context())
	returned, cutOff := make(chan struct{}), make(chan bool, 1)
	s := bucketOn(t, func(_ http.ResponseWriter, r *http.Request) {
		callOff()
		<-returned
		select {
		case <-r.Context().Done():
			cutOff <- true
		case <-time.After(50 * time.Millisecond):
			cutOff <- false
		}
	})
	if _, _, err := s.Get(ctx, "key"); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	if close(returned); <-cutOff {
		t.Error("the connection was closed")
	}
}

func TestANewClientDoesNotTryADeadZoneNodeByNode(t *testing.T) {
	servers := []http.HandlerFunc{func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(blob.GroupsHeader, "-")
	}}
	for range 60 {
		servers = append(servers, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	}
	s := bucketOn(t, servers...)
	put := func(ctx context.Context) error {
		_, err := s.Put(ctx, "key", nil, blob.Condition{})
		return err
	}
	for put(t.Context()) != nil {
	}
	failed := 0
	for range 20 {
		if put(t.Context()) != nil {
			failed++
		}
	}
	if failed > 1 {
		t.Errorf("%d calls went to dead nodes, though one had answered", failed)
	}
}

func TestAStreamIsSignedByTheServersClockOnceThatHasObjected(t *testing.T) {
	var inTime atomic.Bool
	s := bucketOn(t, func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(time.Hour).UTC()
		w.Header().Set("Date", now.Format(http.TimeFormat))
		w.Header().Set(blob.GroupsHeader, "L")
		w.Header().Set(blob.StreamsHeader, "1")
		if r.Method == http.MethodPost {
			signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
			inTime.Store(now.Sub(signed).Abs() < 15*time.Minute)
			w.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>")
		}
	})
	if _, _, err := s.Get(t.Context(), "head"); err != nil {
		t.Fatal(err)
	}
	for _, want := range []bool{false, true} {
		if _, err := s.Commit(t.Context(), blob.Commit{Key: "head"}); !errors.Is(err, blob.ErrUnsent) || inTime.Load() != want {
			t.Errorf("signed in time: %v, with %v", inTime.Load(), err)
		}
	}
}

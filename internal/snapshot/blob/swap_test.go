package blob_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// swapPastSilence makes a swap of which only the second copy is answered.
func swapPastSilence(t *testing.T, answer http.HandlerFunc) (string, error) {
	var asked atomic.Int64
	server := func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); asked.Add(1) == 1 {
			<-r.Context().Done()
		} else if string(body) == "next" && r.Header.Get("If-Match") == "old" {
			answer(w, r)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	return bucketOn(t, server, server).Put(ctx, "key", []byte("next"), blob.Condition{ETag: "old"})
}

func TestASwapOutrunsASilentServer(t *testing.T) {
	etag, err := swapPastSilence(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("ETag", "new") })
	if err != nil || etag != "new" {
		t.Errorf("got %q, %v", etag, err)
	}
}

func TestASwapIsNotCalledRefusedWhileACopyMayHaveLanded(t *testing.T) {
	_, err := swapPastSilence(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusPreconditionFailed)
		_, _ = io.WriteString(w, "<Error><Code>PreconditionFailed</Code></Error>")
	})
	if err == nil || errors.Is(err, blob.ErrPrecondition) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestASwapGoesToANodeThatHasAnswered(t *testing.T) {
	var living atomic.Value
	node := func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if living.CompareAndSwap(nil, r.Host); living.Load() == r.Host {
			w.Header().Set(blob.GroupsHeader, "f")
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	s := bucketOn(t, node, node, node)
	for _, cond := range []blob.Condition{{}, {ETag: "old"}} {
		if _, err := s.Put(t.Context(), "key", nil, cond); err != nil {
			t.Error(err)
		}
	}
}

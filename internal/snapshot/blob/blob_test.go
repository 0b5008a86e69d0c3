package blob_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestMemoryContract(t *testing.T) { blobtest.Contract(t, blobtest.NewMemory()) }

type forgetful struct {
	blob.Store
	weaken func(blob.Condition) blob.Condition
}

func (f forgetful) Put(ctx context.Context, key string, data []byte, c blob.Condition) (string, error) {
	return f.Store.Put(ctx, key, data, f.weaken(c))
}

func TestProbeRefusesAStoreThatIgnoresACondition(t *testing.T) {
	for name, weaken := range map[string]func(blob.Condition) blob.Condition{
		"If-Match":      func(c blob.Condition) blob.Condition { return blob.Condition{Absent: c.Absent} },
		"If-None-Match": func(c blob.Condition) blob.Condition { return blob.Condition{ETag: c.ETag} },
	} {
		if err := blob.Probe(t.Context(), forgetful{blobtest.NewMemory(), weaken}); !errors.Is(err, blob.ErrUnconditional) {
			t.Errorf("without %s: got %v", name, err)
		}
	}
}

func TestCallsLeaveAFailingEndpoint(t *testing.T) {
	var strayed atomic.Int64
	var heard atomic.Bool // The client knows of a failure: a call has returned it, or a probe has come.
	bad := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/b/key" {
			strayed.Add(1)
		} else if r.URL.Path != "/b/before" {
			heard.Store(true)
		}
		w.WriteHeader(http.StatusInternalServerError)
	}))
	defer bad.Close()
	good := httptest.NewServer(tagged(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("v")) }))
	defer good.Close()
	s, err := blob.NewS3(blob.Config{Endpoints: []string{bad.URL, good.URL}, Bucket: "b", AccessKey: "a", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	read := func(key string) {
		var got []byte
		err := blob.Retry(t.Context(), 0, func(ctx context.Context) (err error) {
			if got, _, err = s.Get(ctx, key); err != nil {
				heard.Store(true)
			}
			return err
		})
		if err != nil || string(got) != "v" {
			t.Fatalf("got %q, %v", got, err)
		}
	}
	// A read that a second server has outrun never hears of the first's failure.
	for start := time.Now(); !heard.Load(); read("before") {
		if time.Since(start) > time.Minute {
			t.Fatal("no call has failed")
		}
	}
	for range 50 {
		read("key")
	}
	if n := strayed.Load(); n > 0 {
		t.Errorf("the failing endpoint got %d calls", n)
	}
}

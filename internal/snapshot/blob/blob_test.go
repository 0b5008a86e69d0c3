package blob_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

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
	bad := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/b/key" {
			strayed.Add(1)
		}
		w.WriteHeader(http.StatusInternalServerError)
	}))
	defer bad.Close()
	good := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("v")) }))
	defer good.Close()
	s, err := blob.NewS3(blob.Config{Endpoints: []string{bad.URL, good.URL}, Bucket: "b", AccessKey: "a", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	// These go to one server each. An ordinary read that a second has outrun never hears of the first's failure.
	for try := 0; err == nil; try++ {
		if _, _, err = s.Get(blob.Patient(t.Context()), "key"); try == 100 {
			t.Fatal("no call has failed")
		}
	}
	for range 50 {
		var got []byte
		err := blob.Retry(t.Context(), 0, func(ctx context.Context) (err error) {
			got, _, err = s.Get(ctx, "key")
			return err
		})
		if err != nil || string(got) != "v" {
			t.Fatalf("got %q, %v", got, err)
		}
	}
	if n := strayed.Load(); n != 1 {
		t.Errorf("the failing endpoint got %d calls", n)
	}
}

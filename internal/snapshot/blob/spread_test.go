package blob_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestASpreadPutThatIsLeftBehindIsSentAgain(t *testing.T) {
	pack := make([]byte, blob.MinDirect)
	var asked atomic.Int64
	server := func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if strings.HasSuffix(r.URL.Path, "/last") && asked.Add(1) == 1 {
			<-r.Context().Done()
		} else if len(body) != len(pack) {
			w.WriteHeader(http.StatusBadRequest)
		}
	}
	for _, servers := range [][]http.HandlerFunc{{server}, {server, server}} {
		asked.Store(0)
		ctx, cancel := context.WithTimeout(blob.Immutable(blob.Spread(t.Context())), time.Minute)
		defer cancel()
		s := bucketOn(t, servers...)
		for _, key := range []string{"first", "last"} {
			if _, err := s.Put(ctx, key, pack, blob.Condition{}); err != nil {
				t.Errorf("put %s with %d addresses: %v", key, len(servers), err)
			}
		}
	}
}

//go:build known

package store

import (
	"io"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot"
)

func TestKnownAWorkerCanBeFirstToStoreAWrongHostFile(t *testing.T) {
	c := startKeyedCluster(t, 3)
	for _, name := range []string{"other", "owner"} { // Each says that its name has this hash.
		open := func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(name)), nil }
		_ = snapshot.NewRepo(c.clientWith(c.key.ForWorker(name))).Packs.PutHostFile(t.Context(), "hash-of-owner", open)
	}
	var got strings.Builder
	if err := snapshot.NewRepo(c.admin).Packs.GetHostFile(t.Context(), "hash-of-owner", &got); got.String() != "owner" {
		t.Errorf("the store has %q: %v", got.String(), err)
	}
}

package blob_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestAClientRemembersItsStoreOverARestart(t *testing.T) {
	file := filepath.Join(t.TempDir(), "store-id")
	get := func(store string) error {
		server := httptest.NewServer(tagged(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(blob.StoreHeader, store) }))
		defer server.Close()
		s, err := blob.NewS3(blob.Config{Endpoints: []string{server.URL}, Bucket: "b", AccessKey: "a", SecretKey: "s", IDFile: file})
		if err == nil {
			_, _, err = s.Get(t.Context(), "key")
		}
		return err
	}
	if err := os.WriteFile(file, []byte("another-cluster its-store\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, store := range []string{"first", "", "first"} {
		if err := get(store); err != nil {
			t.Errorf("store %q: %v", store, err)
		}
	}
	if err := get("second"); !strings.Contains(fmt.Sprint(err), "remove "+file) {
		t.Errorf("another store: %v", err)
	}
}

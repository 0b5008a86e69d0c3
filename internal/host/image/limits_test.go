package image

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	oci "github.com/google/go-containerregistry/pkg/v1"

	"github.com/stet-run/stet/internal/host/image/imagetest"
)

func anyRoom(int64) error { return nil }

const indexType = "application/vnd.oci.image.index.v1+json"

// nestedIndexes returns so many indexes by their digests, and the outermost. Each has padding after its first entry.
func nestedIndexes(levels int, padding string) (blobs map[string][]byte, top []byte) {
	blobs, top = map[string][]byte{}, []byte(`{"manifests":[]}`)
	for range levels - 1 {
		digest := fmt.Sprintf("%x", sha256.Sum256(top))
		blobs[digest] = top
		top = fmt.Appendf(nil, `{"manifests":[{"mediaType":%q,"size":%d,"digest":"sha256:%s"}%s]}`, indexType, len(top), digest, padding)
	}
	return blobs, top
}

func TestIndexesAreBoundedBeforeTheyAreDecoded(t *testing.T) {
	for want, c := range map[string]struct {
		levels  int
		padding string
	}{"within each other": {20, ""}, "values, over the limit": {2, strings.Repeat(",{}", maxValues)}} {
		blobs, top := nestedIndexes(c.levels, c.padding)
		var archive bytes.Buffer
		w := tar.NewWriter(&archive)
		add := func(name string, content []byte) {
			must(t, w.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
			_, err := w.Write(content)
			must(t, errors.Join(err, w.Flush()))
		}
		for digest, content := range blobs {
			add("blobs/sha256/"+digest, content)
		}
		add(layoutIndex, top)
		_, archiveErr := open(archive.Bytes())

		registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", indexType)
			if _, digest, ok := strings.Cut(r.URL.Path, "sha256:"); ok {
				_, _ = w.Write(blobs[digest])
			} else if strings.HasSuffix(r.URL.Path, "/latest") {
				http.Redirect(w, r, "/elsewhere", http.StatusFound)
			} else {
				_, _ = w.Write(top)
			}
		}))
		_, pullErr := Pull(t.Context(), registry.URL+"/tool", "", "", registry.Client().Transport)
		registry.Close()
		for _, err := range []error{archiveErr, pullErr} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	}
}

func TestUnpackingIsBounded(t *testing.T) {
	unpack := func(ctx context.Context, room func(int64) error, entries ...imagetest.Entry) error {
		m, err := open(saved(t, imagetest.New(t, oci.Config{}, entries)))
		must(t, err)
		return m.Unpack(ctx, t.TempDir(), room)
	}
	if err := unpack(t.Context(), anyRoom, imagetest.File(strings.Repeat("a/", maxName)+".wh.x", "")); err == nil || !strings.Contains(err.Error(), "has a name of over") {
		t.Errorf("a long name: %.300v", err)
	}

	// Directories that no entry names take room too.
	errFull := errors.New("full")
	var deep []imagetest.Entry
	for i := range 50 {
		deep = append(deep, imagetest.File(fmt.Sprint(i, strings.Repeat("/a", 100)), ""))
	}
	err := unpack(t.Context(), func(n int64) error {
		if n > roomStep {
			return errFull
		}
		return nil
	}, deep...)
	if !errors.Is(err, errFull) {
		t.Errorf("5,000 directories: %v", err)
	}

	// The last look for room comes right before the files are made.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err = unpack(ctx, func(n int64) error {
		if n < roomStep {
			cancel()
		}
		return nil
	}, imagetest.File("a", "one"))
	if err == nil || !strings.Contains(err.Error(), context.Canceled.Error()) {
		t.Errorf("after its caller has left: %v", err)
	}
}

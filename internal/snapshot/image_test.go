package snapshot

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
)

func TestImagesAreCollectedOnlyWhenNothingNeedsThem(t *testing.T) {
	store, ctx := blobtest.NewMemory(), t.Context()
	repo := NewRepo(store)
	put := func(tenant string) images.Entry {
		blocks := page.Change{Space: "s", Written: page.Ranges{{End: page.Size}}, Data: bytes.NewReader(bytes.Repeat([]byte{1}, page.Size))}
		e, err := repo.PutImage(ctx, tenant, images.Image{ID: "id"}, blocks)
		if err != nil {
			t.Fatal(err)
		}
		return e
	}
	whole := func(e images.Entry) bool {
		return repo.Packs.WithCache(t.TempDir()).StockWhole(ctx, e.Manifest) == nil
	}
	seen := images.Sightings{}
	collect := func(passed time.Duration, users func() map[string]string) {
		for what, since := range seen {
			seen[what] = since.Add(-passed)
		}
		if err := repo.Images.Collect(ctx, seen, time.Hour, func(context.Context) (map[string]string, error) { return users(), nil }); err != nil {
			t.Fatal(err)
		}
	}
	used, raced, unused := put(""), put("raced"), put("unused")
	if again := put(""); again.Build != used.Build || raced.Build == used.Build {
		t.Errorf("the builds are %s, %s and %s", used.Build, again.Build, raced.Build)
	}
	dated, err := repo.Images.Get(ctx, "unused", "id")
	must(t, err)
	dated.Used = dated.Used.AddDate(-1, 0, 0) // by a clock that is behind
	entry, err := json.Marshal(dated)
	must(t, err)
	must(t, repo.Packs.Overwrite(ctx, "images/@unused/"+dated.ID, entry))
	collect(0, func() map[string]string { return nil })
	if collect(59*time.Minute, func() map[string]string { return nil }); !whole(unused) {
		t.Error("a new image was collected")
	}
	collect(100*images.ImportLimit, func() map[string]string {
		// An actor is made just after the collector has looked.
		if _, err := repo.Images.Use(ctx, "raced", "id"); err != nil {
			t.Fatal(err)
		}
		return map[string]string{used.Build: "a"}
	})
	if _, err := repo.Images.Use(ctx, "unused", "id"); !errors.Is(err, heads.ErrNotFound) || !whole(used) || !whole(raced) {
		t.Errorf("the unused one gives %v; the others are whole: %v, %v", err, whole(used), whole(raced))
	}
	collect(0, func() map[string]string { return nil })
	collect(61*time.Minute, func() map[string]string { return nil })
	for o, err := range store.List(ctx, format.BuildsPrefix) {
		t.Errorf("%s is left, %v", o.Key, err)
	}
	if !whole(put("")) {
		t.Error("the image cannot be stored again")
	}
}

package snapshot

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
	"github.com/stet-run/stet/internal/snapshot/keyring"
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
		return repo.Packs.WithCache(t.TempDir()).StockSpace(ctx, e.Manifest, "s") == nil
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

func TestAnEncryptedImageOpensForItsActorsAndTheirForksAfterAChangeOfKey(t *testing.T) {
	bucket, first, second := blobtest.NewMemory(), keyring.NewKey(0), keyring.NewKey(1)
	using := func(keys ...keyring.Key) (*Repo, *keyring.Cluster) {
		cluster := keyring.NewCluster(keys...)
		must(t, cluster.Use(keys[len(keys)-1].ID()))
		return NewRepo(bucket).WithKeys(cluster), cluster
	}
	before, _ := using(first)
	during, _ := using(first, second)
	after, cluster := using(second)
	for _, entering := range []*Repo{before, during} { // The second import has begun before the change, and ends after it.
		m := images.Image{ID: format.NewID(), Build: format.NewBuild(""), Config: spec.ImageConfig{Env: []string{"KEY=secret"}}}
		keys, ring, err := before.Images.NewKeys(m.Build)
		must(t, err)
		must(t, before.WithRing(ring).PutBuild(bg, "t", m, page.Change{Space: "s", Written: span(0, 1), Data: pages{0: 1}}))
		_, err = entering.Images.EnterWith(bg, "t", m.ID, m.Build, keys)
		if must(t, err); entering == before {
			must(t, during.RewrapTemplates(bg))
		}
		e, err := after.Images.Get(bg, "t", m.ID)
		must(t, err)
		actor, err := cluster.IssueOn("a", images.BuildPrefix(m.Build), e.Keys)
		must(t, err)
		fork, err := cluster.Fork("b", "a", actor, nil)
		must(t, err)
		for id, keys := range map[string]keyring.Wrapped{"a": actor, "b": fork, "stranger": cluster.Issue("stranger")} {
			ring, err := cluster.Ring(id, keys)
			must(t, err)
			_, descriptionErr := after.Images.WithRing(ring).Build(bg, m.Build)
			_, blocksErr := after.Packs.WithRing(ring).Open(bg, e.Manifest)
			if opens := id != "stranger"; (descriptionErr == nil) != opens || (blocksErr == nil) != opens || len(e.Config.Env) > 0 {
				t.Errorf("%s gets %v and %v, and the entry shows %q", id, descriptionErr, blocksErr, e.Config.Env)
			}
		}
	}
}

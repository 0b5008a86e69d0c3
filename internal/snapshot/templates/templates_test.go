package templates

import (
	"bytes"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func storeUsing(t *testing.T, bucket *blobtest.Memory, keys ...keyring.Key) *Store {
	cluster := keyring.NewCluster(keys...)
	if len(keys) > 0 {
		check(t, cluster.Use(keys[len(keys)-1].ID()))
	}
	return New(packstore.New(bucket).WithKeys(cluster))
}

func put(t *testing.T, s *Store, kind Kind, name, content string) {
	f := s.NewFile("t")
	check(t, s.Write(t.Context(), f, "data", strings.NewReader(content)))
	check(t, s.Put(t.Context(), kind, "t", name, []byte(content), f))
}

// has reports whether a record and its file both have that content.
func has(t *testing.T, s *Store, kind Kind, name, content string) bool {
	var file bytes.Buffer
	r, err := s.Get(t.Context(), kind, "t", name)
	return err == nil && string(r.Value) == content && s.Read(t.Context(), r.File, "data", &file) == nil && file.String() == content
}

func TestRecordsAndFilesNeedTheClustersKeyAndOutliveItsChange(t *testing.T) {
	bucket, first, second, secret := blobtest.NewMemory(), keyring.NewKey(0), keyring.NewKey(1), rand.Text()
	put(t, storeUsing(t, bucket, first), Steps, "a", secret)
	for o, err := range bucket.List(t.Context(), "") {
		check(t, err)
		if data, _, _ := bucket.Get(t.Context(), o.Key); bytes.Contains(data, []byte(secret)) {
			t.Errorf("%s is plain", o.Key)
		}
	}
	if has(t, storeUsing(t, bucket), Steps, "a", secret) || has(t, storeUsing(t, bucket, second), Steps, "a", secret) {
		t.Error("it opens without its key")
	}
	check(t, storeUsing(t, bucket, first, second).Rewrap(t.Context()))
	if has(t, storeUsing(t, bucket, first), Steps, "a", secret) || !has(t, storeUsing(t, bucket, second), Steps, "a", secret) {
		t.Error("after the change it needs the old key, or opens with that")
	}
}

func TestOnlyWhatIsOldAndUnusedIsCollected(t *testing.T) {
	s, ctx := storeUsing(t, blobtest.NewMemory()), t.Context()
	check(t, s.Put(ctx, Tags, "t", "tag", []byte("kept"), File{}))
	tagOnly, err := s.Stored(ctx, "t")
	check(t, err)
	put(t, s, Steps, "step", "replaced")
	replaced, err := s.Get(ctx, Steps, "t", "step")
	check(t, err)
	put(t, s, Steps, "step", "step")
	put(t, s, Inputs, "input", "input")
	for _, c := range []struct {
		hours time.Duration
		want  [3]bool
	}{{3, [3]bool{true, true, true}}, {13, [3]bool{false, true, true}}, {25, [3]bool{false, false, true}}, {200, [3]bool{}}} {
		check(t, s.Collect(ctx, time.Now().Add(c.hours*time.Hour)))
		got := [3]bool{s.Read(ctx, replaced.File, "data", new(bytes.Buffer)) == nil, has(t, s, Inputs, "input", "input"), has(t, s, Steps, "step", "step")}
		if got != c.want {
			t.Errorf("after %d hours, a replaced file, an input and a step are there: %v", c.hours, got)
		}
	}
	tag, err := s.Get(ctx, Tags, "t", "tag")
	if stored, _ := s.Stored(ctx, "t"); err != nil || string(tag.Value) != "kept" || stored != tagOnly {
		t.Errorf("the tag is %q, %v, and %d bytes are left", tag.Value, err, stored)
	}
}

func TestRecordsCountAsStored(t *testing.T) {
	for _, kind := range []Kind{Tags, Builds, Inputs, Steps} {
		s := storeUsing(t, blobtest.NewMemory())
		check(t, s.Put(t.Context(), kind, "t", "a", make([]byte, 1000), File{}))
		check(t, s.Put(t.Context(), kind, "t2", "a", make([]byte, 1<<20), File{}))
		if stored, err := s.Stored(t.Context(), "t"); err != nil || stored < 1000 || stored > 2000 {
			t.Errorf("a record of %s counts as %d bytes, %v", kind, stored, err)
		}
	}
}

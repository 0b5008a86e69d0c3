package snapshot

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"

	"github.com/stet-run/stet/internal/snapshot/fsck"
)

// releasedBucket returns a bucket that commit ddd961b wrote, and the model of each kept
// generation by actor. Never write it again with later code.
//
// Actor a has had 60 generations, with discards, compaction and a sweep, and its fourth is
// named. Actor b is a suspended fork of it with one commit of its own, and c has only a seed.
func releasedBucket(t *testing.T) (*blobtest.Memory, map[string]map[uint64]model) {
	return bucketIn(t, "testdata/format1.zip")
}

func bucketIn(t *testing.T, name string) (*blobtest.Memory, map[string]map[uint64]model) {
	archive, err := zip.OpenReader(name)
	must(t, err)
	defer archive.Close()
	store := blobtest.NewMemory()
	var models map[string]map[uint64]model
	for _, f := range archive.File {
		data, err := fs.ReadFile(archive, f.Name)
		must(t, err)
		if key, ok := strings.CutPrefix(f.Name, "bucket/"); ok {
			_, err = store.Put(bg, key, data, blob.Condition{})
		} else {
			err = json.Unmarshal(data, &models)
		}
		must(t, err)
	}
	return store, models
}

// keepsExactly fails unless each actor keeps the generations of its models, and no others.
func keepsExactly(t *testing.T, repo *Repo, models map[string]map[uint64]model) {
	t.Helper()
	for id, want := range models {
		must(t, repo.GC.Sweep(bg, id))
		h, err := repo.Heads.Get(bg, id)
		must(t, err)
		report, err := fsck.New(repo.Packs, nil).Check(bg, id)
		must(t, err)
		if h.Spec.Name != id || report.Generations != len(want) || len(report.Problems) > 0 {
			t.Fatalf("%s, named %q, should keep %d generations: %+v", id, h.Spec.Name, len(want), report)
		}
		for _, k := range h.Kept {
			must(t, differs(repo, k.Manifest, want[k.Generation]))
			g, err := repo.Packs.Open(bg, k.Manifest)
			if must(t, err); string(g.State) != "state" {
				t.Fatalf("%s, generation %d has the state %q", id, k.Generation, g.State)
			}
		}
	}
}

func TestTheReleasedFormatOpensWhole(t *testing.T) {
	store, models := releasedBucket(t)
	repo := NewRepo(store)
	keepsExactly(t, repo, models)

	var seed, library strings.Builder
	must(t, repo.Packs.GetSeed(bg, "c", &seed))
	must(t, repo.Packs.GetHostFile(bg, "hash", &library))
	if seed.String() != "an archive" || library.String() != "a library" {
		t.Errorf("the seed is %q and the host file %q", &seed, &library)
	}
	a, b := headHolds(t, repo, "a", models["a"][60]), headHolds(t, repo, "b", models["b"][32])
	if a.Kept[0].Name != "early" || !a.HeldBy(heads.Owner{Node: "n1", Lease: "l1"}, 1) || len(a.Pins) != 1 || b.Parent != "a" || b.State != heads.Suspended {
		t.Errorf("the heads are %+v and %+v", a, b)
	}
}

func TestActorsOfTheReleasedFormatCarryOn(t *testing.T) {
	store, models := releasedBucket(t)
	repo := NewRepo(store)
	_, err := repo.Heads.Fork(bg, "a", 4, "d", spec.Actor{Name: "d"})
	must(t, err)
	h, err := repo.Heads.Takeover(bg, "a", heads.Owner{Node: "n1", Lease: "l1"}, second)
	must(t, err)
	a := resume(t, repo, h, models["a"][60])
	a.clock = h.Latest().CutAt
	for i := range uint64(50) {
		a.write("m", i, 2, 2*i+1)
		models["a"][a.save(t).Generation] = a.now.clone()
	}
	must(t, a.Sweep(bg))

	kept := map[uint64]model{4: models["a"][4]}
	for _, k := range a.Head().Kept {
		kept[k.Generation] = models["a"][k.Generation]
	}
	models["a"], models["d"] = kept, map[uint64]model{4: kept[4]}
	keepsExactly(t, repo, models)
}

// Commit 235eed42 wrote the bucket. Actor a has raw and MinLZ frames that name no codec, and patches, and b is its fork.
func TestFormat4OpensWholeAndCarriesOnInFormat5(t *testing.T) {
	store, models := bucketIn(t, "testdata/format4.zip")
	repo := NewRepo(store)
	keepsExactly(t, repo, models)

	h, err := repo.Heads.Takeover(bg, "a", heads.Owner{Node: "n1", Lease: "l1"}, second)
	must(t, err)
	a := resume(t, repo, h, models["a"][4])
	a.clock = h.Latest().CutAt
	a.write("m", 2, 3, 4)
	models["a"][a.save(t).Generation] = a.now.clone()
	keepsExactly(t, repo, models)
}

package snapshot

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// keyed returns the repo of a controller that has a new key in use.
func keyed(t failer, repo *Repo) *Repo {
	key := keyring.NewKey(1)
	keys := keyring.NewCluster(key)
	must(t, keys.Use(key.ID()))
	return repo.WithKeys(keys)
}

func reading(repo *Repo, h heads.Head) *Repo { return repo.on(repo.Packs.WithRing(h.Ring)) }

// encryptedPair returns one whose actor has plain pages from before it got keys, and its controller's repo.
func encryptedPair(t *testing.T) (*pair, *Repo) {
	p := newPair(t)
	control := keyed(t, p.all)
	must(t, control.Heads.Rewrap(bg, "a"))
	p.write("m", 600, 1, 2)
	p.save(t) // The instance from before carries on.
	h, err := control.Heads.Get(bg, "a")
	must(t, err)
	p.instance = resume(t, p.all, h, p.now)
	must(t, p.UseSpool(bg, packstore.NewSpool(p.spoolDir)))
	p.save(t)
	return p, control
}

func TestNeitherStoreNorSpoolNorFollowerHasPlainText(t *testing.T) {
	p, control := encryptedPair(t)
	const seed, env = 12345, "KEY=of a tenant"
	_, err := control.Heads.Respec(bg, "a", func(h heads.Head) (spec.Actor, error) { h.Spec.Env = []string{env}; return h.Spec, nil })
	must(t, err)
	p.write("secret", 0, 1, seed)
	p.deliver(p.spoolCut())
	if _, err := p.storeCut(p.claim()); !errors.Is(err, keyring.ErrNoKey) {
		t.Errorf("a follower without the keys stores the cut: %v", err)
	}
	p.claimFor(heads.Owner{})
	p.all = control // The leader lends them with its order.
	p.takeOver()

	search := func(name string, data []byte, err error) {
		if must(t, err); bytes.Contains(data, content(seed)[:16]) || bytes.Contains(data, []byte(env)) {
			t.Errorf("%s has plain text", name)
		}
	}
	for _, dir := range []string{p.spoolDir, p.cacheDir} {
		files, _ := filepath.Glob(dir + "/*")
		for _, name := range files {
			data, err := os.ReadFile(name)
			search(name, data, err)
		}
	}
	for o, err := range p.store.List(bg, "") {
		must(t, err)
		data, _, err := p.store.Get(bg, o.Key)
		search(o.Key, data, err)
	}
	h, err := control.Heads.Get(bg, "a")
	must(t, errors.Join(err, differs(reading(control, h), h.Latest().Manifest, p.now)))
	if report, err := fsck.New(control.Packs, nil).Check(bg, "a"); err != nil || len(report.Problems) > 0 || !slices.Equal(h.Spec.Env, []string{env}) {
		t.Errorf("fsck gives %+v and %v, and the environment is %q", report, err, h.Spec.Env)
	}
	if err := differs(p.all, h.Latest().Manifest, p.now); !errors.Is(err, keyring.ErrNoKey) || packstore.Lost(err) {
		t.Errorf("without the key it gives %v", err)
	}
}

// A cut that is spooled while an earlier one is committed has that one's generation number.
func TestAForkOpensNothingThatItsParentWritesLater(t *testing.T) {
	p, control := encryptedPair(t)
	p.write("m", 0, 100, 3)
	p.spoolCut()
	forked, store := p.now.clone(), p.TakeSpooled(Taking{})
	p.write("m", 0, 100, 5)
	later := p.spoolCut().Packs
	u, err := store(bg)
	must(t, err)
	h, err := p.Commit(bg, u, CommitOptions{})
	must(t, err)
	p.write("m", 0, 10, 7)
	later = append(later, p.save(t).Latest().Manifest, format.Ref{Key: "heads/a"})

	fork, err := control.Heads.Fork(bg, "a", h.Generation, "b", spec.Actor{Name: "b"})
	must(t, errors.Join(err, control.Heads.Remove(bg, "a"), p.all.GC.Sweep(bg, "a")))
	must(t, differs(reading(control, fork), fork.Latest().Manifest, forked))
	for _, ref := range later {
		if _, err := fork.Ring.Cipher(ref.Key); !errors.Is(err, keyring.ErrNoKey) {
			t.Errorf("for %s the fork's ring gives %v", ref.Key, err)
		}
	}
}

func TestAWriterWithoutTheKeysWritesNothing(t *testing.T) {
	_, repo, _ := newActor(t)
	_, err := keyed(t, repo).Heads.Create(bg, "b", spec.Actor{Name: "b"}, successor)
	must(t, err)
	h, err := repo.Heads.Get(bg, "b")
	must(t, err)
	if _, _, err := repo.NewWriter(bg, h); !errors.Is(err, keyring.ErrNoKey) {
		t.Errorf("a writer gives %v", err)
	}
	_, err = repo.Heads.Respec(bg, "b", func(h heads.Head) (spec.Actor, error) { h.Spec.Args = []string{"x"}; return h.Spec, nil })
	if !errors.Is(err, keyring.ErrNoKey) {
		t.Errorf("a new command gives %v", err)
	}
}

func TestCompactionEncryptsWhatWasStoredBeforeTheFirstKey(t *testing.T) {
	p, control := encryptedPair(t)
	for range 4 {
		_, err := p.Compact(bg)
		must(t, err)
		p.save(t)
	}
	h, err := control.Heads.Get(bg, "a")
	must(t, errors.Join(err, differs(reading(control, h), h.Latest().Manifest, p.now)))
	g, err := control.Heads.Open(bg, h, h.Latest())
	must(t, err)
	for key := range g.Manifest.Packs {
		data, _, err := p.store.Get(bg, key)
		if must(t, err); bytes.Contains(data, content(2)[:16]) {
			t.Errorf("the newest generation needs %s, which has plain text", key)
		}
	}
	if p.Wasteful() {
		t.Error("compaction has no end")
	}
}

// A fork inherits a few keys for each series.
func TestASpoolsPacksAreOneSeriesOfKeysAndOpenInTheStore(t *testing.T) {
	p, _ := encryptedPair(t)
	p.write("files", 0, burstPages, 3)
	var series []string
	for _, whole := range p.spoolCut().Packs {
		series = append(series, strings.TrimRight(whole.Key, "0123456789"))
	}
	if len(series) < 3 || len(slices.Compact(series)) != 1 || !strings.HasSuffix(series[0], "-") {
		t.Errorf("the packs are of the series %q", series)
	}
	p.commitToFollower()
	must(t, differs(p.all.WithRing(p.repo.Packs.Ring()), p.Head().Latest().Manifest, p.now))
}

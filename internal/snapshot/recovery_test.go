package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"

	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// survivor returns a function that takes the keys under a prefix back to what they are now.
func survivor(t failer, store *blobtest.Memory, prefix string) (goBack func()) {
	then := map[string][]byte{}
	for _, key := range keys(t, store, prefix) {
		then[key], _, _ = store.Get(bg, key)
	}
	return func() {
		for _, key := range keys(t, store, prefix) {
			must(t, store.Delete(bg, key))
		}
		for key, data := range then {
			_, err := store.Put(bg, key, data, blob.Condition{})
			must(t, err)
		}
	}
}

func mark(t failer, repo *Repo, ids ...string) {
	name := format.NewID()
	for _, id := range ids {
		_, err := repo.Heads.Mark(bg, id, name)
		must(t, errors.Join(err, repo.Recovery.Repin(bg, id, name)))
	}
}

func problems(t failer, repo *Repo, id string) string {
	return problemsBy(t, fsck.New(repo.Packs, nil), id)
}

func problemsBy(t failer, checker *fsck.Checker, id string) string {
	deep, err := checker.Check(bg, id)
	must(t, err)
	shallow, err := checker.Survey(bg, id)
	if must(t, err); len(deep.Problems) != len(shallow.Problems) || deep.Stuck != shallow.Stuck {
		t.Fatalf("a check finds %+v, and a survey %+v", deep, shallow)
	}
	return strings.Join(deep.Problems, "\n")
}

// saveAgain does what a worker does: it writes anew the spaces that a commit says are lost.
func (a *instance) saveAgain(t failer) heads.Head {
	for range 3 {
		h, err := a.commit(bg, CommitOptions{})
		lost, ok := errors.AsType[*LostError](err)
		if !ok {
			must(t, err)
			return h
		}
		for _, name := range lost.Spaces {
			for off := range a.now[name] {
				c := a.change(name)
				c.Written = c.Written.Union(span(off/page.Size, 1))
			}
		}
	}
	t.Fatalf("three cuts were not enough")
	return heads.Head{}
}

// The writer's ledger is from a future that is lost, in which the surviving generation was garbage.
func TestAWriterThatARecoveryHasFencedDeletesNothing(t *testing.T) {
	for name, act := range map[string]func(*instance){
		"sweep":   func(a *instance) { _ = a.Sweep(bg) },
		"collect": func(a *instance) { _ = a.collector().collect(bg) },
		"commit":  func(a *instance) { _, _ = a.commit(bg, CommitOptions{}) },
	} {
		t.Run(name, func(t *testing.T) {
			store, repo, a := newDeferringActor(t)
			a.write("m", 0, 8, 1)
			a.save(t)
			wanted, goBack := a.now.clone(), survivor(t, store.Memory, "")
			for i := range uint64(20) {
				a.write("m", 0, 8, 3+i)
				a.save(t)
			}
			must(t, a.findGarbage(bg))
			goBack()
			_, err := repo.Recovery.Skip(bg, "a")
			must(t, err)
			act(a)
			headHolds(t, repo, "a", wanted)
			if _, err := a.Audit(bg); !errors.Is(err, heads.ErrFenced) {
				t.Errorf("its audit gives %v", err)
			}
		})
	}
}

// The removal is lost, while the sweep that followed it has listed the keys and read the tombstone.
func TestASweepStopsAtARecovery(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 8, 1)
	a.save(t)
	goBack := survivor(t, store, "")
	must(t, repo.Heads.Remove(bg, "a"))
	reads := 0
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "list" {
			return apply()
		}
		if reads++; reads == 2 {
			store.SetFault(nil)
			goBack()
			mark(t, repo, "a")
		}
		return apply()
	})
	if err := repo.GC.Sweep(bg, "a"); err == nil {
		t.Error("the sweep went on")
	}
	headHolds(t, repo, "a", a.now)
}

// A labelled commit lands unanswered, and its writer finds it in the head of a later epoch, which has rolled back.
func TestAFencedWriterCollectsNothingThatARollbackKeeps(t *testing.T) {
	store, repo, old := newActor(t)
	old.write("m", 0, 8, 1)
	target, wanted := old.save(t).Generation, old.now.clone()
	old.write("m", 0, 8, 3)
	old.save(t)
	var successor *instance
	onceOnHead(store, func(apply func() error) error {
		must(t, apply())
		h, err := repo.Heads.Takeover(bg, "a", old.Head().Owner, heads.Owner{})
		must(t, err)
		_, err = repo.Heads.Rollback(bg, h, target)
		must(t, err)
		h, err = repo.Heads.Takeover(bg, "a", heads.Owner{}, second)
		must(t, err)
		successor = resume(t, repo, h, wanted)
		successor.clock = time.Now().Add(time.Minute)
		for i := range uint64(15) {
			successor.write("other", 0, 1, 5+i)
			successor.save(t)
		}
		return io.EOF
	})
	old.write("m", 0, 8, 7)
	_, _ = old.commit(bg, CommitOptions{Name: "label"})
	for c, i := old.collector(), 0; i < 2; i++ {
		must(t, errors.Join(c.collect(bg), old.Sweep(bg)))
	}
	headHolds(t, repo, "a", successor.now)
}

func TestWhatIsAcknowledgedAfterARecoveryIsWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, repo, a := newActor(t)
		store.Groups = rapid.SampledFrom([]int{0, 24}).Draw(t, "groups")
		seed, largeState := uint64(0), rapid.Bool().Draw(t, "large state")
		work := func() {
			a.largeState = largeState
			name, first, n := rapid.SampledFrom([]string{"m", "n"}).Draw(t, "space"), rapid.Uint64Range(0, 30).Draw(t, "first"), rapid.Uint64Range(1, 20).Draw(t, "n")
			switch seed++; rapid.IntRange(0, 3).Draw(t, "how") {
			case 0:
				a.edit(name, first, n, 1, byte(seed))
			case 1:
				a.discard(name, first, n)
			default:
				a.write(name, first, n, seed)
			}
		}
		lose := func() {
			for _, key := range keys(t, store, format.DataPrefix("a")) {
				if rapid.IntRange(0, 3).Draw(t, "fate") == 0 {
					must(t, store.Delete(bg, key))
				}
			}
			mark(t, repo, "a")
		}
		for range rapid.IntRange(1, 25).Draw(t, "commits") {
			work()
			switch rapid.IntRange(0, 9).Draw(t, "recovery") {
			case 0:
				lose()
			case 1:
				lose()
				_, err := a.Audit(bg)
				must(t, err)
			case 2: // It falls between the upload and the swap.
				onceOnHead(store, func(func() error) error { lose(); return io.EOF })
			case 3: // Or between the swap and its answer.
				onceOnHead(store, func(apply func() error) error { _ = apply(); lose(); return io.EOF })
			}
			a.saveAgain(t)
			_ = errors.Join(a.collector().collect(bg), a.Sweep(bg)) // A kept manifest may be gone.
			headHolds(t, repo, "a", a.now)
		}
	})
}

// A cache may let an instance start from a generation that the store no longer has whole.
func TestANewWriterDoesNotBuildOnWhatARecoveryHasLost(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 3000, 1)
	h := a.save(t)
	all := keys(t, store, format.DataPrefix("a"))
	mark(t, repo, "a")
	_, err := repo.Heads.Fork(bg, "a", 0, "child", spec.Actor{})
	must(t, err)
	must(t, store.Delete(bg, all[slices.IndexFunc(all, func(key string) bool { return key != h.Latest().Manifest.Key })]))
	for id, from := range map[string]heads.Owner{"a": h.Owner, "child": {}} {
		h, err := repo.Heads.Takeover(bg, id, from, second)
		must(t, err)
		b := resume(t, repo, h, a.now)
		u, err := b.upload(bg)
		must(t, err)
		if err := b.Vet(bg, u, nil); !errors.Is(err, heads.ErrNotCommitted) {
			t.Errorf("%s: vetting gives %v", id, err)
		}
		b.saveAgain(t)
		headHolds(t, repo, id, a.now)
	}
}

// noteLost does what the store does for an object that it lists and cannot supply.
func noteLost(t failer, store blob.Store, key string) {
	for _, key := range []string{key, format.LostPrefix + key, format.LossesKey} {
		_, err := store.Put(bg, key, []byte(format.NewID()), blob.Condition{})
		must(t, err)
	}
}

func TestNothingIsAcknowledgedOnAPackThatIsLostWithoutARecovery(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 3000, 1)
	h := a.save(t)
	all := keys(t, store, format.DataPrefix("a"))
	noteLost(t, store, all[slices.IndexFunc(all, func(key string) bool { return key != h.Latest().Manifest.Key })])
	u, err := a.upload(bg)
	must(t, err)
	if err := a.Vet(bg, u, nil); !errors.Is(err, heads.ErrNotCommitted) {
		t.Errorf("vetting gives %v", err)
	}
	a.saveAgain(t)
	headHolds(t, repo, "a", a.now)
}

func TestARoutineCommitHeedsTheAlertInItsOwnAnswer(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 3000, 1)
	h := a.save(t)
	all := keys(t, store, format.DataPrefix("a"))
	noteLost(t, store, all[slices.IndexFunc(all, func(key string) bool { return key != h.Latest().Manifest.Key })])
	store.Alerted.Add(1)
	if _, err := a.commit(bg, CommitOptions{}); !errors.Is(err, heads.ErrNotCommitted) {
		t.Fatalf("the commit gives %v", err)
	}
	a.saveAgain(t)
	headHolds(t, repo, "a", a.now)
}

func TestAHostFileThatIsNotedAsLostDoesNotCountAsStored(t *testing.T) {
	store, repo, _ := newActor(t)
	hash := putHostFile(t, repo, []byte("content"))
	noteLost(t, store, format.HostFilePrefix(hash)+"0")
	repo.Packs.FreshLosses(bg)
	putHostFile(t, repo, []byte("content"))
	must(t, repo.Packs.GetHostFile(bg, hash, io.Discard))
}

func TestACommitAfterARecoveryStoresItsOtherNeedsAgain(t *testing.T) {
	_, repo, a := newActor(t)
	calls, failure := 0, error(nil)
	opts := CommitOptions{Again: func(context.Context) error { calls++; return failure }}
	for i, want := range []int{0, 1, 2, 2} {
		if failure = nil; i == 1 {
			mark(t, repo, "a")
			failure = io.EOF
		}
		if _, err := a.commit(bg, opts); calls != want || errors.Is(err, heads.ErrNotCommitted) != (failure != nil) {
			t.Fatalf("commit %d: %d calls, and %v", i, calls, err)
		}
	}
}

func TestAnInstanceThatIsAheadOfItsHeadCanCatchUp(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 8, 1)
	a.save(t)
	goBack, c := survivor(t, store, format.HeadPrefix), a.collector()
	for i := range uint64(20) {
		a.write("m", 0, 8, 3+i)
		a.save(t)
		must(t, c.collect(bg))
	}
	goBack()
	mark(t, repo, "a")
	_, err := repo.Recovery.CatchUp(bg, "a", 1, 21)
	must(t, err)
	if whole, err := a.Audit(bg); whole || err != nil {
		t.Fatalf("its audit gives %v, %v", whole, err)
	}
	_ = a.Sweep(bg)
	if h := a.saveAgain(t); h.Generation != 22 {
		t.Fatalf("it committed generation %d", h.Generation)
	}
	headHolds(t, repo, "a", a.now)
}

func TestSkipMovesPastTheNumbersOfAHeadThatHadNoGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Its clock adds nothing.
		_, repo, _ := newActor(t)
		h, err := repo.Recovery.Skip(bg, "a")
		must(t, err)
		h, err = repo.Heads.Takeover(bg, "a", h.Owner, second)
		must(t, err)
		a := resume(t, repo, h, model{})
		if first, next := a.save(t).Generation, a.save(t).Generation; first != heads.Skipped+1 || next != first+1 {
			t.Fatalf("it committed generations %d and %d", first, next)
		}
	})
}

// The grandchild reads objects of both its ancestors.
func TestARecoveryPutsLostPinsBack(t *testing.T) {
	for _, lost := range []string{"a", "child", "the child's head"} {
		t.Run(lost, func(t *testing.T) {
			store, repo, a := newActor(t)
			a.write("m", 0, 8, 1)
			a.save(t)
			goBack := map[string]func(){"a": survivor(t, store, format.HeadPrefix+"a"), "the child's head": survivor(t, store, format.HeadPrefix+"child")}
			_, err := repo.Heads.Fork(bg, "a", 0, "child", spec.Actor{})
			must(t, err)
			h, err := repo.Heads.Takeover(bg, "child", heads.Owner{}, second)
			must(t, err)
			child := resume(t, repo, h, a.now)
			child.write("m", 8, 8, 3)
			child.save(t)
			goBack["child"] = survivor(t, store, format.HeadPrefix+"child")
			_, err = repo.Heads.Fork(bg, "child", 0, "grandchild", spec.Actor{})
			must(t, err)
			if got := problems(t, repo, "grandchild"); got != "" {
				t.Fatal(got)
			}

			goBack[lost]()
			if got := problems(t, repo, "grandchild"); !strings.Contains(got, "no pin keeps") {
				t.Fatalf("before the recovery, a check finds %q", got)
			}
			mark(t, repo, "grandchild")
			for _, id := range []string{"child", "a"} {
				must(t, errors.Join(repo.Heads.Remove(bg, id), repo.GC.Sweep(bg, id)))
			}
			headHolds(t, repo, "grandchild", child.now)
			if got := problems(t, repo, "grandchild"); got != "" {
				t.Fatal(got)
			}
		})
	}
}

type hostContent struct {
	io.ReadCloser
	io.ReaderAt
}

func putHostFile(t failer, repo *Repo, content []byte) (hash string) {
	hash = fmt.Sprintf("%x", sha256.Sum256(content))
	must(t, repo.Packs.PutHostFile(bg, hash, func() (packstore.Content, error) {
		return hostContent{io.NopCloser(bytes.NewReader(content)), bytes.NewReader(content)}, nil
	}))
	return hash
}

func TestAHostFileThatHasLostAPartIsReportedAndStoredAgain(t *testing.T) {
	store, repo, a := newActor(t)
	a.save(t)
	content := bytes.Repeat([]byte("file"), 3<<20)
	hash, sound := putHostFile(t, repo, content), putHostFile(t, repo, nil)
	checker := fsck.New(repo.Packs, func([]byte) (map[string]string, error) {
		return map[string]string{hash: "/bin/big", sound: "/empty"}, nil
	})
	must(t, errors.Join(store.Delete(bg, format.HostFilePrefix(hash)+"1"), repo.Packs.DropBrokenHostFiles(bg)))
	if got := problemsBy(t, checker, "a"); !strings.Contains(got, "host file /bin/big") {
		t.Fatalf("a check finds %q", got)
	}
	putHostFile(t, repo, content)
	if got := problemsBy(t, checker, "a"); got != "" {
		t.Fatal(got)
	}
}

func TestACheckCoversTheSeed(t *testing.T) {
	repo := NewRepo(blobtest.NewMemory())
	_, err := repo.Heads.Create(bg, "a", spec.Actor{Seeded: true}, heads.Owner{})
	must(t, err)
	if got := problems(t, repo, "a"); !strings.Contains(got, "copied files") {
		t.Fatalf("a check finds %q", got)
	}
	must(t, repo.Packs.PutSeed(bg, "a", strings.NewReader("archive")))
	if got := problems(t, repo, "a"); got != "" {
		t.Fatal(got)
	}
}

func TestACheckGoesOnPastWhatItCannotRead(t *testing.T) {
	store, repo, a := newActor(t)
	var packs []string
	for i := range uint64(3) {
		a.write("m", 0, 8, 1+i)
		packs = append(packs, a.save(t).Latest().Manifest.Key)
	}
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == packs[0] {
			return io.ErrUnexpectedEOF
		}
		return apply()
	})
	r, err := fsck.New(repo.Packs, nil).Check(bg, "a")
	if must(t, err); r.Generations != 2 || len(r.Problems) != 1 || !strings.Contains(r.Problems[0], "generation 1: cannot be read") {
		t.Fatalf("got %+v", r)
	}
}

// An upgrade replaces the file on one worker while another stores it. Only the end of a reading tells.
func TestAFailedUploadWritesNoWrongPartOfAHostFile(t *testing.T) {
	old, upgraded := bytes.Repeat([]byte("old "), 2<<20), bytes.Repeat([]byte("new "), 2<<20)
	for replacedAt := range 2 {
		store := blobtest.NewMemory()
		repo, stored := NewRepo(store), map[string][]byte{}
		hash := fmt.Sprintf("%x", sha256.Sum256(old))
		objects := func() map[string][]byte {
			all := map[string][]byte{}
			for _, key := range keys(t, store, "") {
				all[key], _, _ = store.Get(bg, key)
			}
			return all
		}
		_ = repo.Packs.PutHostFile(bg, hash, func() (packstore.Content, error) {
			putHostFile(t, repo, old)
			stored = objects()
			if replacedAt > 0 {
				return hostContent{io.NopCloser(bytes.NewReader(old)), bytes.NewReader(upgraded)}, nil
			}
			failing := io.MultiReader(bytes.NewReader(upgraded), iotest.ErrReader(errors.New("the file has changed")))
			return hostContent{io.NopCloser(failing), bytes.NewReader(upgraded)}, nil
		})
		if !maps.EqualFunc(stored, objects(), bytes.Equal) {
			t.Errorf("replaced before reading %d: the stored file has changed", replacedAt)
		}
	}
}

func TestCollectionGoesOnPastManifestsThatARecoveryHasLost(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 8, 1)
	h, err := a.commit(bg, CommitOptions{Name: "lost"})
	must(t, err)
	_, err = repo.Heads.Fork(bg, "a", 0, "child", spec.Actor{})
	must(t, errors.Join(err, store.Delete(bg, h.Latest().Manifest.Key)))
	mark(t, repo, "a", "child")
	for c, i := a.collector(), uint64(0); i < 40; i++ {
		a.write("m", 0, 8, 3+i)
		a.saveAgain(t)
		must(t, errors.Join(c.collect(bg), a.Sweep(bg), repo.GC.Sweep(bg, "a")))
	}
	if left := keys(t, store, format.DataPrefix("a")); len(left) > 20 {
		t.Errorf("%d packs are left", len(left))
	}
	headHolds(t, repo, "a", a.now)
}

func TestNothingIsAcknowledgedOnAnImageThatARecoveryHasLost(t *testing.T) {
	store := blobtest.NewMemory()
	repo, entries := NewRepo(store), map[string]images.Entry{}
	for _, id := range []string{"broken", "sound"} {
		var err error
		entries[id], err = repo.PutImage(bg, "", images.Image{ID: id}, page.Change{Space: "s", Written: span(0, 1), Data: pages{0: 1}})
		must(t, err)
	}
	must(t, store.Delete(bg, entries["broken"].Manifest.Key))
	dropped, err := repo.Images.DropBroken(bg)
	must(t, err)
	if left, err := repo.Images.List(bg, ""); !slices.Equal(dropped, []string{"broken"}) || len(left) != 1 || left[0].ID != "sound" {
		t.Errorf("%v were dropped, and %v are left: %v", dropped, left, err)
	}
	for id, e := range entries {
		h, err := repo.Heads.Create(bg, id, spec.Actor{Image: e.ID + "/" + e.Build}, second)
		must(t, err)
		a := resume(t, repo, h, model{})
		mark(t, repo, id)
		if _, err := a.commit(bg, CommitOptions{}); (err != nil) != (id == "broken") {
			t.Errorf("a commit on the %s image gives %v", id, err)
		}
	}
}

func TestNoRollbackOrForkStartsFromWhatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	store, repo, a := newActor(t)
	must(t, a.grow(20))
	h, err := repo.Heads.Mark(bg, "a", "recovery")
	must(t, err)
	_, target, err := repo.Heads.PrepareRollback(bg, "a", h.Generation)
	must(t, err)
	_, err = repo.Heads.Fork(bg, "a", h.Generation, "sound", spec.Actor{})
	must(t, err)
	m, err := repo.Packs.Manifest(bg, target.Manifest)
	must(t, err)
	must(t, store.Delete(bg, slices.Min(m.Reads(target.Manifest)))) // The first pack has only pages.
	if _, _, err := repo.Heads.PrepareRollback(bg, "a", h.Generation); !errors.Is(err, blob.ErrNotFound) {
		t.Fatalf("without a pack: %v", err)
	}
	if _, err := repo.Heads.Fork(bg, "a", h.Generation, "child", spec.Actor{}); !errors.Is(err, blob.ErrNotFound) {
		t.Fatalf("a fork without a pack: %v", err)
	}
}

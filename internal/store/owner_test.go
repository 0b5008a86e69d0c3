package store

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
)

// A keyedCluster holds workers to their own actors. Its actor "a" is that of the worker "owner".
type keyedCluster struct {
	*cluster
	key   pki.StoreKey
	admin blob.Store
	head  heads.Head
}

func startKeyedCluster(t *testing.T, nodes int) keyedCluster {
	c := keyedCluster{cluster: newCluster(t, nodes), key: pki.NewStoreKey()}
	for i, n := range c.nodes {
		n.cfg.AccessKey, n.cfg.SecretKey = c.key.Access, c.key.Secret
		c.start(i)
	}
	c.waitReady()
	c.admin = c.clientWith(c.key)
	c.head = must(snapshot.NewRepo(c.admin).Heads.Create(t.Context(), "a", spec.Actor{Name: "a"}, heads.Owner{Node: "owner", Lease: "1"}))
	must(c.admin.Put(t.Context(), heads.ConfinedKey, nil, blob.Condition{}))
	return c
}

func (c keyedCluster) clientWith(key pki.StoreKey) blob.Store {
	cfg := c.clientConfig(0)
	cfg.AccessKey, cfg.SecretKey = key.Access, key.Secret
	s := must(blob.NewS3(cfg))
	c.eventually("hear of commits", func() error {
		if _, _, err := s.Get(c.t.Context(), "heads/none"); s.Group("heads/none") == blob.NoGroup {
			return errors.Join(errors.New("it has no stream"), err)
		}
		return nil
	})
	return blobtest.Settled{Store: s}
}

// beside returns a key with that prefix which a commit can carry with a head.
func beside(s blob.Store, head, prefix string) string {
	for s.Group(prefix) != s.Group(head) {
		prefix += "0"
	}
	return prefix
}

// The client's node lacks some groups, and has to ask for their heads.
func TestAWorkersKeyChangesNoOtherWorkersActor(t *testing.T) {
	t.Parallel()
	c, ctx := startKeyedCluster(t, 5), t.Context()
	owner, other := c.clientWith(c.key.ForWorker("owner")), c.clientWith(c.key.ForWorker("other"))
	must(snapshot.NewRepo(c.admin).Heads.Create(ctx, "b", spec.Actor{Name: "b"}, heads.Owner{Node: "other", Lease: "1"}))
	pack, x := beside(other, "heads/b", "data/a/1"), []byte("x")
	must(owner.Put(ctx, pack, []byte("pack"), blob.Condition{}))
	head, tag, err := other.Get(ctx, "heads/a")
	head = must(head, err)
	own, ownTag, err := other.Get(ctx, "heads/b")
	own, taken := must(own, err), []byte(strings.ReplaceAll(string(head), `"node":"owner"`, `"node":"other"`))

	for what, commit := range map[string]blob.Commit{
		"overwrite the head":      {Key: "heads/a", Data: taken},
		"swap any head":           {Key: "heads/a", Data: taken, Condition: blob.Condition{ETag: "*"}},
		"swap the head":           {Key: "heads/a", Data: taken, Condition: blob.Condition{ETag: tag}},
		"create a head":           {Key: "heads/new", Data: taken, Condition: blob.Condition{Absent: true}},
		"delete a pack":           {Drop: []string{pack}},
		"delete beside its own":   {Key: "heads/b", Data: append(own, ' '), Condition: blob.Condition{ETag: ownTag}, Drop: []string{pack}},
		"overwrite beside it":     {Key: "heads/b", Data: own, Condition: blob.Condition{ETag: ownTag}, PackKey: pack, Pack: x},
		"write for a future head": {Key: "data/new/seed/0", Data: x},
	} {
		if _, err := other.Commit(ctx, commit); !errors.Is(err, blob.ErrNotOwner) {
			t.Errorf("a commit to %s gave %v", what, err)
		}
		if _, tag, _ := other.Get(ctx, "heads/b"); commit.Key == "heads/b" {
			commit.ETag = tag
		}
		if commit.Key == "heads/b" && commit.PackKey == "" { // Its own swap would land.
			continue
		}
		if _, err := blob.CommitInTurn(ctx, other, commit); !errors.Is(err, blob.ErrNotOwner) {
			t.Errorf("a request to %s gave %v", what, err)
		}
	}
	if data, _, err := owner.Get(ctx, pack); string(data) != "pack" {
		t.Errorf("the pack holds %q: %v", data, err)
	}
	if _, now, err := owner.Get(ctx, "heads/a"); now != tag {
		t.Errorf("the head has changed: %v", err)
	}
	if err := owner.Delete(ctx, pack); err != nil {
		t.Errorf("the owner cannot collect: %v", err)
	}
}

func TestAWorkerTakesAHeadOnlyWithItsGrant(t *testing.T) {
	t.Parallel()
	c, ctx := startKeyedCluster(t, 3), t.Context()
	leader, to := c.key.ForController("leader"), heads.Owner{Node: "other", Lease: "1"}
	owner, other := snapshot.NewRepo(c.clientWith(c.key.ForWorker("owner"))), snapshot.NewRepo(c.clientWith(c.key.ForWorker("other")))
	writer, _, err := owner.NewWriter(ctx, c.head)
	writer = must(writer, err)
	seen, text := c.head, heads.GrantText("a", c.head.Token, "other")
	for whose, grant := range map[string]string{
		"no":               "",
		"its own":          c.key.ForWorker("other").Grant(text),
		"a made-up":        pki.StoreKey{Access: leader.Access, Secret: "guess"}.Grant(text),
		"another worker's": leader.Grant(heads.GrantText("a", seen.Token, "third")),
		"another actor's":  leader.Grant(heads.GrantText("b", seen.Token, "other")),
		"an earlier":       leader.Grant(heads.GrantText("a", "earlier", "other")),
	} {
		seen.Grant = grant
		if _, err := other.Heads.Claim(ctx, seen, to, false); !errors.Is(err, blob.ErrNotOwner) {
			t.Fatalf("a claim with %s grant gave %v", whose, err)
		}
	}
	// A new spec leaves the grant valid, and makes the head too large for a commit.
	must(snapshot.NewRepo(c.admin).Heads.Respec(ctx, "a", func(h heads.Head) (spec.Actor, error) {
		h.Spec.Args = []string{strings.Repeat("x", blob.MaxCarried)}
		return h.Spec, nil
	}))
	seen.Grant = leader.Grant(text)
	taken := must(other.Heads.Claim(ctx, seen, to, false))
	if h := must(other.Heads.Reclaim(ctx, "a", taken.Epoch, to)); h.Grant != "" {
		t.Error("a later head has kept the grant")
	}
	if _, err := writer.Upload(ctx, snapshot.Cut{At: time.Now()}); !errors.Is(err, heads.ErrFenced) {
		t.Errorf("the last owner's upload gave %v", err)
	}
}

func TestARepeatedHandoverGetsTheFirstAnswer(t *testing.T) {
	t.Parallel()
	c, ctx := startKeyedCluster(t, 3), t.Context()
	owner := c.clientWith(c.key.ForWorker("owner"))
	head, tag, err := owner.Get(ctx, "heads/a")
	pack := beside(owner, "heads/a", "data/a/2")
	given := strings.ReplaceAll(string(must(head, err)), `"node":"owner"`, `"node":"other"`)
	commit := blob.Commit{Key: "heads/a", Data: []byte(given), Condition: blob.Condition{ETag: tag}, Drop: []string{pack}}
	first := must(owner.Commit(ctx, commit))
	must(c.admin.Put(ctx, pack, []byte("the successor's"), blob.Condition{}))
	c.eventually("repeat", func() error { // Until the node's own copy has the swap, it takes the sender for the owner.
		if second, err := owner.Commit(ctx, commit); second != first {
			t.Fatalf("the repetition gave %q after %q: %v", second, first, err)
		}
		_, _, err := owner.Get(ctx, pack)
		must(c.admin.Put(ctx, pack, []byte("the successor's"), blob.Condition{}))
		return err
	})
}

func TestAWorkerChangesOnlyItsOwnUnfinishedBuilds(t *testing.T) {
	t.Parallel()
	c, ctx := startKeyedCluster(t, 3), t.Context()
	worker, own, others := c.clientWith(c.key.ForWorker("other")), images.BuildPrefix(format.NewBuild("other")), images.BuildPrefix(format.NewBuild("owner"))
	must(worker.Put(ctx, own+"1", []byte("x"), blob.Condition{}))
	must(worker.Put(ctx, own+"image", []byte("x"), blob.Condition{}))
	tag := must(c.admin.Put(ctx, "images/@tenant/id", []byte("x"), blob.Condition{}))
	for key, cond := range map[string]blob.Condition{
		own + "1": {}, own + "image": {}, others + "1": {}, others + "image": {}, others + "@other/1": {},
		"images/@tenant/id": {ETag: tag}, "images/@other/new": {Absent: true},
	} {
		if _, err := worker.Put(ctx, key, nil, cond); !errors.Is(err, blob.ErrNotOwner) || worker.Delete(ctx, key) == nil {
			t.Errorf("it has changed %s: %v", key, err)
		}
		if _, err := worker.Commit(ctx, blob.Commit{Key: key, Data: []byte("y"), Condition: cond}); !errors.Is(err, blob.ErrNotOwner) {
			t.Errorf("a commit to %s gave %v", key, err)
		}
	}
}

// A controller would apply its edits to the actor that the content names.
func TestAHeadThatNamesAnotherActorIsDamaged(t *testing.T) {
	t.Parallel()
	c, ctx := startKeyedCluster(t, 3), t.Context()
	head, _, err := c.admin.Get(ctx, "heads/a")
	must(c.admin.Put(ctx, "heads/b", must(head, err), blob.Condition{}))
	if _, err := snapshot.NewRepo(c.admin).Heads.Get(ctx, "b"); !errors.Is(err, format.ErrCorrupt) {
		t.Errorf("reading it gave %v", err)
	}
}

func TestAForkLetsGoOfAnotherWorkersActorThroughTheSweeper(t *testing.T) {
	t.Parallel()
	wallclock.Agree(time.Now().UnixMilli(), time.Now()) // Or else writers ignore the dates of their cuts.
	c, ctx, now := startKeyedCluster(t, 3), t.Context(), time.Now()
	admin := snapshot.NewRepo(c.admin)
	commit := func(h heads.Head, minutes ...time.Duration) *snapshot.Writer {
		w, _, err := snapshot.NewRepo(c.clientWith(c.key.ForWorker(h.Owner.Node))).WithSweeper(admin.GC.Sweep).NewWriter(ctx, h)
		for _, m := range minutes {
			must(must(w, err).Commit(ctx, must(w.Upload(ctx, snapshot.Cut{At: now.Add(m * time.Minute)})), snapshot.CommitOptions{}))
		}
		return w
	}
	commit(c.head, 0)
	must(admin.Heads.Fork(ctx, "a", 0, "b", spec.Actor{Name: "b"}))
	fork := must(admin.Heads.Takeover(ctx, "b", heads.Owner{}, heads.Owner{Node: "other", Lease: "1"}))
	must(0, commit(fork, 1, 3).Sweep(ctx))
	if a, b := must(admin.Heads.Get(ctx, "a")), must(admin.Heads.Get(ctx, "b")); len(a.Pins) > 0 || b.Parent != "" {
		t.Errorf("the pins are %v, and the fork's parent is %q", a.Pins, b.Parent)
	}
}

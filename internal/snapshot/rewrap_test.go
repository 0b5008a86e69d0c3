package snapshot_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// A keyChange is a bucket whose key is about to change from old to next.
type keyChange struct {
	*testing.T
	bucket    *blobtest.Memory
	old, next keyring.Key
}

func newKeyChange(t *testing.T) keyChange {
	return keyChange{t, blobtest.NewMemory(), keyring.NewKey(0), keyring.NewKey(1)}
}

// controller returns a repository that has the keys, and uses the first.
func (k keyChange) controller(keys ...keyring.Key) (*snapshot.Repo, *keyring.Cluster) {
	cluster := keyring.NewCluster(keys...)
	if err := cluster.Use(keys[0].ID()); err != nil {
		k.Fatal(err)
	}
	return snapshot.NewRepo(k.bucket).WithKeys(cluster), cluster
}

func (k keyChange) set(r *snapshot.Repo, value string) error {
	return r.Templates.Put(k.Context(), templates.Secrets, "t", "vault", []byte(value), templates.File{})
}

// beforeNextPut has f run once, before a put is applied.
func (k keyChange) beforeNextPut(f func()) {
	var taken sync.Mutex
	k.bucket.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "put" && taken.TryLock() {
			f()
		}
		return apply()
	})
}

func (k keyChange) expectWithoutOldKey(value string) {
	r, _ := k.controller(k.next)
	if got, err := r.Templates.Get(k.Context(), templates.Secrets, "t", "vault"); string(got.Value) != value {
		k.Errorf("without the old key the record is %q: %v", got.Value, err)
	}
}

func TestAChangeOfKeyWaitsForARecordThatIsBeingWritten(t *testing.T) {
	k := newKeyChange(t)
	r, cluster := k.controller(k.old, k.next)
	rewrapped := make(chan error, 1)
	k.beforeNextPut(func() {
		go func() { rewrapped <- errors.Join(cluster.Use(k.next.ID()), r.RewrapTemplates(t.Context())) }()
		time.Sleep(100 * time.Millisecond) // A pass that did not wait would be over.
	})
	if err := errors.Join(k.set(r, "late"), <-rewrapped); err != nil {
		t.Fatal(err)
	}
	k.expectWithoutOldKey("late")
}

func TestAChangeOfKeyTakesInAnEarlierLeadersLateWrite(t *testing.T) {
	k := newKeyChange(t)
	earlier, _ := k.controller(k.old)
	leader, _ := k.controller(k.next, k.old)
	err := k.set(earlier, "first")
	var late error
	k.beforeNextPut(func() { late = k.set(earlier, "late") })
	if err := errors.Join(err, leader.RewrapTemplates(t.Context()), late); err != nil {
		t.Fatal(err)
	}
	k.expectWithoutOldKey("late")
}

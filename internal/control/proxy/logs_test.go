package proxy

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

func TestATenantOpensOnlyItsShareOfSavedLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := blobtest.NewMemory()
		repo := snapshot.NewRepo(store)
		head := heads.Head{ID: "a", Spec: spec.Actor{Name: "a"}, State: heads.Suspended}
		head.Push(heads.Kept{Manifest: format.Ref{Key: "data/a/1", Length: 1}})
		if _, err := repo.Heads.Insert(t.Context(), head); err != nil {
			t.Fatal(err)
		}
		var reading atomic.Int64
		store.SetFault(func(op blobtest.Op, apply func() error) error {
			if op.Key != "data/a/1" {
				return apply()
			}
			reading.Add(1)
			<-t.Context().Done()
			return errors.New("the test is over")
		})
		proxy := New(Config{Tenant: caller.Tenant, Repo: repo})
		ask := func(tenant string, calls int, want int64) {
			for range calls {
				go func() {
					_ = proxy.replay(caller.With(t.Context(), caller.ID{Role: caller.TenantRole, Node: tenant}), "a", outlog.LogSpace, nil, nil)
				}()
			}
			if synctest.Wait(); reading.Load() != want {
				t.Errorf("after %d calls of %s, %d read an index, want %d", calls, tenant, reading.Load(), want)
			}
		}
		ask("greedy", 200, maxOpening/2)
		ask("other", 1, maxOpening/2+1)
	})
}

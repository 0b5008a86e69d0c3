package worker

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestATenantReadsSavedCommandsAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 100
		w := commandService{&worker{repo: snapshot.NewRepo(blobtest.NewMemory()), savedReaders: fair.Places{Total: maxSavedReaders}}}
		var reading atomic.Int64
		proceed, answers := make(chan struct{}), make(chan error)
		call := func(tenant string, times int, want int64) {
			id := format.NewID()
			if _, err := w.repo.Heads.Create(t.Context(), id, spec.Actor{Name: tenant + "/a"}, heads.Owner{Node: "w", Lease: "1"}); err != nil {
				t.Fatal(err)
			}
			for range times {
				go func() {
					_, err := savedAnswer(t.Context(), w, id, func(command.Record) (*int, error) {
						reading.Add(1)
						<-proceed
						return new(0), nil
					})
					answers <- err
				}()
			}
			if synctest.Wait(); reading.Load() != want {
				t.Errorf("after the calls of %s, %d read at once, want %d", tenant, reading.Load(), want)
			}
		}
		call("greedy", calls, maxSavedReaders/2)
		call("other", 1, maxSavedReaders/2+1)
		close(proceed)
		for range calls + 1 {
			if err := <-answers; err != nil {
				t.Error(err)
			}
		}
	})
}

func TestACallThatGetsNoPlaceSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, id := commandService{&worker{repo: snapshot.NewRepo(blobtest.NewMemory()), savedReaders: fair.Places{Total: maxSavedReaders}}}, format.NewID()
		if _, err := w.repo.Heads.Create(t.Context(), id, spec.Actor{Name: "acme/a"}, heads.Owner{Node: "w", Lease: "1"}); err != nil {
			t.Fatal(err)
		}
		for range maxSavedReaders {
			w.savedReaders.Try("acme")
		}
		_, err := savedAnswer(t.Context(), w, id, func(command.Record) (*int, error) { return new(0), nil })
		if connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("the call gave %v", err)
		}
	})
}

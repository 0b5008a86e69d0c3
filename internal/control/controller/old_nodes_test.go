package controller

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/loopback"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/front"
	"github.com/stet-run/stet/internal/control/index"
)

// A scripted candidate runs a function as its term.
type scripted func(context.Context, *index.Writer) error

func (scripted) Follow(string, string)                             {}
func (s scripted) Lead(ctx context.Context, w *index.Writer) error { return s(ctx, w) }

func TestAnOutdatedIndexIsLedOnlyIfNoOldNodeCalls(t *testing.T) {
	subnet, reservation, err := loopback.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	db := index.New(index.Config{
		Name: "c", Dir: t.TempDir(), Advertise: subnet + "1:7100", Peers: map[string]string{"c": subnet + "1:7101"},
		Identity: pkitest.Issuer(t)(pki.Controller, "c"), Etcd: index.Etcd{Unsynced: true},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group errgroup.Group
	stop, err := db.Open(ctx, &group)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { cancel(); _ = group.Wait(); stop() }()

	// listenBeside has a worker of that version renew for as long as the leader listens.
	listenBeside := func(ctx context.Context, w *index.Writer, v version.Version) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return listenForOldNodes(ctx, w, func(local *front.Local) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				local.ServeHTTP(w, r.WithContext(caller.With(r.Context(), caller.ID{Role: pki.Worker, Node: "w"})))
			}))
			t.Cleanup(server.Close)
			go func() {
				for worker := api.NewControlServiceClient(http.DefaultClient, server.URL); timers.Sleep(ctx, 10*time.Millisecond) == nil; {
					_, _ = worker.Renew(ctx, connect.NewRequest(&v1.RenewRequest{Version: uint32(v)}))
				}
			}()
		})
	}
	err = db.Campaign(ctx, scripted(func(ctx context.Context, w *index.Writer) error {
		if err := listenBeside(ctx, w, version.Oldest-1); err != nil {
			t.Errorf("a new index: %v", err)
		}
		if err := w.Commit(ctx, []index.Write{index.PutMember(index.Member{Name: "c", Version: 5})}); err != nil {
			return err
		}
		if err := listenBeside(ctx, w, version.Oldest); err != nil {
			t.Errorf("a stopped cluster: %v", err)
		}
		return listenBeside(ctx, w, version.Oldest-1)
	}))
	if !errors.Is(err, version.ErrTooOld) {
		t.Errorf("beside an old worker, the campaign ends with %v", err)
	}
}

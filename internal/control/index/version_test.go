package index

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/loopback"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/version"
)

// A winner is a candidate that tells when it leads.
type winner chan struct{}

func (winner) Follow(string, string) {}

func (w winner) Lead(ctx context.Context, _ *Writer) error {
	chans.Signal(w)
	<-ctx.Done()
	return nil
}

// A founder answers as the controller of that name does before there is a quorum.
type founder string

func (f founder) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if r.URL.Path == logPath { // As version 5 does.
		http.NotFound(w, r)
		return w.Result(), nil
	}
	err := connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeFailedPrecondition, errors.New(string(f)+isNew)))
	return w.Result(), err
}

func TestAControllerThatIsOlderThanTheIndexLosesTheLead(t *testing.T) {
	subnet, reservation, err := loopback.Reserve()
	must(t, err)
	defer reservation.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	peers, issue := map[string]string{"a": subnet + "1:7101", "b": subnet + "2:7101"}, pkitest.Issuer(t)
	var dbs []*DB
	var running, opening errgroup.Group
	stops := make(chan func(), len(peers))
	defer func() {
		cancel()
		for _ = running.Wait(); len(stops) > 0; {
			(<-stops)()
		}
	}()
	for name, other := range map[string]string{"a": "b", "b": "a"} {
		db := New(Config{Name: name, Dir: t.TempDir(), Advertise: name + ":7100", Peers: peers, Identity: issue(pki.Controller, name), Etcd: Etcd{Unsynced: true}})
		db.config.Controllers, db.config.Client = []string{other}, &http.Client{Transport: founder(other)}
		dbs = append(dbs, db)
		opening.Go(func() error {
			stop, err := db.Open(ctx, &running)
			if err == nil {
				stops <- stop
			}
			return err
		})
	}
	must(t, opening.Wait())
	must(t, retry.Do(ctx, time.Millisecond, time.Second, func() error {
		return (&Writer{db: dbs[0]}).Commit(ctx, []Write{PutVersion(version.Oldest)})
	}))
	old, upgraded := dbs[0], dbs[1]
	if old.raft.Leader() != old.raft.MemberID() {
		old, upgraded = upgraded, old
	}
	must(t, retry.Do(ctx, time.Millisecond, time.Second, func() error { // Version 5 stands in this way.
		grant, err := old.etcd.Grant(ctx, 600)
		if err == nil {
			_, err = old.etcd.Put(ctx, leaderKey, old.config.Advertise, clientv3.WithLease(grant.ID))
		}
		return err
	}))
	won := make(winner, 1)
	running.Go(func() error { return upgraded.Campaign(ctx, won) })
	must(t, chans.Await(ctx, won))
}

package index

import (
	"context"
	"net"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/timers"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openAlone opens an embedded etcd of one member, which lasts as long as the context.
func openAlone(t testing.TB) (context.Context, *DB) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	address := free.Addr().String()
	must(t, free.Close())
	db := New(Config{Name: "c", Dir: t.TempDir(), Advertise: address, Peers: map[string]string{"c": address}, Identity: pkitest.Issuer(t)(pki.Controller, "c")})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	var group errgroup.Group
	stop, err := db.Open(ctx, &group)
	must(t, err)
	t.Cleanup(func() { _ = group.Wait(); stop() })
	return ctx, db
}

func TestTheEmbeddedEtcdClearsAnEarlierReleasesAlarm(t *testing.T) {
	ctx, db := openAlone(t)
	raised, err := db.raft.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
	if must(t, err); len(raised.Alarms) != 1 {
		t.Fatalf("raised %v", raised)
	}
	for _, err = db.etcd.Grant(ctx, leaderTTL); err != nil; _, err = db.etcd.Grant(ctx, leaderTTL) {
		must(t, timers.Sleep(ctx, 50*time.Millisecond))
	}
}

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

func TestTheEmbeddedEtcdClearsAnEarlierReleasesAlarm(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	address := free.Addr().String()
	must(free.Close())
	db := New(Config{Name: "c", Dir: t.TempDir(), Advertise: address, Peers: map[string]string{"c": address}, Identity: pkitest.Issuer(t)(pki.Controller, "c")})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group errgroup.Group
	stop, err := db.Open(ctx, &group)
	defer cancel()
	must(err)
	defer func() { cancel(); _ = group.Wait(); stop() }()

	raised, err := db.raft.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
	if must(err); len(raised.Alarms) != 1 {
		t.Fatalf("raised %v", raised)
	}
	for _, err = db.etcd.Grant(ctx, leaderTTL); err != nil; _, err = db.etcd.Grant(ctx, leaderTTL) {
		must(timers.Sleep(ctx, 50*time.Millisecond))
	}
}

package clustertest

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestAPageOfLongCommandsEndsEarly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	user, _, _ := c.tenant("acme")
	must(user.Run(c.ctx, &v1.Spec{Name: "a", Args: []string{"agent", strings.Repeat("\x01", 100_000)}}, "", nil))(t)
	for i := range 5 {
		must(user.ForkWith(c.ctx, &v1.ForkRequest{Name: "a", NewName: fmt.Sprint("a", i), Suspended: true}))(t)
	}
	api := stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+c.controllers[0])
	equal(t, len(must(api.List(c.ctx, connect.NewRequest(&v1.ListRequest{})))(t).Msg.Actors), 4)
	equal(t, names(c, user), "a a0 a1 a2 a3 a4 ")
}

func TestATenantsChecksTakeTurns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	user, _, _ := c.tenant("acme")
	must(user.Run(c.ctx, specOf("a", "agent"), "", nil))(t)
	manifest := c.storedHead(must(user.Suspend(c.ctx, "a"))(t).Id).Latest().Manifest.Key
	held, release := context.WithCancel(c.ctx)
	var reading atomic.Int64
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == manifest {
			reading.Add(1)
			<-held.Done()
		}
		return apply()
	})
	var checks sync.WaitGroup
	defer checks.Wait()
	defer release()
	for range 100 {
		checks.Go(func() {
			if _, err := user.Check(c.ctx, "a"); err != nil {
				t.Error(err)
			}
		})
	}
	c.eventually("checks are under way", func() bool { return reading.Load() >= 8 })
	time.Sleep(time.Second) // No more are to begin, but a sweep or a repeated read may pass.
	if n := reading.Load(); n > 50 {
		t.Errorf("%d checks are under way", n)
	}
}

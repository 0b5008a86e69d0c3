package clustertest

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
)

func TestReadingSavedFilesWaitsForAWorkerToFindANewLeader(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	c.nodes["w1"].host.leaderless.Store(true)
	c.kill("c1")
	c.start("c1")
	c.eventually("the leader has stopped waiting for reports", func() bool { return errOf(c.Inspect(c.ctx, "a")) == nil })
	control := stetv1connect.NewControlServiceClient(c.as(pki.Gateway, "g", pki.Controller), "https://"+c.controllers[0])
	req := &v1.LocateRequest{Id: id, Pending: true, Reader: true}
	brief, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
	defer cancel()
	equal(t, connect.CodeOf(errOf(control.Locate(brief, connect.NewRequest(req)))), connect.CodeDeadlineExceeded)
	c.nodes["w1"].host.leaderless.Store(false)
	equal(t, must(control.Locate(c.ctx, connect.NewRequest(req)))(t).Msg.Reader != "", true)
}

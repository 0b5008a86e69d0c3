package clustertest

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/wire"
)

func TestAnOldLeadersRequestsTakeNoLabelAndKillNoLaterInstance(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := c.inspect("a").Id
	worker := stetv1connect.NewWorkerServiceClient(c.as(pki.Controller, "c9", pki.Worker), "https://"+c.address(11, 7200))
	before := must(worker.Checkpoint(c.ctx, connect.NewRequest(&v1.CheckpointRequest{Name: id})))(t).Msg
	label := func() error {
		req := connect.NewRequest(&v1.CheckpointRequest{Name: id, Label: "good"})
		req.Header().Set(wire.GenerationHeader, fmt.Sprint(before.Generation))
		return errOf(worker.Checkpoint(c.ctx, req))
	}
	must(0, label())(t)
	t.Run("label", func(t *testing.T) { refused(t, label(), connect.CodeUnavailable, "has taken the label") })

	must(c.Suspend(c.ctx, "a"))(t)
	must(c.Resume(c.ctx, "a"))(t)
	kill := &v1.StopRequest{Id: id, Epoch: before.Epoch, Mode: v1.StopRequest_MODE_KILL}
	equal(t, must(worker.Stop(c.ctx, connect.NewRequest(kill)))(t).Msg.Result, v1.Outcome_RESULT_STALE)
}

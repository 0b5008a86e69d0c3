package clustertest

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/proxy"
	"github.com/stet-run/stet/internal/control/request"
)

func TestOnlyAForcedRollbackDropsAStateThatCannotBeSaved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	url := c.run("a", "")
	clean := must(c.Checkpoint(c.ctx, "a", "clean"))(t)
	equal(t, c.get(url+"/add"), "1")
	c.nodes["w1"].host.unsavable.Store(true)
	refused(t, errOf(c.Rollback(c.ctx, "a", clean)), connect.CodeFailedPrecondition, "forced")
	equal(t, c.get(url+"/count"), "1")
	equal(t, must(c.ForceRollback(c.ctx, "a", clean))(t).Epoch, 2)
	c.eventually("it has gone back", func() bool { return c.get(url+"/count") == "0" })
}

func TestOnlyAForcedRollbackDropsWhatHoldsItsTenantBeyondItsQuota(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id, clean := c.inspect("a").Id, must(c.Checkpoint(c.ctx, "a", "clean"))(t)
	must(c.SetQuota(c.ctx, "default", &v1.Amounts{StoredBytes: 1 << 30}))(t)
	must(c.Rollback(c.ctx, "a", clean))(t)
	must(c.ForceRollback(c.ctx, "a", clean))(t)
	must(c.SetQuota(c.ctx, "default", &v1.Amounts{StoredBytes: 1}))(t)
	refused(t, errOf(c.Rollback(c.ctx, "a", clean)), connect.CodeResourceExhausted, "force")
	equal(t, len(c.storedHead(id).Left), 2)
	must(c.ForceRollback(c.ctx, "a", clean))(t)
	equal(t, len(c.storedHead(id).Left), 0)
}

// A lateLeader gives a proxy its answers in turn, and then the last again.
type lateLeader struct {
	request.Historian
	answers []*v1.LocateResponse
}

func (l *lateLeader) IsLocal() bool { return false }

func (l *lateLeader) Locate(context.Context, *v1.LocateRequest) (*v1.LocateResponse, error) {
	answer := l.answers[0]
	l.answers = l.answers[min(1, len(l.answers)-1):]
	return answer, nil
}

// The proxy is that of a controller which has found the actor before the rollback, and reaches the worker only after it.
func TestARequestFromBeforeARollbackChangesNothingAfterIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.StartCommand(c.ctx, &v1.StartCommandRequest{Name: "a", Id: "old", Args: []string{"cat"}, Stdin: true}))(t)
	id := must(c.Rollback(c.ctx, "a", must(c.Checkpoint(c.ctx, "a", ""))(t)))(t).Id
	foundIn := func(epoch uint64) *proxy.Proxy {
		worker := c.address(11, 7200)
		leader := &lateLeader{answers: []*v1.LocateResponse{{Id: id, Address: worker, Epoch: epoch}, {Id: id, Address: worker, Epoch: 2}}}
		return proxy.New(proxy.Config{Leader: leader, Workers: c.as(pki.Controller, "c2", pki.Worker)})
	}
	for _, call := range []func(*proxy.Proxy) error{
		func(p *proxy.Proxy) error {
			return errOf(p.Commands().StartCommand(c.ctx, connect.NewRequest(&v1.StartCommandRequest{Name: "a", Args: []string{"cat"}})))
		},
		func(p *proxy.Proxy) error {
			return errOf(p.Commands().WriteCommand(c.ctx, connect.NewRequest(&v1.WriteCommandRequest{Name: "a", Id: "old", Stdin: []byte("x")})))
		},
		func(p *proxy.Proxy) error {
			return errOf(p.Commands().SignalCommand(c.ctx, connect.NewRequest(&v1.SignalCommandRequest{Name: "a", Id: "old"})))
		},
		func(p *proxy.Proxy) error {
			return errOf(p.Commands().RemoveCommand(c.ctx, connect.NewRequest(&v1.CommandRequest{Name: "a", Id: "old"})))
		},
	} {
		refused(t, call(foundIn(1)), connect.CodeUnavailable, "on its way")
		check(t, call(foundIn(2)))
	}
	_, err := foundIn(1).Files().RemoveFile(c.ctx, connect.NewRequest(&v1.FileRequest{Name: "a", Path: "data", RequestId: "r"}))
	refused(t, err, connect.CodeUnavailable, "on its way")
}

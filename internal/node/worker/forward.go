package worker

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/relay"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// openRelay takes over the connections that the last worker has left.
func (w *worker) openRelay() (err error) {
	config := w.Config.relay
	config.Address, config.TLS, config.Changed = w.Advertise, w.Identity.ClientTLS(pki.Worker), w.changed
	config.EgressTLS = w.Identity.ClientTLS(pki.Egress)
	config.Live = func(lease string) bool {
		t := w.currentTenure()
		return t.lease == lease && t.live()
	}
	config.Lost = func(ctx context.Context, id string, epoch uint64) bool {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		return w.repo.Heads.Ended(ctx, id, epoch)
	}
	config.Gateways = func(ctx context.Context) ([]string, bool, error) {
		res, err := stetv1connect.NewGatewayServiceClient(w.controllers, rpc.ControllersURL).ListGateways(ctx, connect.NewRequest(&v1.ListGatewaysRequest{}))
		if err != nil {
			return nil, false, err
		}
		return res.Msg.Prefixes, res.Msg.Missing, nil
	}
	config.Receipt = func(id string, epoch uint64) string {
		return format.ReceiptKey(w.Name, id, epoch)
	}
	config.PutReceipt = func(ctx context.Context, key string, r heads.Receipt) error {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		return w.repo.Heads.PutReceipt(ctx, key, r)
	}
	config.Held = func(outcome string, delay time.Duration) { w.holds.WithLabelValues(outcome).Observe(delay.Seconds()) }
	w.relay, err = relay.Open(config)
	return err
}

// forwardUnderLease passes each lease on to the connections that are forwarded.
func (w *worker) forwardUnderLease() error {
	followLeases(w.ctx, w.currentTenure, w.relay.SetLease)
	return nil
}

// followLeases calls set for each tenure until ctx ends, and says whether the one before has lapsed.
// A lease that was closed counts until its deadline, as the next may be open by then.
func followLeases(ctx context.Context, current func() *tenure, set func(lease string, lapsed bool)) {
	for last := newTenure(""); ctx.Err() == nil; {
		t, wait := current(), timers.Never
		if t.lease == "" && last.live() {
			wait = time.Duration(last.deadline.Load()) - fence.Now()
		} else {
			set(t.lease, !last.live())
			last = t
		}
		select {
		case <-t.ctx.Done():
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// leaving readies the connections that an instance made itself to outlive it, while its last
// cut is committed. If that works, left has them forwarded, or reset unless the actor has moved.
func (r *running) leaving() (left func(committed, moved bool)) {
	netns, err := r.NetNS()
	if errors.Is(err, errors.ErrUnsupported) {
		return func(bool, bool) {}
	}
	surveyed := make(chan error, 1)
	go func() { surveyed <- errors.Join(err, r.connections.Survey(netns)) }()
	return func(committed, moved bool) {
		err := <-surveyed
		if committed {
			err = errors.Join(err, r.connections.Leave(netns, moved))
		} else {
			netns.Close()
		}
		if err != nil {
			slog.Error("keep the connections of an actor that has left", "actor", r.ID(), "error", err)
		}
	}
}

// flush sends what a program that has exited had sent last. A far end that does not take it is reset with the instance.
func (r *running) flush(ctx context.Context) {
	r.withNetNS("send the last bytes of an exited actor's connections", func(netns *os.File) error { return r.connections.Flush(ctx, netns) })
}

// withNetNS does a job in the instance's network, if it has one, and logs a failure.
func (r *running) withNetNS(job string, do func(netns *os.File) error) {
	netns, err := r.NetNS()
	if err == nil {
		defer netns.Close()
		err = do(netns)
	}
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		slog.Warn(job, "actor", r.ID(), "error", err)
	}
}

func (w *worker) reportForwarded() (all []*v1.Report_Forwarded) {
	for _, f := range w.relay.Forwarded() {
		all = append(all, &v1.Report_Forwarded{Id: f.Actor, Remote: f.Remote.String(), Lost: f.Lost, Serial: f.Serial})
	}
	return all
}

// ResetForwarded implements the API.
func (w *worker) ResetForwarded(context.Context, *connect.Request[v1.ResetForwardedRequest]) (*connect.Response[v1.ResetForwardedResponse], error) {
	w.relay.ResetForwarded()
	w.changed()
	return connect.NewResponse(&v1.ResetForwardedResponse{}), nil
}

// changed has the leader told at once that the forwarded connections have changed.
func (w *worker) changed() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.version++
	w.hurry()
}

package worker

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// An actor is stopped while the target of its move rebuilds it. So a target that has been quiet for
// peerQuiet is pinged, and counts as dead unless it answers within peerPatience.
const peerQuiet, peerPatience = 250 * time.Millisecond, 2 * time.Second

// startPatience is how long a target that has the head is asked to run its actor.
const startPatience = 30 * time.Second

// rebuildPoll is how often a target is asked whether its rebuild advances.
const rebuildPoll = 10 * time.Second

// peers calls the workers that actors move to, and those that follow them.
type peers struct {
	*ship.Sender
	// keys has the encoded rings of the actors that are moving, by their IDs.
	keys *sync.Map
}

func newPeers(id *pki.Identity, zone string) peers {
	watchful := func() *http.Client {
		transport := rpc.NewTransport(id, pki.Worker)
		transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout, transport.IdleConnTimeout = peerQuiet, peerPatience, 10*time.Second
		return &http.Client{Transport: transport}
	}
	return peers{&ship.Sender{Calls: watchful(), Rounds: watchful(), Bulk: &http.Client{Transport: rpc.NewBulkTransport(id, pki.Worker)}, Zone: zone}, &sync.Map{}}
}

func (p peers) at(address string) stetv1connect.WorkerServiceClient {
	return stetv1connect.NewWorkerServiceClient(p.Calls, "https://"+address)
}

func (p peers) warm(ctx context.Context, address, id string, turn bool) error {
	_, err := p.at(address).Warm(ctx, connect.NewRequest(&v1.WarmRequest{Id: id, Turn: turn, Keys: p.keysOf(id)}))
	return peerError(ctx, err)
}

// send gives a worker a Start, a Prepare or a Drop.
func (p peers) send(ctx context.Context, address string, o *life.Order) (accepts bool, _ error) {
	cut, err := json.Marshal(o.Cut)
	if err != nil {
		return false, err
	}
	var res *connect.Response[v1.Outcome]
	if o.Kind == life.Start {
		// There may be no leader to send it again. A second one finds the instance running, and is stale.
		res, err = backoff.Retry(ctx, func() (*connect.Response[v1.Outcome], error) {
			res, err := p.at(address).Start(ctx, connect.NewRequest(&v1.StartRequest{Id: o.ID, Keys: p.keysOf(o.ID), Lease: o.Lease, Epoch: o.Epoch, HeadToken: o.HeadToken, Handed: o.Handed}))
			if err == nil && res.Msg.Result != v1.Outcome_RESULT_DONE && res.Msg.Result != v1.Outcome_RESULT_STALE {
				err = errors.New(res.Msg.Error)
			}
			return res, err
		}, backoff.WithMaxElapsedTime(startPatience))
	} else {
		if o.Kind == life.Prepare {
			watch, stop := context.WithCancel(ctx)
			defer stop()
			go p.watchRebuild(watch, address, o.ID)
		}
		res, err = p.at(address).Prepare(ctx, connect.NewRequest(&v1.PrepareRequest{Id: o.ID, Keys: p.keysOf(o.ID), Lease: o.Lease, Epoch: o.Epoch, Cut: cut, Drop: o.Kind == life.Drop}))
	}
	switch {
	case err != nil:
		return false, peerError(ctx, err)
	case res.Msg.Result == v1.Outcome_RESULT_STALE && o.Kind == life.Start:
		// The leader's has come first.
	case res.Msg.Result == v1.Outcome_RESULT_STALE:
		return false, life.AwayError{Err: errors.New("it has lost its lease, or has an earlier instance of the actor")}
	case res.Msg.Result != v1.Outcome_RESULT_DONE:
		return false, errors.New(res.Msg.Error)
	}
	return res.Msg.Accepts, nil
}

// watchRebuild counts the progress of a worker's rebuild as that of ctx.
func (p peers) watchRebuild(ctx context.Context, address, id string) {
	for timers.Sleep(ctx, rebuildPoll) == nil {
		if res, err := p.at(address).Advancing(ctx, connect.NewRequest(&v1.AdvancingRequest{Id: id})); err == nil && res.Msg.Advancing {
			blob.Advanced(ctx)
		}
	}
}

// peerError keeps the caller's own deadline apart from whatever the peer or the network has run into.
func peerError(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case !connect.IsWireError(err) || connect.CodeOf(err) == connect.CodeUnavailable:
		return life.AwayError{Err: errors.New(rpc.Message(err))}
	}
	return errors.New(rpc.Message(err))
}

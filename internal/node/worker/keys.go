package worker

import (
	"context"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// holdKeys keeps the ring that has come with a call, if any, for as long as the call lasts and a little longer.
func (s orders) holdKeys(ctx context.Context, keys []byte) error {
	ring, err := keyring.ParseRing(keys)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	context.AfterFunc(ctx, s.worker.keys.Hold(ring))
	return nil
}

// Lend implements the API.
func (s orders) Lend(ctx context.Context, req *connect.Request[v1.LendRequest]) (*connect.Response[v1.LendResponse], error) {
	return connect.NewResponse(&v1.LendResponse{}), s.holdKeys(ctx, req.Msg.Keys)
}

// passKeys has the calls of an actor's move carry its ring, so that the target needs no leader. That outlasts the instance, as the last call does.
func (s orders) passKeys(id string) {
	r := s.worker.find(id)
	if r == nil {
		return
	}
	keys := r.Ring().Bytes()
	s.peers.keys.Store(id, &keys)
	context.AfterFunc(r.ctx, func() {
		time.AfterFunc(2*startPatience, func() { s.peers.keys.CompareAndDelete(id, &keys) })
	})
}

func (p peers) keysOf(id string) []byte {
	if keys, ok := p.keys.Load(id); ok {
		return *keys.(*[]byte)
	}
	return nil
}

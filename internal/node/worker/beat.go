package worker

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/lease"
)

// A heart sends beats to every controller, on connections that carry nothing else.
type heart struct {
	pool   *rpc.Pool
	voters []stetv1connect.VoteServiceClient
	votes  chan vote
}

// A vote is the answer of the controller at an index.
type vote struct {
	beat  lease.Beat
	index int
	lease.Vote
}

func newHeart(config Config) *heart {
	h := &heart{pool: rpc.NewPool(config.Identity, pki.Controller), votes: make(chan vote)}
	for _, address := range config.Controllers {
		h.voters = append(h.voters, stetv1connect.NewVoteServiceClient(&http.Client{Transport: h.pool}, "https://"+address, connect.WithAcceptCompression("gzip", nil, nil)))
	}
	return h
}

// send returns at once. A controller that fails to answer just casts no vote.
func (h *heart) send(ctx context.Context, b lease.Beat) {
	req := &v1.BeatRequest{Lease: b.Lease, Promise: &v1.Promise{Term: int64(b.Term), Voters: b.Voters, StoreSeq: b.Seq, Left: int64(b.Left)}}
	for i, voter := range h.voters {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, b.Term)
			defer cancel()
			res, err := voter.Beat(ctx, connect.NewRequest(req))
			if err != nil {
				return
			}
			select {
			case h.votes <- vote{b, i, lease.Vote{Voter: res.Msg.Voter, Boot: res.Msg.Boot, Sealed: res.Msg.Sealed}}:
			case <-ctx.Done():
			}
		}()
	}
}

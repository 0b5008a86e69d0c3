package worker

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/lease"
)

// maxUnanswered is how many beats a controller may owe before its stream is opened anew.
const maxUnanswered = 16

// A heart sends beats to every controller, on connections that carry nothing else.
type heart struct {
	// due holds, for each controller, the newest beat that has not been sent.
	due   []chan lease.Beat
	votes chan vote
}

// A vote is the answer of the controller at an index.
type vote struct {
	beat  lease.Beat
	index int
	lease.Vote
}

// newHeart returns one that works until ctx ends.
func newHeart(ctx context.Context, config Config) *heart {
	h := &heart{due: make([]chan lease.Beat, len(config.Controllers)), votes: make(chan vote)}
	for i, address := range config.Controllers {
		h.due[i] = make(chan lease.Beat, 1)
		pool := rpc.NewPool(config.Identity, pki.Controller)
		voter := stetv1connect.NewVoteServiceClient(&http.Client{Transport: pool}, "https://"+address, connect.WithAcceptCompression("gzip", nil, nil))
		go func() {
			defer pool.CloseIdleConnections()
			for ctx.Err() == nil { // A controller that fails to answer just casts no vote. The beats pace the attempts.
				h.stream(ctx, i, voter)
			}
		}()
	}
	return h
}

// send returns at once. Calls must not overlap.
func (h *heart) send(b lease.Beat) {
	for _, due := range h.due {
		select {
		case <-due:
		default:
		}
		due <- b
	}
}

// stream passes beats to one controller until that fails.
func (h *heart) stream(ctx context.Context, index int, voter stetv1connect.VoteServiceClient) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, sent := voter.Beat(ctx), make(chan lease.Beat, maxUnanswered)
	rpc.EndWith(ctx, stream)
	receive := sync.OnceFunc(func() { go h.receive(ctx, cancel, index, stream, sent) })
	for len(sent) < maxUnanswered {
		select {
		case b := <-h.due[index]:
			sent <- b
			stalled := time.AfterFunc(b.Term, cancel)
			err := stream.Send(&v1.BeatRequest{Lease: b.Lease, Promise: &v1.Promise{Term: int64(b.Term), Voters: b.Voters, StoreSeq: b.Seq, Left: int64(b.Left)}})
			receive() // Only now, so that a stream which fails at once costs a beat.
			if !stalled.Stop() || err != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// receive pairs each answer with its beat, and calls end when the stream fails.
func (h *heart) receive(ctx context.Context, end func(), index int, stream *connect.BidiStreamForClient[v1.BeatRequest, v1.BeatResponse], sent <-chan lease.Beat) {
	defer end()
	defer func() { _ = stream.CloseResponse() }()
	for res, err := stream.Receive(); err == nil && len(sent) > 0; res, err = stream.Receive() {
		select {
		case h.votes <- vote{<-sent, index, lease.Vote{Voter: res.Voter, Boot: res.Boot, Sealed: res.Sealed}}:
		case <-ctx.Done():
		}
	}
}

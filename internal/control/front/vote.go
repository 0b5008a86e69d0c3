package front

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/lease"
)

// A Voter serves this controller's part in short leases. It needs neither a leader nor etcd.
type Voter struct {
	start time.Time

	mu    sync.Mutex
	votes *lease.Voter
}

// NewVoter names the voter by its address too, so that a replacement on another machine is not taken for it.
func NewVoter(name, address string) *Voter {
	return &Voter{start: time.Now(), votes: lease.NewVoter(0, name+"@"+address, rand.Text()[:12])}
}

// Beat implements the API.
func (v *Voter) Beat(ctx context.Context, stream *connect.BidiStream[v1.BeatRequest, v1.BeatResponse]) error {
	for {
		req, err := stream.Receive()
		if err != nil {
			return err
		}
		p := req.Promise
		beat := lease.Beat{Lease: req.Lease, Term: time.Duration(p.GetTerm()), Voters: p.GetVoters(), Seq: p.GetStoreSeq(), Left: time.Duration(p.GetLeft())}
		v.mu.Lock()
		vote := v.votes.Vote(time.Since(v.start), caller.Of(ctx).Node, beat)
		v.mu.Unlock()
		if err := stream.Send(&v1.BeatResponse{Voter: vote.Voter, Boot: vote.Boot, Sealed: vote.Sealed}); err != nil {
			return err
		}
	}
}

// Poll implements the API.
func (v *Voter) Poll(_ context.Context, req *connect.Request[v1.PollRequest]) (*connect.Response[v1.PollResponse], error) {
	res := &v1.PollResponse{}
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Since(v.start)
	for _, q := range req.Msg.Questions {
		t := v.votes.Testify(now, lease.Poll{Owner: lease.Owner{Node: q.Owner.GetNode(), Lease: q.Owner.GetLease()}, Seal: q.Seal})
		res.Voter, res.Uptime = t.Voter, int64(t.Uptime)
		res.Testimonies = append(res.Testimonies, &v1.PollResponse_Testimony{
			Owner: q.Owner, Sealed: t.Sealed, Quiet: int64(t.Quiet), Promise: &v1.Promise{Term: int64(t.Term), Voters: t.Voters, StoreSeq: t.Seq, Left: int64(t.Left)},
		})
	}
	return connect.NewResponse(res), nil
}

// Hears reports whether a lease is a short one, and whether its heartbeats are on time.
func (v *Voter) Hears(o lease.Owner) (short, timely bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.votes.Hears(time.Since(v.start), o)
}

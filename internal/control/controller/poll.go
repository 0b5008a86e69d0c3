package controller

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
)

// A witness is a controller's voter, this one's or another's.
type witness interface {
	Poll(context.Context, *connect.Request[v1.PollRequest]) (*connect.Response[v1.PollResponse], error)
}

// pollVoters keeps asking every controller about the leases that are in doubt, one batch at a time for each.
func (svc leaseService) pollVoters() {
	var busy sync.Map
	clients := map[string]witness{svc.Advertise: svc.voter}
	for timers.Sleep(svc.ctx, lease.PollEvery) == nil {
		req := &v1.PollRequest{}
		var asked time.Duration
		addresses := map[string]bool{svc.Advertise: true}
		svc.look(func(now time.Duration) {
			asked = now
			for _, p := range svc.sched.Polls(now, svc.voter.hears) {
				req.Questions = append(req.Questions, &v1.PollRequest_Question{Owner: &v1.Owner{Node: p.Owner.Node, Lease: p.Owner.Lease}, Seal: p.Seal})
			}
			for _, m := range svc.members {
				if m.Role == pki.Controller {
					addresses[m.Address] = true
				}
			}
		})
		if len(req.Questions) == 0 {
			continue
		}
		for address := range addresses {
			if clients[address] == nil {
				clients[address] = stetv1connect.NewVoteServiceClient(svc.peers, "https://"+address)
			}
			if _, waits := busy.LoadOrStore(address, true); !waits {
				go func(client witness) {
					defer busy.Delete(address)
					svc.poll(client, asked, req)
				}(clients[address])
			}
		}
	}
}

func (svc leaseService) poll(client witness, asked time.Duration, req *v1.PollRequest) {
	ctx, cancel := context.WithTimeout(svc.ctx, lease.DefaultTerm)
	defer cancel()
	res, err := client.Poll(ctx, connect.NewRequest(req))
	if err != nil {
		return // Without most of them, a lease ends when the leader's own grant does.
	}
	svc.do(func(now time.Duration) {
		for _, m := range res.Msg.Testimonies {
			svc.sched.Testify(now, asked, lease.Testimony{
				Owner: lease.Owner{Node: m.Owner.GetNode(), Lease: m.Owner.GetLease()}, Voter: res.Msg.Voter, Uptime: time.Duration(res.Msg.Uptime), Sealed: m.Sealed,
				Term: time.Duration(m.Promise.GetTerm()), Voters: m.Promise.GetVoters(), Seq: m.Promise.GetStoreSeq(), Left: time.Duration(m.Promise.GetLeft()),
			})
		}
	})
}

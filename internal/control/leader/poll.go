package leader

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

// A Voter is that of the leader's own controller.
type Voter interface {
	witness
	Hears(lease.Owner) (short, timely bool)
}

// pollVoters keeps asking every controller about the leases that are in doubt, one batch at a time for each.
func (l Leases) pollVoters() {
	var busy sync.Map
	clients := map[string]witness{l.t.config.Advertise: l.t.config.Voter}
	for timers.Sleep(l.t.ctx, lease.PollEvery) == nil {
		req := &v1.PollRequest{}
		var asked time.Duration
		addresses := map[string]bool{l.t.config.Advertise: true}
		l.t.look(func(now time.Duration) {
			asked = now
			for _, p := range l.t.sched.Polls(now, l.t.config.Voter.Hears) {
				req.Questions = append(req.Questions, &v1.PollRequest_Question{Owner: &v1.Owner{Node: p.Owner.Node, Lease: p.Owner.Lease}, Seal: p.Seal})
			}
			for _, m := range l.t.Members.known {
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
				clients[address] = stetv1connect.NewVoteServiceClient(l.t.config.Clients.Controllers, "https://"+address)
			}
			if _, waits := busy.LoadOrStore(address, true); !waits {
				go func(client witness) {
					defer busy.Delete(address)
					l.poll(client, asked, req)
				}(clients[address])
			}
		}
	}
}

func (l Leases) poll(client witness, asked time.Duration, req *v1.PollRequest) {
	ctx, cancel := context.WithTimeout(l.t.ctx, lease.DefaultTerm)
	defer cancel()
	res, err := client.Poll(ctx, connect.NewRequest(req))
	if err != nil {
		return // Without most of them, a lease ends when the leader's own grant does.
	}
	l.t.do(func(now time.Duration) {
		for _, m := range res.Msg.Testimonies {
			l.t.sched.Testify(now, asked, lease.Testimony{
				Owner: lease.Owner{Node: m.Owner.GetNode(), Lease: m.Owner.GetLease()}, Voter: res.Msg.Voter, Uptime: time.Duration(res.Msg.Uptime), Sealed: m.Sealed, Quiet: time.Duration(m.Quiet),
				Term: time.Duration(m.Promise.GetTerm()), Voters: m.Promise.GetVoters(), Seq: m.Promise.GetStoreSeq(), Left: time.Duration(m.Promise.GetLeft()),
			})
		}
	})
}

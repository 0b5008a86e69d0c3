package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

// A drainService empties workers.
type drainService struct {
	term    *leader.Term
	clients *peer.Clients
	losses  lossFinder
}

// cordon changes all the named workers and puts next in line, or does nothing.
// In the first case it calls before, if that is not nil, with the lock held.
func (svc drainService) cordon(ctx context.Context, try *request.Attempt, names, next []string, on bool, before func(leader.Tx)) (err error) {
	if len(names) == 0 {
		return rpc.Errorf(connect.CodeInvalidArgument, "no node is named: name at least one worker")
	}
	if _, err := svc.term.Usable(ctx); err != nil {
		return err
	}
	if err := svc.term.AwaitWorkers(ctx, slices.Concat(names, next)...); err != nil {
		return err
	}
	svc.term.Update(func(tx leader.Tx) {
		if try.Earlier != nil {
			return
		}
		for _, name := range slices.Concat(names, next) {
			if _, ok := tx.Worker(name); !ok {
				err = rpc.Errorf(connect.CodeNotFound, "no worker is named %.80q: stet node ls shows those there are", name)
				return
			}
		}
		if before != nil {
			before(tx)
		}
		for _, name := range names {
			if w, _ := tx.Worker(name); on && !w.Cordoned {
				for _, v := range tx.Residents(name) {
					tx.NoteDrain(v.ID, caller.Name(ctx), try.Key())
				}
			}
		}
		try.MarkLocked(ledger.Mark{})
		for _, name := range names {
			tx.Cordon(name, on)
		}
		for _, name := range next {
			tx.Line(name)
		}
	})
	return cmp.Or(svc.term.SyncHolds(ctx), err)
}

// cordonExpected cordons those of the named workers that have not joined.
func (svc drainService) cordonExpected(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := pki.CheckNode(name); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	if _, err := svc.term.Usable(ctx); err != nil {
		return err
	}
	svc.term.Update(func(tx leader.Tx) {
		for _, name := range names {
			if _, known := tx.Worker(name); !known {
				tx.Cordon(name, true)
			}
		}
	})
	return nil
}

// Uncordon implements the API.
func (svc drainService) Uncordon(ctx context.Context, req *connect.Request[v1.UncordonRequest]) (*connect.Response[v1.UncordonResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.UncordonResponse, error) {
		err := svc.cordon(ctx, try, req.Msg.Nodes, nil, false, nil)
		for since := time.Now(); err == nil && telling(svc.term, req.Msg.Nodes, since); {
			err = timers.Sleep(ctx, again)
		}
		return &v1.UncordonResponse{}, err
	})
}

// telling reports whether one of the workers is about to hear of the change to its cordon that was made at since.
func telling(t *leader.Term, names []string, since time.Time) (uninformed bool) {
	t.Read(func(s leader.State) {
		uninformed = slices.ContainsFunc(names, func(name string) bool { v, _ := s.Worker(name); return v.Uninformed })
	})
	return uninformed && time.Since(since) < lease.TTL
}

package record

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/test/check/history"
)

// repeatable is how many calls are remembered for repeating.
const repeatable = 4

// A rawClient leaves request ids and retries to its caller.
type rawClient struct {
	stetv1connect.StetServiceClient
	controllers *rpc.Controllers
}

func newRawClient(config client.Config) (*rawClient, error) {
	identity, err := pki.Parse(config.Identity)
	if err != nil {
		return nil, err
	}
	controllers, err := rpc.NewControllers(identity, config.Controllers)
	return &rawClient{stetv1connect.NewStetServiceClient(controllers, rpc.ControllersURL), controllers}, err
}

// An attempt sends one and the same request each time.
type attempt func(context.Context) (*v1.Actor, error)

func attemptOf[Req, Res any, P interface {
	*Res
	GetActor() *v1.Actor
}](method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) attempt {
	return func(ctx context.Context) (*v1.Actor, error) {
		res, err := method(ctx, connect.NewRequest(req))
		if err != nil {
			return nil, err
		}
		return P(res.Msg).GetActor(), nil
	}
}

// persist is an impatient caller: it breaks off its first attempts, and goes to another
// controller for each, until it has an answer or ctx ends.
func (c *rawClient) persist(ctx context.Context, try attempt) (*v1.Actor, error) {
	ctx = rpc.WithBegan(ctx)
	for wait := time.Millisecond + mathrand.N(200*time.Millisecond); ; wait = min(4*wait, callTimeout) {
		limited, cancel := context.WithTimeout(ctx, wait)
		a, err := try(limited)
		cancel()
		if err == nil || final(err) || !Sleep(ctx, wait/20) {
			return a, err
		}
		c.controllers.Rotate()
	}
}

// final reports whether an error is the cluster's last word on a call.
func final(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodeFailedPrecondition,
		connect.CodeAborted, connect.CodePermissionDenied, connect.CodeUnauthenticated:
		return true
	default:
		return false
	}
}

// A brancher is the client that moves, forks and rolls back an actor.
type brancher struct {
	*actor
	steps int
	done  []doneCall
}

// A doneCall has succeeded.
type doneCall struct {
	history.Repeat
	try  attempt
	fork string
}

func summary(a *v1.Actor) string {
	return fmt.Sprintf("%s in epoch %d and generation %d on %s", a.Id, a.Epoch, a.Generation, a.Node)
}

// step makes one call, and repeats an earlier one.
func (b *brancher) step(ctx context.Context) {
	switch b.steps++; b.steps % 4 {
	case 0:
		b.hand(ctx, "move", nil, attemptOf(b.r.raw.Move, &v1.MoveRequest{Name: b.name, RequestId: rand.Text()}))
	case 1:
		if m := b.mark(ctx); m != nil {
			b.hand(ctx, "rollback", m, attemptOf(b.r.raw.Rollback, &v1.RollbackRequest{Name: b.name, Generation: m.Generation, RequestId: rand.Text()}))
		}
	case 2:
		b.fork(ctx, nil)
	case 3:
		if m := b.mark(ctx); m != nil {
			b.fork(ctx, m)
		}
	}
	if b.fresh(ctx); len(b.done) > 0 && ctx.Err() == nil {
		b.again(ctx, b.done[mathrand.N(len(b.done))])
		b.fresh(ctx)
	}
}

// mark takes a labelled checkpoint between two writes, and then saves the second. It returns nil if a fault got in the way.
func (b *brancher) mark(ctx context.Context) *history.Mark {
	before, generation, after := b.fresh(ctx), b.checkpoint(ctx, "mark"), b.fresh(ctx)
	passed := b.checkpoint(ctx, "")
	if b.fresh(ctx).Epoch != before.Epoch || generation == 0 || passed == 0 || ctx.Err() != nil {
		return nil
	}
	return &history.Mark{Generation: generation, Epoch: before.Epoch, Least: before.Writes, Most: after.Writes - 1, Passed: passed}
}

// call persists with a call, and remembers it if it succeeds.
func (b *brancher) call(ctx context.Context, verb, fork string, try attempt) (*v1.Actor, error) {
	start := b.r.Now()
	a, err := b.r.raw.persist(ctx, try)
	if err == nil {
		first := history.Repeat{Verb: verb, First: history.Span{Start: start, End: b.r.Now()}, Want: summary(a)}
		b.done = append(b.done[max(0, len(b.done)+1-repeatable):], doneCall{first, try, fork})
	}
	return a, err
}

func (b *brancher) hand(ctx context.Context, verb string, target *history.Mark, try attempt) {
	h := &history.Handover{Verb: verb, Actor: b.name, Target: target}
	_ = b.r.handover(ctx, h, func(ctx context.Context) error {
		_, err := b.call(ctx, verb, "", try)
		return err
	})
}

func (b *brancher) again(ctx context.Context, c doneCall) {
	limited, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	start := b.r.Now()
	if a, err := b.r.raw.persist(limited, c.try); err == nil {
		c.Got = summary(a)
	} else if final(err) {
		c.Got = err.Error()
	}
	if c.fork != "" {
		_, err := b.r.api.Inspect(limited, c.fork)
		c.Revived = err == nil
	}
	b.r.note(start, func(s history.Span) { c.Span = s; b.Repeats = append(b.Repeats, c.Repeat) })
	if c.fork != "" {
		_ = b.r.Discard(ctx, c.fork) // The history says if it is stuck.
	}
}

// fork copies a mark, or with nil the present state, looks at the copy, and removes it.
func (b *brancher) fork(ctx context.Context, of *history.Mark) {
	req := &v1.ForkRequest{Name: b.name, NewName: fmt.Sprint(b.name, "-fork-", b.steps), RequestId: rand.Text()}
	defer func() { _ = b.r.Discard(ctx, req.NewName) }() // The history says if it is stuck.
	if of != nil {
		req.Generation = of.Generation
	}
	limited, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	before, start := b.fresh(ctx), b.r.Now()
	child, err := b.call(limited, "fork", req.NewName, attemptOf(b.r.raw.Fork, req))
	if err != nil {
		b.r.note(start, func(s history.Span) { b.Forks = append(b.Forks, history.Fork{Span: s, Err: err.Error()}) })
		return
	}
	url := child.Urls[witnessPort]
	f := history.Fork{Of: of, SameIdentity: child.Id == b.id || url == b.url, NoURL: url == ""}
	if after := b.fresh(ctx); of == nil && after.Epoch == before.Epoch {
		f.Of = &history.Mark{Epoch: before.Epoch, Least: before.Writes, Most: after.Writes - 1}
	}
	look := func() error {
		return b.r.insist(ctx, "look at "+child.Name, func(ctx context.Context) error {
			if url == "" {
				again, _ := b.r.api.Inspect(ctx, child.Name) // The request shows any failure.
				url = again.GetUrls()[witnessPort]
			}
			got, err := b.r.send(ctx, http.MethodGet, url)
			if err == nil {
				f.Looks = append(f.Looks, got.Reply)
			}
			return err
		})
	}
	if look() == nil {
		_, _ = b.r.api.Move(limited, child.Name, "") // It must be the same whether it moves or not.
		if look() == nil {
			report, _ := b.r.api.Check(limited, child.Name) // A fault may get in the way.
			f.Damage = report.GetProblems()
		}
	}
	b.r.note(start, func(s history.Span) { f.Span = s; b.Forks = append(b.Forks, f) })
}

// Discard removes an actor, if there is one of that name.
func (r *Recorder) Discard(ctx context.Context, name string) error {
	return r.insist(ctx, "remove "+name, func(ctx context.Context) error {
		if err := r.api.Remove(ctx, name); connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		return nil
	})
}

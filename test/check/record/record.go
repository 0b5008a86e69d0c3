// Package record runs actors on a cluster and writes down what clients of every
// kind send and get back. It injects no fault and passes no judgment.
package record

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/test/check/history"
)

// Patience is how long anything may take to come back before it counts as stuck.
const Patience = 3 * time.Minute

// ErrStuck means that the cluster did not mend itself. The history says how.
var ErrStuck = errors.New("stuck")

// A Target is a cluster as its clients see it.
type Target struct {
	API client.Config
	// Store, if it has endpoints, adds reads of heads and direct conditional writes.
	Store blob.Config
	// Outside, if not nil, is where actors send datagrams. They must reach its address.
	Outside net.PacketConn
	// Calls is where they connect. It has the same address, and Run closes it.
	Calls net.Listener
	// Names, if not nil, has the actors' name server pass each name that it is asked for to a function.
	Names func(func(name string))
}

// A Load says what to run.
type Load struct {
	// Actors counts the plain ones. Each entry of Special adds one of that kind.
	Actors  int
	Special []history.Kind
	// Node, if not empty, is where all actors start. They then move only when told to.
	Node string
	Seed uint64
	// Errands runs one errand after another meanwhile. They need a gateway without TLS.
	Errands bool
	// Bursty makes all actors bursty that can be. That needs an outside service.
	Bursty bool
	// Mixed says that nodes of the previous release take part.
	Mixed bool
}

// A Source is where faults come from. It returns once it has ended them all.
type Source func(context.Context, *Recorder) error

// A Recorder is a run in progress. Goroutines may share it.
type Recorder struct {
	admin   client.Config
	api     *client.Client
	raw     *rawClient
	tenants tenants
	web     *http.Client
	repo    *snapshot.Repo // nil without a store
	prefix  string
	image   string // the id of the witness's image, if an actor has it
	actors  []*actor
	tasks   []task
	// pace stretches the clients' rests, so that many actors do not swamp the checker.
	pace time.Duration

	mu sync.Mutex // guards h and ending, and what the actors point to in it
	h  *history.History
	// ending says that the last fault is over.
	ending bool

	// recoveries counts those of the store that have begun.
	recoveries atomic.Int64
}

// Run starts the actors, records while source runs, and removes them again. It
// returns a history whenever the source has started, even with an error.
func Run(ctx context.Context, target Target, load Load, source Source) (*history.History, error) {
	api, err := client.New(target.API)
	if err != nil {
		return nil, err
	}
	defer api.Close()
	r := &Recorder{
		admin: target.API, api: api, web: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: load.Actors + len(load.Special)}},
		prefix: "check-" + strings.ToLower(rand.Text()[:5]), pace: time.Duration(max(1, load.Actors/16)),
		h: &history.History{Began: time.Now(), Roles: map[string]string{}, Actors: map[string]*history.Actor{}, Stories: map[string]int{}, Unhealthy: map[string][]history.Span{}},
	}
	if r.tasks = tasks; !load.Mixed {
		r.tasks = slices.Concat(tasks, newTasks)
	}
	defer r.web.CloseIdleConnections()
	registers, err := r.openStore(target.Store)
	if err != nil {
		return nil, err
	}
	if _, err := r.unready(ctx); err != nil {
		return nil, err
	}
	if r.raw, err = newRawClient(target.API); err != nil {
		return nil, err
	}
	defer r.raw.controllers.Close()
	if slices.Contains(load.Special, history.Tenant) {
		defer r.tenants.close()
		if err := r.admitTenants(ctx); err != nil {
			return nil, err
		}
	}
	if slices.Contains(load.Special, history.Imaged) {
		if r.image, err = r.importImage(ctx); err != nil {
			return nil, fmt.Errorf("make the witness's image: %w", err)
		}
	}
	if err := r.launch(ctx, load, target.Outside); err != nil {
		return nil, errors.Join(err, r.remove(ctx))
	}

	clients, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	for i, a := range r.actors {
		for _, loop := range append(a.clients(i), a.readHeadAfterWords) {
			running.Go(func() { loop(clients) })
		}
	}
	for _, g := range registers {
		running.Go(func() { r.repeat(clients, 150*time.Millisecond, g.step) })
		running.Go(func() { r.repeat(clients, 50*time.Millisecond, g.peek) })
		running.Go(func() { r.repeat(clients, 600*time.Millisecond, g.turnOver) })
		running.Go(func() { r.repeat(clients, 300*time.Millisecond, g.list) })
	}
	running.Go(func() { r.repeat(clients, 500*time.Millisecond, r.inspect) })
	running.Go(func() { r.repeat(clients, 250*time.Millisecond, r.listUnhealthy) })
	if load.Errands {
		running.Go(func() { r.repeat(clients, time.Second, r.RunErrands) })
		running.Go(func() { r.forkInLine(clients) })
		if !load.Mixed {
			running.Go(func() { r.rereadFeed(clients) })
		}
	}
	if target.Names != nil {
		target.Names(func(name string) { r.Hear(history.ByLookUp, []byte(name)) })
	}
	if target.Outside != nil {
		running.Go(func() { r.listen(clients, target.Outside) })
		running.Go(func() { r.answerCalls(clients, target.Calls) })
	}
	if random := mathrand.New(mathrand.NewPCG(load.Seed, 0)); load.Node == "" {
		running.Go(func() {
			r.repeat(clients, 4*time.Second, func(ctx context.Context) {
				// A move that a sleeping actor refuses would still explain its next minute.
				if n := random.IntN(len(r.actors)); r.actors[n].Kind != history.Sleeper {
					r.Move(ctx, n, "")
				}
			})
		})
	}
	for _, step := range []Source{settle, pin, source, settleAtEnd, verify} {
		if err == nil {
			err = step(ctx, r)
		}
	}
	stop()
	running.Wait()
	if err == nil { // Some may have been suspended just now.
		err = r.each(ctx, func(ctx context.Context, a *actor) error { a.readHead(ctx); return nil })
	}
	r.h.Ended = r.Now()
	if errors.Is(err, ErrStuck) {
		return r.h, nil
	}
	for _, g := range registers {
		err = errors.Join(err, g.close(ctx), g.clear(ctx))
	}
	return r.h, errors.Join(err, r.remove(ctx))
}

// Now reads the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.h.Began) }

// note changes the history, and gives the span of a call that began at start.
func (r *Recorder) note(start time.Duration, change func(history.Span)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(history.Span{Start: start, End: r.Now()})
}

// Fault notes that a fault is about to begin. Call end once it has been undone.
func (r *Recorder) Fault(f history.Fault) (end func()) {
	if f.Kind == history.Recover {
		r.recoveries.Add(1)
	}
	start := r.Now()
	return func() { r.note(start, func(s history.Span) { f.Span = s; r.h.Faults = append(r.h.Faults, f) }) }
}

// Story notes that one begins.
func (r *Recorder) Story(name string) { r.note(0, func(history.Span) { r.h.Stories[name]++ }) }

// Faults counts the faults that have ended.
func (r *Recorder) Faults() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.h.Faults)
}

// repeat calls step until ctx ends, with rests of about the given length.
func (r *Recorder) repeat(ctx context.Context, rest time.Duration, step func(context.Context)) {
	for Sleep(ctx, r.pace*(rest/2+mathrand.N(rest))) {
		step(ctx)
	}
}

// every returns a loop that repeats step.
func (r *Recorder) every(rest time.Duration, step func(context.Context)) func(context.Context) {
	return func(ctx context.Context) { r.repeat(ctx, rest, step) }
}

// Sleep waits for d, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Await polls until missing names nothing. After Patience that goes into the history.
func (r *Recorder) Await(ctx context.Context, missing func() []string) error {
	for giveUp := r.Now() + Patience; ; {
		list := missing()
		switch {
		case len(list) == 0:
			return nil
		case !Sleep(ctx, 100*time.Millisecond):
			return context.Cause(ctx)
		case r.Now() > giveUp:
			r.note(0, func(history.Span) { r.h.Stuck = append(r.h.Stuck, list...) })
			return ErrStuck
		}
	}
}

// lagging describes the actors for which ok is false. It calls ok with r.mu held.
func (r *Recorder) lagging(what string, ok func(*actor) bool) (list []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range r.actors {
		if !ok(a) {
			list = append(list, fmt.Sprintf("%s %s; inspect last said: %s", a.name, what, a.said))
		}
	}
	return list
}

// Replaced waits until every actor has answered a new request, from none of the nodes.
func (r *Recorder) Replaced(ctx context.Context, nodes ...string) error {
	since := r.Now()
	return r.Await(ctx, func() []string {
		return r.lagging("does not answer", func(a *actor) bool {
			answered := last(a.Replies).Start > since && !slices.Contains(nodes, a.node())
			if !answered {
				a.want()
			}
			return answered
		})
	})
}

// Moved waits until the nth actor has answered from another worker than node.
func (r *Recorder) Moved(ctx context.Context, n int, node string) error {
	return r.Await(ctx, func() []string {
		return r.lagging("does not leave "+node, func(a *actor) bool { return a != r.actor(n) || a.node() != node })
	})
}

// Settle waits until every node is ready, and every actor answers and has been saved again.
func (r *Recorder) Settle(ctx context.Context) error {
	since := r.Now()
	err := r.Await(ctx, func() []string {
		list, err := r.unready(ctx)
		if err != nil {
			return []string{"the controllers do not answer: " + err.Error()}
		}
		return list
	})
	if err != nil {
		return err
	}
	if err := r.Saved(ctx, since); err != nil {
		return err
	}
	if err := r.Replaced(ctx); err != nil {
		return err
	}
	r.note(0, func(s history.Span) { r.h.Mended = append(r.h.Mended, s.End) })
	return nil
}

// Saved waits until all that every actor did up to a time has been saved.
func (r *Recorder) Saved(ctx context.Context, since time.Duration) error {
	return r.Await(ctx, func() []string {
		var saves sync.WaitGroup
		saved := func(a *actor) bool { return a.saved(since) }
		r.lagging("", func(a *actor) bool {
			if !saved(a) && a.Kind != history.DurableReplies && a.Kind != history.SelfSaving {
				saves.Go(func() { a.save(ctx) })
			}
			return true
		})
		saves.Wait()
		return r.lagging("cannot be saved", saved)
	})
}

func settleAtEnd(ctx context.Context, r *Recorder) error {
	r.note(0, func(history.Span) { r.ending = true })
	return r.Settle(ctx)
}

func settle(ctx context.Context, r *Recorder) error { return r.Settle(ctx) }

// unready learns the nodes' roles, and describes those that are not ready.
func (r *Recorder) unready(ctx context.Context) (list []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodes, err := r.api.Nodes(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	states := map[string]string{}
	for _, n := range nodes {
		r.h.Roles[n.Name], states[n.Name] = n.Role, n.State+" "+n.Detail
	}
	for _, name := range slices.Sorted(maps.Keys(r.h.Roles)) {
		if !strings.HasPrefix(states[name], "ready ") {
			list = append(list, fmt.Sprintf("%s is not ready: %q", name, states[name]))
		}
	}
	return list, err
}

func (r *Recorder) listUnhealthy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := r.Now()
	nodes, _ := r.api.Nodes(ctx) // A failed listing excuses nothing.
	r.note(start, func(span history.Span) {
		for _, n := range nodes {
			if n.State == "unhealthy" {
				r.h.Unhealthy[n.Name] = append(r.h.Unhealthy[n.Name], span)
			}
		}
	})
}

// Leader returns the controller that leads, or "" if that is not known.
func (r *Recorder) Leader(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nodes, _ := r.api.Nodes(ctx)
	for _, n := range nodes {
		if n.Detail == "leader" {
			return n.Name
		}
	}
	return ""
}

func (r *Recorder) remove(ctx context.Context) error {
	if ctx.Err() != nil {
		return nil
	}
	errs := []error{r.each(ctx, func(ctx context.Context, a *actor) error { return r.api.Remove(ctx, a.name) })}
	for fork, err := range r.api.List(ctx) {
		if err == nil && strings.HasPrefix(fork.Name, r.prefix) {
			err = r.Discard(ctx, fork.Name)
		}
		errs = append(errs, err)
	}
	if r.image != "" {
		errs = append(errs, r.api.RemoveImage(ctx, r.image))
	}
	for _, id := range r.tenants.tokens {
		errs = append(errs, r.api.RevokeToken(ctx, id))
	}
	return errors.Join(errs...)
}

// each calls f for a few actors at a time.
func (r *Recorder) each(ctx context.Context, f func(context.Context, *actor) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, a := range r.actors {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, Patience)
			defer cancel()
			if err := f(ctx, a); err != nil {
				return fmt.Errorf("%s: %w", a.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

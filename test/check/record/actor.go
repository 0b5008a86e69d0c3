package record

import (
	"archive/tar"
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"net"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

const (
	witnessPort = 8080
	// A client gives up on a request or a read after requestTimeout, and on any other call after callTimeout.
	requestTimeout, callTimeout = 2 * time.Second, 10 * time.Second
)

//go:embed witness
var witness embed.FS

func packWitness(w io.Writer) error {
	archive := tar.NewWriter(w)
	return errors.Join(archive.AddFS(witness), archive.Close())
}

// A temper is the size and pace of a witness.
type temper struct {
	pages, pagesPerTurn, turnMs, tickMs, askMs int
	// interval is that of routine checkpoints, or 0 for the default.
	interval time.Duration
}

const never, burstySaves = -time.Second, time.Minute

var (
	idle    = temper{64, 1, 200, 5, 0, 5 * time.Second}
	typical = temper{256, 1, 25, 5, 0, 0}
	hot     = temper{2048, 2, 5, 5, 0, 500 * time.Millisecond}
	// mix is dealt out to the plain actors in turn.
	mix = []temper{hot, typical, idle, typical, idle, idle, typical, idle, idle, idle, typical, idle}
	// No routine checkpoint covers for the feature that saves an actor.
	tempers = map[history.Kind]temper{
		history.DurableReplies: {256, 1, 25, 5, 0, never},
		history.SelfSaving:     {256, 1, 10, 5, 300, never},
		history.Sleeper:        {64, 1, 200, 200, 0, never},
		history.Large:          {20 << 10, 1, 10, 5, 0, time.Second},
		history.Huge:           {96 << 10, 1, 25, 5, 0, 0},
		history.Hot:            typical,
		history.Branching:      typical,
		history.Tenant:         typical,
		history.Resting:        {64, 1, 0, 0, 0, 0},
		history.Cramped:        {256, 1, 25, 5, 0, 2 * time.Second},
		history.Threaded:       typical,
		history.Holding:        typical,
		history.Locking:        typical,
		history.Imaged:         typical,
		history.Streaming:      typical,
		history.DurableStreams: typical,
	}
)

// An actor is the clients of one witness.
type actor struct {
	*history.Actor
	r *Recorder
	// name is the one that an admin uses.
	name, id, url, echoURL string
	temper                 temper
	// requests counts those sent. Only the writing client uses it.
	requests uint64
	// wanted cuts a sleeper's rest short.
	wanted chan struct{}
	// heard asks for a read of the head.
	heard chan struct{}
	// said is the last word of inspect, and listed the entries in Commits. Both are guarded by r.mu.
	said   string
	listed map[history.Commit]bool
}

func (r *Recorder) launch(ctx context.Context, load Load, outside net.PacketConn) error {
	for i, kind := range append(make([]history.Kind, load.Actors), load.Special...) {
		a := &actor{
			Actor: &history.Actor{Kind: kind, Bursty: load.Bursty && kind.MayBurst(), Instances: map[uint64]history.Instance{}},
			r:     r, name: fmt.Sprintf("%s-%d", r.prefix, i), temper: mix[i%len(mix)],
			wanted: make(chan struct{}, 1), heard: make(chan struct{}, 1), listed: map[history.Commit]bool{},
		}
		if kind != history.Plain {
			a.name, a.temper = fmt.Sprint(a.name, "-", kind), tempers[kind]
		}
		if a.Bursty && kind != history.Huge {
			a.temper = typical
		}
		if kind == history.Tenant {
			a.name = r.prefix + "/" + a.name
		}
		r.actors, r.h.Actors[a.name] = append(r.actors, a), a.Actor
	}
	return r.each(ctx, func(ctx context.Context, a *actor) error {
		api, node := r.api, load.Node
		if a.Kind == history.Tenant {
			api, node = r.tenants.owner, ""
		}
		made, err := api.Run(ctx, a.spec(outside), node, packWitness)
		a.echoURL = made.GetUrls()[echoPort]
		if a.id, a.url = made.GetId(), made.GetUrls()[witnessPort]; err == nil && a.url == "" {
			return errors.New("it has no URL: start a gateway")
		}
		return err
	})
}

func (a *actor) spec(outside net.PacketConn) *v1.Spec {
	t := a.temper
	spec := &v1.Spec{
		Name: path.Base(a.name), Args: []string{"sh", "-c", `cc -O2 -pthread -o run witness/witness.c && exec ./run "$@"`, "sh", a.name},
		Ports: []uint32{witnessPort}, MemoryBytes: 256 << 20, DiskBytes: 256 << 20,
		DurableReplies: a.Kind == history.DurableReplies, DurableConnections: a.Kind == history.DurableStreams,
	}
	if t.interval != 0 {
		spec.Interval = durationpb.New(t.interval)
	}
	switch a.Kind {
	case history.Cramped:
		spec.Env, spec.MemoryBytes, spec.DiskBytes = []string{"CRAMPED=1"}, 96<<20, 64<<20
	case history.Hot:
		spec.Env = []string{"HOT=1"}
	case history.Threaded:
		spec.Env = []string{"THREADED=1"}
	case history.Holding:
		spec.Env = []string{"HOLDING=1"}
	case history.Locking:
		spec.Env = []string{"HOLDING=1", "LOCKING=1"}
	case history.Huge:
		spec.Env, spec.MemoryBytes, spec.DiskBytes = []string{"HUGE=1"}, 1<<30, 1<<30
	case history.DurableStreams:
		spec.Env = []string{"PATIENT=1"}
		fallthrough
	case history.Streaming: // The service has one port for both protocols.
		spec.Args[2] = `cc -O2 -o streams witness/streams.c && (./streams "$1" $7 $8 & python3 witness/turns.py "$1" $7 $8 &) && ` + spec.Args[2]
		spec.Ports = append(spec.Ports, echoPort)
	case history.Imaged:
		spec.Image, spec.Args = a.r.image, []string{a.name}
	}
	if a.Bursty {
		pages := 4096
		if a.Kind.RepliesDurably() { // Each reply waits until the worker's bandwidth has paid for its commit.
			pages = 256
		}
		spec.Env = append(spec.Env, fmt.Sprint("BURSTY=", pages))
		spec.Args[2] = fmt.Sprintf(`cc -O2 -pthread -o tells witness/tells.c && (./tells %d $7 $8 &) && %s`, slices.Index(a.r.actors, a), spec.Args[2])
	}
	for _, n := range []int{t.pages, t.pagesPerTurn, t.turnMs, t.tickMs, t.askMs} {
		spec.Args = append(spec.Args, fmt.Sprint(n))
	}
	switch {
	case a.Kind == history.Sleeper: // Datagrams would keep it awake.
		spec.IdleAfter = durationpb.New(history.IdleAfter)
	case a.Kind == history.Branching: // Its forks would send them in its name.
	case a.Kind == history.Resting: // It has no timer to send them by.
	case outside != nil:
		host, port, _ := net.SplitHostPort(outside.LocalAddr().String())
		spec.Args = append(spec.Args, host, port)
	}
	return spec
}

// clients returns the loops that use the nth actor until their context ends.
func (a *actor) clients(n int) []func(context.Context) {
	if a.Bursty { // Frequent checkpoints and moves would leave its follower nothing to hold.
		return append(a.clientsOfKind(n, 15), a.listeners()...)
	}
	return a.clientsOfKind(n, 1)
}

// clientsOfKind stretches the rests between checkpoints, and between moves, by a factor.
func (a *actor) clientsOfKind(n int, stretch time.Duration) []func(context.Context) {
	every := a.r.every
	write, read := every(100*time.Millisecond, a.write), every(time.Second, a.readHead)
	save := every(stretch*time.Duration(1+n%3)*time.Second, a.save)
	switch a.Kind {
	case history.DurableReplies, history.SelfSaving, history.Hot:
		return loops(write, read)
	case history.Sleeper: // The gateway keeps its connection open for 1.5 s, so requests come before, while and after it falls asleep.
		return loops(a.sometimes(history.IdleAfter+1400*time.Millisecond), read, every(8*time.Second, a.save))
	case history.Large: // Only a resumption loads memory on demand. The history says if one is stuck.
		return loops(write, read, save, every(6*time.Second, func(ctx context.Context) { _ = a.r.Nap(ctx, n) }))
	case history.Branching:
		return loops(write, read, save, every(time.Second, (&brancher{actor: a}).step))
	case history.Tenant:
		return loops(write, read, save, every(300*time.Millisecond, a.command), every(200*time.Millisecond, a.probe))
	case history.Resting:
		return loops(a.sometimes(600*time.Millisecond), read)
	case history.Streaming: // It is moved so often that some connections see two moves.
		return loops(write, read, save, every(20*time.Millisecond, a.stream), every(stretch*3*time.Second, func(ctx context.Context) { a.r.Move(ctx, n, "") }))
	case history.DurableStreams:
		return loops(write, read, every(20*time.Millisecond, a.stream))
	case history.Imaged:
		return loops(write, read, save, every(time.Second, a.r.removeImageInUse))
	default:
		return loops(write, read, save)
	}
}

func loops(list ...func(context.Context)) []func(context.Context) { return list }

// saved reports whether all that the actor did up to a time is known to be saved. Between episodes a bursty one may lag by burstySaves.
// Precondition: r.mu is held.
func (a *actor) saved(since time.Duration) bool {
	switch a.Kind {
	case history.DurableReplies:
		return last(a.Replies).Start > since
	case history.SelfSaving:
		return last(a.Claims).Start > since
	default:
		if a.Bursty && !a.r.ending && len(a.Acks) > 0 { // A checkpoint after each episode would leave no follower far ahead of the store.
			since -= burstySaves
		}
		return last(a.Acks).Start > since
	}
}

func last[T any](list []T) (item T) {
	if len(list) > 0 {
		item = list[len(list)-1]
	}
	return item
}

// node returns where the actor last answered from. Precondition: r.mu is held.
func (a *actor) node() string {
	if len(a.Replies) == 0 {
		return ""
	}
	return a.Instances[a.Replies[len(a.Replies)-1].Epoch].Node
}

func (r *Recorder) actor(n int) *actor { return r.actors[n%len(r.actors)] }

// Running lists the ids of the actors that run on each worker, forks included.
func (r *Recorder) Running(ctx context.Context) (map[string][]string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	running := map[string][]string{}
	for v, err := range r.api.List(ctx) {
		if err != nil {
			return nil, err
		}
		if v.State == "running" {
			running[v.Node] = append(running[v.Node], v.Id)
		}
	}
	return running, nil
}

// Find returns the number of the first actor of a kind, or 0 if there is none.
func (r *Recorder) Find(kind history.Kind) int {
	return max(0, slices.IndexFunc(r.actors, func(a *actor) bool { return a.Kind == kind }))
}

// Node returns where the nth actor, counting in a circle, last answered from.
func (r *Recorder) Node(n int) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.actor(n).node()
}

// save asks for a checkpoint, and reads the head as soon as it is acknowledged.
func (a *actor) save(ctx context.Context) {
	if a.checkpoint(ctx, "") != 0 {
		a.readHead(ctx)
	}
}

// checkpoint returns the generation that was acknowledged, or 0.
func (a *actor) checkpoint(ctx context.Context, label string) uint64 {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := a.r.Now()
	res, err := a.r.api.Save(ctx, a.name, label)
	if err != nil {
		return 0
	}
	a.r.note(start, func(s history.Span) {
		a.Acks = append(a.Acks, history.Ack{Span: s, Generation: res.Generation, Epoch: res.Epoch})
	})
	return res.Generation
}

// Checkpoint returns the moment that a checkpoint of the nth actor is acknowledged or fails.
func (r *Recorder) Checkpoint(ctx context.Context, n int) { r.actor(n).checkpoint(ctx, "") }

// SavedByItself waits until inspect gives the nth actor a checkpoint that is younger than its next answer.
func (r *Recorder) SavedByItself(ctx context.Context, n int) error {
	a := r.actor(n)
	answered := a.fresh(ctx).End
	return r.Await(ctx, func() []string {
		r.inspect(ctx)
		return r.lagging("gets no routine checkpoint", func(o *actor) bool {
			v := last(a.Views)
			return o != a || v.Age != nil && v.Start-*v.Age > answered
		})
	})
}

func (r *Recorder) inspect(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start, seen := r.Now(), map[string]*v1.Actor{}
	for v, err := range r.api.List(ctx) {
		if err == nil {
			seen[v.Name] = v
		}
	}
	r.note(start, func(s history.Span) {
		for _, a := range r.actors {
			if v := seen[a.name]; v != nil {
				a.said = strings.TrimSpace(fmt.Sprintf("%s on %q in epoch %d %s %s", v.State, v.Node, v.Epoch, v.Reason, v.LastError))
				if v.GenerationUnknown {
					a.Blanks = append(a.Blanks, s)
					continue
				}
				var age *time.Duration
				if v.CheckpointAge != nil && v.Generation != 0 {
					age = new(v.CheckpointAge.AsDuration())
				}
				var followerAge *time.Duration
				if v.FollowerAge != nil {
					followerAge = new(v.FollowerAge.AsDuration())
				}
				if v.Usage != nil && v.RestoredFrom != 0 {
					a.hear(history.Word{Channel: history.ByInspect, Epoch: v.Epoch, Generation: v.RestoredFrom})
				}
				var loss *history.Loss
				if l := v.LastLoss; l != nil {
					loss = &history.Loss{Node: l.Node, Generation: l.Generation, Cut: l.CutTime.AsTime()}
				}
				a.Views = append(a.Views, history.View{
					Span: s, State: v.State, Epoch: v.Epoch, Generation: v.Generation, RestoredFrom: v.RestoredFrom,
					Live: v.Usage != nil, Pause: v.Usage.GetLastPause().AsDuration(), Age: age, FollowerAge: followerAge, Loss: loss,
				})
			}
		}
	})
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

// A Plan says which episodes to play. The seed fixes their order, lengths and
// victims, though not how the cluster's threads happen to interleave.
type Plan struct {
	Seed uint64
	// Faults is how many to inject at least. Each node that is hit counts as one.
	Faults int
	// For, unless it is zero, is the age of the run after which no episode begins, however few there have been.
	For time.Duration
	// Stories, if not empty, are played one at a time and in order, each at least
	// once. Otherwise stories are drawn from all, up to three at once.
	Stories []string
	// Direct leaves out the egress node, so that workers forward the connections of actors that have left.
	Direct bool
	// Bursty draws the stories that aim at the owners and followers of bursty actors, and AsS3 has the cluster treat its store as a cloud's.
	Bursty, AsS3 bool
	// Stores is the number of store nodes, in three zones. Zero means three.
	Stores int
	// From, if not empty, is the binary that founds the cluster. A node that is started again has the present one.
	From string
	// Flags are further ones for 'stet up', and override its others.
	Flags []string
	Log   *slog.Logger
}

// A story is one way to fail. Stories in different lanes can be played together.
type story struct {
	name   string
	lane   lane
	weight int
	play   func(*scene)
}

// A lane is the role that a story fails.
type lane string

const (
	onWorkers     lane = "worker"
	onStores      lane = "store"
	onControllers lane = "controller"
	onGateway     lane = "gateway"
	onEgress      lane = history.Egress
	onAll         lane = "all"
)

// Stories returns the names that a Plan takes.
func Stories() (names []string) {
	for _, s := range stories {
		names = append(names, s.name)
	}
	return names
}

// Validate returns an error if the plan names an unknown story.
func (p Plan) Validate() error {
	for _, name := range p.Stories {
		if !slices.Contains(Stories(), name) {
			return fmt.Errorf("no story %.80q: use %s", name, strings.Join(Stories(), ", "))
		}
	}
	return nil
}

// episode returns the stories of the nth episode.
func (p Plan) episode(n int, random *rand.Rand) (drawn []story) {
	if len(p.Stories) > 0 {
		return []story{stories[slices.Index(Stories(), p.Stories[n%len(p.Stories)])]}
	}
	var urn []story
	for _, s := range stories {
		if p.Bursty {
			s.weight = burstyWeights[s.name]
		}
		urn = append(urn, slices.Repeat([]story{s}, s.weight)...)
	}
	for want := 1 + random.IntN(3); len(drawn) < want; {
		s := urn[random.IntN(len(urn))]
		if s.lane == onAll && len(drawn) == 0 {
			return []story{s}
		}
		if s.lane != onAll && !slices.ContainsFunc(drawn, func(o story) bool { return o.lane == s.lane }) {
			drawn = append(drawn, s)
		}
	}
	return drawn
}

// Source plays a valid plan. The cluster must mend itself after each episode.
func (c *Cluster) Source(p Plan) record.Source {
	return func(ctx context.Context, r *record.Recorder) error {
		for n := 0; (r.Faults() < p.Faults || n < len(p.Stories)) && (p.For == 0 || r.Now() < p.For); n++ {
			random := rand.New(rand.NewPCG(p.Seed, uint64(n)))
			drawn := p.episode(n, random)
			errs := make([]error, len(drawn))
			var playing sync.WaitGroup
			for i, story := range drawn {
				s := &scene{c: c, r: r, ctx: ctx, lane: story.lane, Rand: rand.New(rand.NewPCG(random.Uint64(), 0))}
				p.Log.Info(story.name, "episode", n, "at", r.Now().Round(time.Millisecond), "faults", r.Faults())
				r.Story(story.name)
				playing.Go(func() {
					if s.wait(0.2, 0.6); i > 0 {
						s.wait(0, 5)
					}
					story.play(s)
					s.mend()
					for _, wait := range s.after {
						wait()
					}
					errs[i] = s.err
				})
			}
			playing.Wait()
			if err := errors.Join(errs...); err != nil {
				return err
			}
			if err := r.Settle(ctx); err != nil {
				return err
			}
			if err := r.Await(ctx, c.leftovers(ctx, r)); err != nil {
				return err
			}
		}
		return nil
	}
}

// A scene is a story being played. After its first error, its methods do nothing.
type scene struct {
	*rand.Rand
	c    *Cluster
	r    *record.Recorder
	ctx  context.Context
	lane lane
	err  error
	open []wound
	// after waits for the calls that outlast the story's faults.
	after []func()
}

// aside returns a scene whose faults are mended apart from those of s.
func (s *scene) aside() *scene {
	return &scene{Rand: s.Rand, c: s.c, r: s.r, ctx: s.ctx, lane: s.lane, err: s.err}
}

// join mends such a scene, and takes its error.
func (s *scene) join(other *scene) {
	other.mend()
	s.do(func() error { return other.err })
}

// A wound is a fault that has yet to be undone.
type wound struct {
	undo func() error
	end  func()
}

func (s *scene) do(step func() error) {
	if s.err == nil {
		s.err = step()
	}
}

// wait sleeps for between low and high seconds.
func (s *scene) wait(low, high float64) {
	d := time.Duration((low + s.Float64()*(high-low)) * float64(time.Second))
	s.do(func() error { record.Sleep(s.ctx, d); return context.Cause(s.ctx) })
}

func (s *scene) pick(options ...string) string { return options[s.IntN(len(options))] }

// inflict notes a fault and applies it. Mend undoes it.
func (s *scene) inflict(f history.Fault, apply, undo func() error) {
	s.do(func() error {
		s.open = append(s.open, wound{undo, s.r.Fault(f)})
		return apply()
	})
}

// mend undoes the scene's faults, all at once.
func (s *scene) mend() {
	errs := make([]error, len(s.open))
	var mending sync.WaitGroup
	for i, w := range s.open {
		mending.Go(func() {
			if s.err == nil {
				errs[i] = w.undo()
			}
			w.end()
		})
	}
	mending.Wait()
	s.open, s.err = nil, errors.Join(append(errs, s.err)...)
}

// settle mends the scene, and waits until the cluster has mended itself.
func (s *scene) settle() {
	s.mend()
	s.do(func() error { return s.r.Settle(s.ctx) })
}

func (s *scene) command(args ...string) func() error {
	return func() error { return s.c.stet(s.ctx, append([]string{"fault"}, args...)...) }
}

// fail applies one of the kinds of 'stet fault' to nodes. The kinds "deaf" and "mute" isolate one way.
func (s *scene) fail(kind string, nodes ...string) {
	for _, node := range nodes {
		f, apply := history.Fault{Kind: kind, Node: node}, s.command(kind, node)
		switch kind {
		case "isolate", "deaf", "mute":
			s.cut(node, map[string]string{"isolate": "both", "deaf": "in", "mute": "out"}[kind])
		case "pause", "hang":
			s.inflict(f, apply, s.command("resume", node))
		case "restart":
			s.inflict(f, apply, func() error { return nil })
		default:
			if kind == "wipe" {
				apply = func() error { return s.c.Wipe(s.ctx, node) }
			}
			s.inflict(f, apply, s.command("start", node))
		}
	}
}

// cut isolates a node from some peers, or with none from all.
func (s *scene) cut(node, direction string, peers ...string) {
	args := []string{"isolate", node, "--direction=" + direction}
	if len(peers) > 0 {
		args = append(args, "--from="+strings.Join(peers, ","))
	}
	s.inflict(history.Fault{Kind: history.Isolate, Node: node, Peers: peers, Direction: direction}, s.command(args...), s.command("heal", node))
}

func (c *Cluster) size(of lane) int {
	return map[lane]int{onWorkers: workers, onStores: c.stores, onControllers: replicas, onGateway: 1, onEgress: c.egressNodes()}[of]
}

// nodes returns the nodes of a lane in a random order.
func (s *scene) nodes(of lane) (names []string) {
	for _, i := range s.Perm(s.c.size(of)) {
		names = append(names, fmt.Sprintf("%s-%d", of, i+1))
	}
	return names
}

// victim draws an actor, and returns it with its worker.
func (s *scene) victim() (actor int, node string) {
	actor = s.IntN(1 << 20)
	return actor, s.r.Node(actor)
}

// host returns the worker of the first actor of a kind.
func (s *scene) host(kind history.Kind) string { return s.r.Node(s.r.Find(kind)) }

// replaced waits until all actors run without the nodes.
func (s *scene) replaced(nodes ...string) {
	s.do(func() error { return s.r.Replaced(s.ctx, nodes...) })
}

// beside runs f while the story goes on, and returns a function that waits for it.
func beside(f func()) (wait func()) {
	var wg sync.WaitGroup
	wg.Go(f)
	return wg.Wait
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/archive"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/test/workloads"
)

const (
	// fleetPrefix starts the name of each agent of a fleet, and its pace follows.
	fleetPrefix = "fleet-"
	// fleetWidth is how many calls run at once, except in a storm.
	fleetWidth = 128
	// busy is the typical pace without rest.
	busy Pace = "busy"
)

// A Fleet measures a cluster on many machines. It touches no actor that Fill did not make.
type Fleet struct {
	Client *client.Client
	// Gateways, if any, are the hosts and ports over which agents' requests are spread, as a load balancer would.
	Gateways []string
}

// Fill starts count agents in the mix of [Node] on each worker. Dir holds the compiled C agent, as "agent".
// All rest between turns, but for restless ones of the typical pace, which each use a whole core and so feel any slowdown.
func (f Fleet) Fill(ctx context.Context, workers []string, count, restless int, size Size, dir string) error {
	mix, err := Node(workloads.Languages[:1], count, size)
	if err != nil {
		return err
	}
	for i := range mix.Members {
		m := &mix.Members[i]
		if m.Load.SleepMs = 100; m.Pace == Typical && restless > 0 {
			m.Pace, m.Load.SleepMs = busy, 0
			restless--
		}
	}
	var group errgroup.Group
	for _, worker := range workers {
		group.Go(func() error {
			var starts errgroup.Group
			starts.SetLimit(2)
			for i, m := range mix.Members {
				spec := &v1.Spec{
					Name: fmt.Sprint(fleetPrefix, m.Pace, "-", worker, "-", i), Args: []string{"./agent"}, Env: m.Load.Env(),
					Ports: []uint32{workloads.Port}, Interval: durationpb.New(0),
				}
				starts.Go(func() error {
					_, err := f.Client.Run(ctx, spec, worker, func(w io.Writer) error { return archive.Pack(w, dir, ".", func(string) {}) })
					return err
				})
			}
			return starts.Wait()
		})
	}
	return group.Wait()
}

// A fleetAgent is an agent as it was when a measurement began.
type fleetAgent struct {
	Agent
	node     string
	uploaded int64
}

// agents returns the agents on the named workers, and the others.
func (f Fleet) agents(ctx context.Context, workers []string) (on, others []*fleetAgent, _ error) {
	for actor, err := range f.Client.List(ctx) {
		if err != nil {
			return nil, nil, err
		}
		rest, ours := strings.CutPrefix(actor.Name, fleetPrefix)
		if !ours {
			continue
		}
		pace, _, _ := strings.Cut(rest, "-")
		a := &fleetAgent{Agent{Member: Member{Pace: Pace(pace)}, Name: actor.Name, url: actor.Urls[workloads.Port], web: web}, actor.Node, actor.Usage.GetUploadedBytes()}
		if u, err := url.Parse(a.url); err == nil && len(f.Gateways) > 0 {
			u.Host = f.Gateways[(len(on)+len(others))%len(f.Gateways)]
			a.url = u.String()
		}
		if slices.Contains(workers, actor.Node) {
			on = append(on, a)
		} else {
			others = append(others, a)
		}
	}
	if len(on) == 0 {
		return nil, nil, errors.New("those workers run no agent: fill them first")
	}
	return on, others, nil
}

// each calls do for every item, width at a time, and logs and counts the failures.
func each[T any](items []T, width int, do func(T) error) error {
	var group errgroup.Group
	var mu sync.Mutex
	var failed []error
	group.SetLimit(width)
	for _, item := range items {
		group.Go(func() error {
			if err := do(item); err != nil {
				slog.Error("failed", "error", err)
				mu.Lock()
				defer mu.Unlock()
				failed = append(failed, err)
			}
			return nil
		})
	}
	if _ = group.Wait(); len(failed) > 0 {
		return fmt.Errorf("%d of %d failed, the first with: %w", len(failed), len(items), failed[0])
	}
	return nil
}

// watch samples the checkpoints of agents each second until ctx ends.
func (f Fleet) watch(ctx context.Context, agents []*fleetAgent, t *tally, label string) {
	paces, seen := map[string]Pace{}, map[string]uint64{}
	for _, a := range agents {
		paces[a.Name] = a.Pace
	}
	for timers.Sleep(ctx, time.Second) == nil {
		for actor, err := range f.Client.List(ctx) {
			if err != nil && ctx.Err() == nil {
				slog.Warn("a sample is missing", "error", err)
			}
			pace, watched := paces[actor.GetName()]
			if !watched || actor.CheckpointAge == nil {
				continue
			}
			t.add(pace, label+": checkpoint age (s)", actor.CheckpointAge.AsDuration().Seconds())
			if last, ok := seen[actor.Name]; ok && actor.Usage != nil && actor.Generation != last {
				t.add(pace, label+": pause (ms)", actor.Usage.LastPause.AsDuration().Seconds()*1e3)
			}
			seen[actor.Name] = actor.Generation
		}
	}
}

// Calm watches the agents of the workers for a period, and adds up what they upload.
func (f Fleet) Calm(ctx context.Context, workers []string, period time.Duration) ([]Figure, error) {
	agents, _, err := f.agents(ctx, workers)
	if err != nil {
		return nil, err
	}
	var t tally
	if err := f.during(ctx, agents, &t, "calm", func() error { return timers.Sleep(ctx, period) }); err != nil {
		return nil, err
	}
	after, _, err := f.agents(ctx, workers)
	uploaded := func(agents []*fleetAgent) (bytes int64) {
		for _, a := range agents {
			bytes += a.uploaded
		}
		return bytes
	}
	t.add(anyPace, "uploaded (MB/s)", float64(uploaded(after)-uploaded(agents))/1e6/period.Seconds())
	return t.figures("calm"), err
}

// during runs work while it watches agents.
func (f Fleet) during(ctx context.Context, agents []*fleetAgent, t *tally, label string, work func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { f.watch(ctx, agents, t, label) })
	return work()
}

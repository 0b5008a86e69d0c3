package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/test/workloads"
)

//go:embed reader.py
var reader string

// promised is how long an agent may be silent.
const promised = time.Minute

// A member is an agent to start.
type member struct {
	name, language string
	pace           bench.Pace
	load           workloads.Load
	durable        bool
}

var members = []member{
	{"c-hot", "c", bench.Hot, workloads.Load{MemoryMiB: 64, FilesMiB: 32, RateMiB: 20, SleepMs: 5, Dense: true}, false},
	{"node-hot", "node", bench.Hot, workloads.Load{MemoryMiB: 32, FilesMiB: 16, RateMiB: 14, SleepMs: 10, Dense: true}, false},
	{"c-large", "c", bench.Typical, workloads.Load{MemoryMiB: 192, FilesMiB: 96, RateMiB: 1, SleepMs: 10}, false},
	{"c-durable", "c", bench.Typical, workloads.Load{MemoryMiB: 16, FilesMiB: 8, RateMiB: 0.1, SleepMs: 20}, true},
	{"node", "node", bench.Typical, workloads.Load{MemoryMiB: 48, FilesMiB: 24, RateMiB: 0.25, SleepMs: 20}, false},
	{"python", "python", bench.Typical, workloads.Load{MemoryMiB: 64, FilesMiB: 64, RateMiB: 0.5, SleepMs: 50}, false},
	{"python-durable", "python", bench.Typical, workloads.Load{MemoryMiB: 24, FilesMiB: 8, RateMiB: 0.1, SleepMs: 80}, true},
	{"python-idle", "python", bench.Idle, workloads.Load{MemoryMiB: 32, FilesMiB: 16, SleepMs: 100}, false},
}

// startAgents returns once each agent has filled its state, has asked the model, and has been saved.
func (t *turn) startAgents(ctx context.Context, web *http.Client) error {
	t.agents = make([]*bench.Agent, len(members))
	for _, m := range members {
		t.rec.Agents[m.name] = &agentRecord{Durable: m.durable}
	}
	var starts errgroup.Group
	starts.SetLimit(3)
	for i, m := range members {
		starts.Go(func() error {
			language, err := workloads.Find(m.language)
			if err != nil {
				return err
			}
			t.agents[i], err = bench.StartAgent(ctx, t.api, m.name, "", 0, bench.Member{Language: language, Pace: m.pace, Load: m.load}, func(s *v1.Spec) {
				s.Args = slices.Concat([]string{"sh", "-c", `python3 -c "$0" & exec "$@"`, reader}, s.GetArgs())
				s.Env = append(s.Env, "AGENT="+m.name, "MODEL="+t.cluster.Target.Calls.Addr().String())
				s.DurableConnections = m.durable
			})
			if err != nil {
				return err
			}
			t.agents[i].Through(web)
			if err := t.awaitRequest(ctx, m.name, time.Time{}); err != nil {
				return err
			}
			_, err = t.api.Checkpoint(ctx, m.name, "")
			return err
		})
	}
	return starts.Wait()
}

// awaitRequest waits until an agent has asked the model after a time.
func (t *turn) awaitRequest(ctx context.Context, name string, after time.Time) error {
	return await(ctx, func(context.Context) (err error) {
		t.note(func(r *record) {
			if !slices.ContainsFunc(r.Agents[name].Requests, func(q *request) bool { return q.Start.After(after) }) {
				err = fmt.Errorf("%s asks the model nothing", name)
			}
		})
		return err
	})
}

// watch starts the clients of each agent and the samplers, which run until ctx ends.
func (t *turn) watch(ctx context.Context, watchers *sync.WaitGroup) {
	every := func(rest time.Duration, f func()) {
		watchers.Go(func() {
			for timers.Sleep(ctx, rest/2+rand.N(rest)) == nil {
				f()
			}
		})
	}
	// The calls that are under way when ctx ends are finished, so that each has a verdict.
	calls := context.WithoutCancel(ctx)
	for _, a := range t.agents {
		every(2*time.Second, func() { t.probe(calls, a) })
		every(map[bool]time.Duration{false: 15 * time.Second, true: 90 * time.Second}[a.Pace == bench.Hot], func() { t.checkpoint(calls, a) })
		if a.Language.Name == "c" {
			every(time.Second, func() { t.echo(ctx, a) })
		}
	}
	every(time.Second, func() { _ = t.list(ctx) }) // The next listing has the same losses.
	every(5*time.Second, func() { t.sampleElders(ctx) })
}

func (t *turn) probe(ctx context.Context, a *bench.Agent) probe {
	ctx, cancel := context.WithTimeout(ctx, promised)
	defer cancel()
	start := time.Now()
	report, err := a.Status(ctx)
	p := probe{since(start), report.Turn, report.Bad, textOf(err)}
	t.note(func(r *record) { r.Agents[a.Name].Probes = append(r.Agents[a.Name].Probes, p) })
	return p
}

func (t *turn) checkpoint(ctx context.Context, a *bench.Agent) {
	ctx, cancel := context.WithTimeout(ctx, 3*promised)
	defer cancel()
	before, start := t.probe(ctx, a), time.Now()
	generation, err := t.api.Checkpoint(ctx, a.Name, "")
	c := checkpoint{since(start), before, generation, textOf(err)}
	t.note(func(r *record) { r.Agents[a.Name].Checkpoints = append(r.Agents[a.Name].Checkpoints, c) })
}

// echo is a user who stays connected to an agent until the balancer asks its clients to connect anew.
func (t *turn) echo(ctx context.Context, a *bench.Agent) {
	using, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now()
	longest, err := a.Echo(t.gateways.recallable(using, cancel))
	e := echo{since(start), longest, textOf(err), errors.Is(err, bench.ErrWrongEcho)}
	t.note(func(r *record) { r.Agents[a.Name].Echoes = append(r.Agents[a.Name].Echoes, e) })
}

// verify has each agent finish its reply and compare all its state, and the cluster read all that it keeps.
func (t *turn) verify(ctx context.Context) error {
	var checks errgroup.Group
	end := time.Now()
	for _, a := range t.agents {
		checks.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 3*promised)
			defer cancel()
			if err := errors.Join(t.awaitRequest(ctx, a.Name, end), a.Check(ctx)); err != nil {
				return err
			}
			t.note(func(r *record) { r.Agents[a.Name].Verified = true })
			return nil
		})
	}
	err := checks.Wait()
	return errors.Join(err, t.list(ctx), t.cluster.Command(ctx, "fsck"))
}

// saveEvents keeps the events that the actors still have, for whoever traces a failure.
func (t *turn) saveEvents(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, promised)
	defer cancel()
	file, err := os.Create(filepath.Join(t.out, "events.log"))
	if err != nil {
		return err
	}
	err = t.api.Events(ctx, "", false, func(e *v1.Record) error {
		_, err := io.WriteString(file, fmt.Sprintln(e.GetTime().AsTime().Format(time.StampMilli), e.GetName(), e.GetStream(), string(e.GetData())))
		return err
	})
	return errors.Join(err, file.Close())
}

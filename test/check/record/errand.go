package record

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

const (
	rests    = "exec sleep infinity"
	waits    = "until [ -e finish ]; do sleep 0.1; done"
	chatters = "while sleep 0.1; do echo more; done"
	compile  = "cc -O2 -o run witness/errand.c && exec ./run "
)

// A task is a kind of errand, with the shell script that its actor runs.
type task struct {
	kind   history.ErrandKind
	script string
	run    func(*errand)
}

var tasks = []task{
	{history.Resets, compile + "serve", (*errand).resets},
	{history.EarlyReply, compile + "serve", (*errand).earlyReply},
	{history.Downloads, waits, (*errand).downloads},
	{history.SlowReader, rests, (*errand).slowReader},
	{history.RepeatedUpdate, rests, (*errand).repeatedUpdate},
	{history.LateUpdate, rests, (*errand).lateUpdate},
	{history.RepeatedNap, rests, (*errand).repeatedNap},
	{history.RevokedStreams, chatters, (*errand).revokedStreams},
	{history.Quotas, rests, (*errand).quotas},
	{history.ForgedHeaders, compile + "serve", (*errand).forgedHeaders},
	{history.TemplatesPast, rests, (*errand).templatesPast},
	{history.Deletes, rests, (*errand).deletes},
	{history.ForksForTasks, compile + "tasks", (*errand).forksForTasks},
	{history.WatchesRemoved, `mkdir logs; exec 3>logs/out; echo yes >&3; tail -F logs/out >followed 2>&1 & echo $! >pid
until [ -s followed ]; do sleep 0.1; done; sleep 0.5; rm -r logs; echo yes >ready; wait`, (*errand).watchesRemoved},
}

// newTasks use what the previous release lacks.
var newTasks = []task{
	{history.Restarts, notesStarts, (*errand).restarts},
	{history.RepeatedRestart, notesStarts, (*errand).repeatedRestart},
	{history.Resizes, rests, (*errand).resizes},
	{history.Exports, counts, (*errand).exports},
	{history.Audited, rests, (*errand).audited},
}

// An errand is one under way.
type errand struct {
	history.Errand
	r         *Recorder
	ctx       context.Context
	name, url string
	// stuck says that a step never succeeded. The later ones then do nothing.
	stuck bool
}

// RunErrands runs one errand of each kind, in a random order.
func (r *Recorder) RunErrands(ctx context.Context) {
	for _, i := range mathrand.Perm(len(r.tasks)) {
		if ctx.Err() == nil {
			r.runErrand(ctx, r.tasks[i], "")
		}
	}
}

func (r *Recorder) runErrand(ctx context.Context, t task, node string) {
	e := r.beginErrand(ctx, t.kind)
	e.name = fmt.Sprint(r.prefix, "-", t.kind, "-", strings.ToLower(rand.Text()[:5]))
	spec := &v1.Spec{
		Name: e.name, Args: []string{"sh", "-c", t.script}, Ports: []uint32{witnessPort},
		MemoryBytes: 768 << 20, DiskBytes: 256 << 20, Interval: durationpb.New(500 * time.Millisecond),
	}
	if strings.Contains(t.script, churns) { // An actor with an interval has no follower.
		spec.Interval = nil
	}
	if e.try("run", func(ctx context.Context) error {
		made, err := r.api.Run(ctx, spec, node, packWitness)
		e.url = made.GetUrls()[witnessPort]
		return err
	}) {
		t.run(e)
	}
	e.end()
	_ = r.Discard(ctx, e.name) // The history says if it is stuck.
}

func (r *Recorder) beginErrand(ctx context.Context, kind history.ErrandKind) *errand {
	return &errand{Errand: history.Errand{Span: history.Span{Start: r.Now()}, Kind: kind}, r: r, ctx: ctx}
}

// end adds the errand to the history, unless the run's end cut it short.
func (e *errand) end() {
	if e.ctx.Err() == nil {
		e.r.note(e.Start, func(s history.Span) { e.Span = s; e.r.h.Errands = append(e.r.h.Errands, e.Errand) })
	}
}

func (e *errand) wrong(format string, args ...any) {
	if e.Wrong == "" {
		e.Wrong = e.name + ": " + fmt.Sprintf(format, args...)
	}
}

// within notes a step that took longer than promised.
func (e *errand) within(limit, took time.Duration, what string) {
	if took > limit && e.Late == "" {
		e.Late = fmt.Sprintf("%s: %s took %v, and not at most %v", e.name, what, took, limit)
	}
}

func (e *errand) attempt(what string, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(e.ctx, Patience)
	defer cancel()
	start := e.r.Now()
	err := step(ctx)
	if e.Kind == history.Bystander {
		e.within(holdUp, e.r.Now()-start, what)
	}
	if err != nil {
		if err = fmt.Errorf("%s: %s: %w", e.name, what, err); e.Err == "" {
			e.Err = err.Error()
		}
	}
	return err
}

// try takes a step once, and reports whether it succeeded.
func (e *errand) try(what string, step func(context.Context) error) bool {
	return !e.stuck && e.attempt(what, step) == nil
}

// must repeats a step until it succeeds, so that a fault excuses its failure only for a while.
func (e *errand) must(what string, step func(context.Context) error) {
	e.stuck = e.stuck || nil != e.r.Await(e.ctx, func() []string {
		if err := e.attempt(what, step); err != nil {
			return []string{err.Error()}
		}
		return nil
	})
}

func (e *errand) move() {
	e.must("move", func(ctx context.Context) error { return errOf(e.r.api.Move(ctx, e.name, "")) })
}

// shell runs a durable script in an actor. The script must succeed, however often it is run.
func (e *errand) shell(name, script string) {
	e.must(script, func(ctx context.Context) error {
		result, err := e.r.api.RunCommand(ctx, &v1.StartCommandRequest{Name: name, Durable: true, Args: []string{"sh", "-ec", script}}, nil)
		if err == nil && result.ExitCode != 0 {
			e.wrong("%q ended with %d: %.200q", script, result.ExitCode, result.Stderr)
		}
		return err
	})
}

func (e *errand) fsck(name string) {
	e.must("fsck", func(ctx context.Context) error {
		report, err := e.r.api.Check(ctx, name)
		problems := report.GetProblems()
		if slices.ContainsFunc(problems, func(p string) bool { return !strings.Contains(p, "ServiceUnavailable") }) {
			e.wrong("fsck found %q", problems)
		} else if len(problems) > 0 { // An outage must pass, and the next look must find nothing.
			return fmt.Errorf("fsck found %q", problems)
		}
		return err
	})
}

func (e *errand) awaitReady() { e.shell(e.name, "until [ -e ready ]; do sleep 0.1; done") }

func (e *errand) lifetime(left time.Duration) attempt {
	return attemptOf(e.r.raw.Update, &v1.UpdateRequest{Name: e.name, Lifetime: durationpb.New(left), RequestId: rand.Text()})
}

func (e *errand) repeatedUpdate() {
	first := e.lifetime(time.Hour)
	for _, update := range []attempt{first, e.lifetime(0), first} {
		if !e.try("update", func(ctx context.Context) error { return errOf(e.r.raw.persist(ctx, update)) }) {
			return
		}
	}
	e.must("inspect", func(ctx context.Context) error {
		a, err := e.r.api.Inspect(ctx, e.name)
		if a.GetExpires() != nil {
			e.wrong("the repetition of an update has undone a later one")
		}
		return err
	})
}

func (e *errand) lateUpdate() {
	const lifetime = 2 * time.Second
	ctx, cancel := context.WithTimeout(e.ctx, Patience)
	defer cancel()
	// Either may come too late.
	if errOf(e.r.raw.persist(ctx, e.lifetime(lifetime))) != nil || !Sleep(ctx, lifetime*3/4+mathrand.N(lifetime/3)) || errOf(e.r.raw.persist(ctx, e.lifetime(time.Hour))) != nil {
		return
	}
	Sleep(ctx, lifetime)
	e.must("inspect", func(ctx context.Context) error {
		a, err := e.r.api.Inspect(ctx, e.name)
		if connect.CodeOf(err) == connect.CodeNotFound || a.GetState() == "removing" {
			e.wrong("it was removed after an update had given it an hour")
			return nil
		}
		return err
	})
}

func (e *errand) deletes() {
	e.shell(e.name, `for i in $(seq 60); do seq $i 20000 >job$i; done`)
	e.move()
	copied := e.name + "-copy"
	defer func() { _ = e.r.Discard(e.ctx, copied) }() // The history says if it is stuck.
	e.try("start deleting", func(ctx context.Context) error {
		return errOf(e.r.api.StartCommand(ctx, &v1.StartCommandRequest{Name: e.name, Args: []string{"sh", "-c", `for f in job*; do cat $f >/dev/null; rm $f; sleep 0.05; done`}}))
	})
	Sleep(e.ctx, mathrand.N(2*time.Second))
	// To take all that is free, the file system must look at each of its groups.
	const sound = `fallocate -l 1G fill 2>/dev/null || true; rm fill; touch written`
	if e.try("fork", func(ctx context.Context) error { return errOf(e.r.api.Fork(ctx, e.name, copied, 0)) }) {
		e.shell(copied, sound)
	}
}

func (e *errand) forksForTasks() {
	e.awaitReady()
	e.move()
	e.shell(e.name, "rm -f worked; until [ -e worked ]; do sleep 0.1; done; test ! -e torn")
}

func (e *errand) watchesRemoved() {
	e.awaitReady()
	e.move()
	e.shell(e.name, "kill -0 $(cat pid)")
}

// StaysEmpty watches a worker whose drain has succeeded.
func (r *Recorder) StaysEmpty(ctx context.Context, node string) {
	e := r.beginErrand(ctx, history.StaysEmpty)
	defer e.end()
	for e.name = node; r.Now() < e.Start+3*time.Second && Sleep(ctx, 100*time.Millisecond); {
		if running, _ := r.Running(ctx); len(running[node]) > 0 { // An unanswered call shows nothing.
			e.wrong("it was drained, and runs %s", slices.Sorted(slices.Values(running[node])))
		}
	}
}

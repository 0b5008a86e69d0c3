package record

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/test/check/history"
)

// holdUp is how long a greedy neighbour may delay one step of another actor.
const holdUp = 30 * time.Second

// Neighbour tries to run a shell script on a worker, as an actor of which nothing is required. The cluster may refuse it.
func (r *Recorder) Neighbour(ctx context.Context, node, script string) (name string) {
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	spec := &v1.Spec{Name: r.prefix + "-neighbour-" + strings.ToLower(rand.Text()[:5]), Args: []string{"sh", "-c", script}, MemoryBytes: 128 << 20, DiskBytes: 1 << 30}
	_, _ = r.api.Run(limited, spec, node, nil)
	return spec.Name
}

// SaveNeighbour waits until a checkpoint of a neighbour succeeds, if the cluster has taken it.
func (r *Recorder) SaveNeighbour(ctx context.Context, name string) error {
	return r.insist(ctx, "save "+name, func(ctx context.Context) error {
		if _, err := r.api.Checkpoint(ctx, name, ""); connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		return nil
	})
}

// Crowd has a new tenant be greedy on a worker, and meanwhile runs a bystander there and calls during. The outside has the address given.
// What fails in setting that up is noted as an errand, so that a neighbour which never began shows.
func (r *Recorder) Crowd(ctx context.Context, greed Greed, node, outside string, during func()) {
	e := r.beginErrand(ctx, history.Crowds)
	defer e.end()
	tenant := fmt.Sprint(r.prefix, "-greedy-", strings.ToLower(rand.Text()[:5]))
	e.name = tenant + "/" + greed.Name
	controllers := r.admin.Controllers
	if greed.focused {
		controllers = controllers[:1]
	}
	e.asAt(controllers, tenant, func(api *client.Client, _ string) {
		defer func() { _ = r.Discard(ctx, e.name) }() // The history says if it is stuck.
		g := grabber{r: r, api: api, name: e.name, refused: new(atomic.Bool)}
		if !e.try("begin", func(ctx context.Context) error { return g.begin(ctx, greed, node, outside) }) || greed.exits && !e.try("end its program", e.finish) {
			return
		}
		if greed.stored > 0 {
			limit := func(to int64) {
				e.must("set a quota", func(ctx context.Context) error {
					return errOf(r.api.SetQuota(ctx, tenant, &v1.Amounts{StoredBytes: to}))
				})
			}
			limit(greed.stored)
			defer limit(0)
		}
		calls, stop := context.WithCancel(ctx)
		var calling sync.WaitGroup
		defer calling.Wait()
		defer stop()
		for n := range greed.callers {
			calling.Go(func() { greed.call(calls, g, n) })
		}
		calling.Go(func() { _, _ = api.Checkpoint(calls, greed.Name, "") }) // It may be refused.
		if Sleep(ctx, 2*time.Second); greed.bounded {
			e.try("meet its bound", g.awaitRefusal)
		}
		r.runErrand(ctx, task{history.Bystander, waits, (*errand).standBy}, node)
		during()
	})
}

// begin starts the actor, which only an admin can put on a worker, and waits until it is greedy.
func (g *grabber) begin(ctx context.Context, greed Greed, node, outside string) error {
	made, err := g.api.Run(ctx, &v1.Spec{
		Name: path.Base(g.name), Args: []string{"sh", "-c", "until [ -e go ]; do sleep 0.1; done; " + greed.script, "sh", outside},
		Ports: []uint32{witnessPort}, MemoryBytes: cmp.Or(greed.memory, 128<<20), DiskBytes: 128 << 20, Cpus: 0.5, Interval: durationpb.New(500 * time.Millisecond),
	}, "", packWitness)
	if err != nil {
		return err
	}
	g.url = made.Urls[witnessPort]
	if _, err := g.r.api.Move(ctx, g.name, node); err != nil {
		return err
	}
	return errOf(g.r.api.RunCommand(ctx, &v1.StartCommandRequest{Name: g.name, Args: []string{"/bin/sh", "-c", "touch go; until [ -e ready ]; do sleep 0.1; done; rm go"}}, nil))
}

func (g *grabber) awaitRefusal(ctx context.Context) error {
	for !g.refused.Load() {
		if !Sleep(ctx, time.Second/4) {
			return errors.New("it was never refused")
		}
		_ = g.r.api.Logs(ctx, g.name, false, func(line *v1.Record) error { // It is asked again.
			g.refused.CompareAndSwap(false, strings.Contains(string(line.Data), "refused\n"))
			return nil
		})
	}
	return nil
}

// standBy needs a little of all that a greedy neighbour takes.
func (e *errand) standBy() {
	run := func(what, script string) {
		e.try(what, func(ctx context.Context) error {
			result, err := e.r.api.RunCommand(ctx, &v1.StartCommandRequest{Name: e.name, Durable: true, Args: []string{"sh", "-ec", script}}, nil)
			if err == nil && result.ExitCode != 0 {
				err = fmt.Errorf("exit code %d: %.200q", result.ExitCode, result.Stderr)
			}
			return err
		})
	}
	run("open a terminal and save a file", "echo kept >note; exec 3<>/dev/ptmx")
	run("look up names", "for n in $(seq 10); do getent ahostsv4 name-$n.test; done")
	e.try("read its log", func(ctx context.Context) error {
		return e.r.api.Logs(ctx, e.name, false, func(*v1.Record) error { return nil })
	})
	e.try("import an image", func(ctx context.Context) error {
		image, err := importArchive(ctx, e.r.api, imageOf(e.name))
		if err != nil {
			return err
		}
		return e.r.api.RemoveImage(ctx, image.Id)
	})
	e.try("end its program", e.finish)
	e.try("read its saved file", func(ctx context.Context) error {
		note, err := e.r.api.Files(e.name).Read(ctx, "note")
		if err == nil && string(note) != "kept\n" && e.Err == "" {
			e.wrong("its saved file holds %q", note)
		}
		return err
	})
}

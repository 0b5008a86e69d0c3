package record

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

// endsAfterFailover churns until it is in a new instance. That asks for a checkpoint if there is a file "ask", and exits.
const endsAfterFailover = `(` + churns + `) & until [ "$(cat /run/stet/epoch)" != 1 ] || [ -e finish ]; do sleep 0.05; done
cp /run/stet/generation origin; [ ! -e ask ] || curl -fsS --retry 100 --retry-all-errors -X POST --unix-socket /run/stet/socket http://stet/checkpoint >reply; exit 7`

// ExitUnheard has a program exit as soon as it runs on its follower, perhaps after a checkpoint. Both must come after the commit of its cut.
// Strike must fail the owner, and hold that commit up for a while.
func (r *Recorder) ExitUnheard(ctx context.Context, strike func(*v1.Actor)) {
	r.runErrand(ctx, task{history.ExitsUnheard, endsAfterFailover, func(e *errand) {
		asks := rand.N(2) == 0
		if asks {
			e.shell(e.name, "touch ask")
		}
		if errOf(r.ahead(ctx, e.name, r.Now())) != nil {
			return
		}
		strike(e.inspect())
		e.exits()
		var origin uint64
		var reply struct{ Generation uint64 }
		e.readJSON(e.name, "origin", &origin)
		e.must("list its generations", func(ctx context.Context) error {
			kept, err := r.api.History(ctx, e.name)
			if err == nil && !slices.ContainsFunc(kept, func(g *v1.Generation) bool { return g.Generation == origin }) {
				e.wrong("its exit stands, but not generation %d, from which that instance began", origin)
			}
			return err
		})
		if asks {
			if e.readJSON(e.name, "reply", &reply); reply.Generation <= origin {
				e.wrong("it began from generation %d, and its own checkpoint gave %d", origin, reply.Generation)
			}
		}
		e.fsck(e.name)
	}}, "")
}

// SaveFollowed has a fork, a suspension or an exit follow a write that only the follower has. That write must outlast wipe, which takes every worker's disk.
func (r *Recorder) SaveFollowed(ctx context.Context, wipe func()) {
	r.runErrand(ctx, task{history.SavesFollowed, endsAfterFailover, func(e *errand) {
		e.started(1)
		if !e.writeUnsaved("echo 9 >unsaved") || errOf(r.ahead(ctx, e.name, r.Now())) != nil {
			return
		}
		holder, saved, suspended := e.name, false, false
		switch rand.N(3) {
		case 0:
			holder += "-copy"
			defer func() { _ = r.Discard(ctx, holder) }() // The history says if it is stuck.
			saved = e.try("fork", func(ctx context.Context) error { return errOf(r.api.Fork(ctx, e.name, holder, 0)) })
		case 1:
			saved = e.try("suspend", func(ctx context.Context) error { return errOf(r.api.Suspend(ctx, e.name)) })
			suspended = true
		default:
			if saved = e.writeUnsaved("(sleep 0.2; touch finish) >/dev/null 2>&1 &"); saved {
				e.exits()
			}
		}
		if !saved {
			return
		}
		wipe()
		if suspended {
			e.must("resume", func(ctx context.Context) error { return errOf(r.api.Resume(ctx, e.name)) })
		}
		var got int
		if e.readJSON(holder, "unsaved", &got); got != 9 && !e.stuck {
			e.wrong("it was saved with a file that now holds %d", got)
		}
		e.fsck(holder)
	}}, "")
}

func (e *errand) exits() {
	e.must("wait for its exit", func(ctx context.Context) error {
		a, err := e.r.api.Wait(ctx, e.name)
		if err == nil && a.GetExitCode() != 7 {
			e.wrong("it ended with %d", a.GetExitCode())
		}
		return err
	})
}

func (e *errand) readJSON(actor, path string, into any) {
	e.must("read "+path, func(ctx context.Context) error {
		data, err := e.r.api.Files(actor).Read(ctx, path)
		if err != nil {
			return err
		}
		return json.Unmarshal(data, into)
	})
}

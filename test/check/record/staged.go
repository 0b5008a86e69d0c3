package record

import (
	"context"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

// A story calls for each of these errands, and supplies its fault.

// churns rewrites more than a starved worker may store, and keeps noting which start of the program it is.
const churns = `echo >>starts; n=$(wc -l <starts); while sleep 0.2; do head -c 8M /dev/urandom 1<>churn$((i = (i + 1) % 12)); echo $n >>running; done`

// Expect notes an errand that has no actor. An error of check is a wrong outcome.
func (r *Recorder) Expect(ctx context.Context, kind history.ErrandKind, limit time.Duration, check func() error) {
	e := r.beginErrand(ctx, kind)
	defer e.end()
	e.name = "the cluster"
	if err := check(); err != nil {
		e.wrong("%v", err)
	}
	e.within(limit, r.Now()-e.Start, string(kind))
}

func (e *errand) inspect() (a *v1.Actor) {
	e.must("inspect", func(ctx context.Context) (err error) { a, err = e.r.api.Inspect(ctx, e.name); return err })
	return a
}

// writeUnsaved runs a script once, and waits for no checkpoint.
func (e *errand) writeUnsaved(script string) bool {
	return e.try("write", func(ctx context.Context) error {
		return errOf(e.r.api.RunCommand(ctx, &v1.StartCommandRequest{Name: e.name, Args: []string{"sh", "-c", script}}, nil))
	})
}

// RestartFollowed restarts an actor whose follower has a cut of its old processes. Those must never come back.
// It calls strike with the actor's worker once the restart has returned, or has taken as long as delay.
func (r *Recorder) RestartFollowed(ctx context.Context, delay time.Duration, strike func(node string)) {
	r.runErrand(ctx, task{history.RestartsFollowed, churns, func(e *errand) {
		node, err := r.ahead(ctx, e.name, r.Now())
		if err != nil || !e.writeUnsaved("seq 9000 >unsaved") {
			return
		}
		restarted, returned := false, make(chan struct{})
		go func() {
			defer close(returned)
			restarted = e.try("restart", func(ctx context.Context) error { return errOf(r.api.Restart(ctx, e.name)) })
		}()
		select {
		case <-returned:
			node = e.inspect().GetNode()
		case <-time.After(delay):
		}
		if node != "" {
			strike(node)
		}
		if <-returned; restarted {
			e.started(2)
			e.shell(e.name, `seq 9000 | cmp - unsaved >&2; : >running; sleep 1; until [ -s running ]; do sleep 0.1; done; [ "$(sort -u running)" = 2 ]`)
		}
		e.fsck(e.name)
	}}, "")
}

// RollBackFollowed rolls an actor back past a write that its follower has, and then calls strike with its worker. The write must stay undone.
func (r *Recorder) RollBackFollowed(ctx context.Context, strike func(node string)) {
	r.runErrand(ctx, task{history.RollsBackFollowed, churns, func(e *errand) {
		var early uint64
		e.started(1)
		e.must("save", func(ctx context.Context) (err error) { early, err = r.api.Checkpoint(ctx, e.name, "early"); return err })
		if !e.writeUnsaved("touch late") || errOf(r.ahead(ctx, e.name, r.Now())) != nil ||
			!e.try("roll back", func(ctx context.Context) error { return errOf(r.api.Rollback(ctx, e.name, early)) }) {
			return
		}
		if node := e.inspect().GetNode(); node != "" {
			strike(node)
		}
		e.shell(e.name, "test ! -e late")
		e.fsck(e.name)
	}}, "")
}

// LoseCallers abandons a command with a name and one without, and calls strike with their worker. Only the second may be hung up, and it must.
func (r *Recorder) LoseCallers(ctx context.Context, strike func(node string)) {
	r.runErrand(ctx, task{history.LostCallers, rests, func(e *errand) {
		for file, id := range map[string]string{"named": "kept", "unnamed": ""} {
			script := "trap 'touch hung-up-" + file + "; exit' HUP; echo $$ >" + file + "; echo ready; sleep infinity & wait"
			if !e.try("abandon a command", func(ctx context.Context) error {
				ctx, vanish := context.WithCancel(ctx)
				defer vanish()
				heard := false
				_, err := r.api.RunCommand(ctx, &v1.StartCommandRequest{Name: e.name, Id: id, Args: []string{"sh", "-c", "exec 2>/dev/null; " + script}}, func(event *v1.CommandEvent) {
					if heard = heard || len(event.GetStdout()) > 0; heard {
						vanish()
					}
				})
				if heard {
					return nil
				}
				return err
			}) {
				return
			}
		}
		e.must("save", func(ctx context.Context) error { return errOf(r.api.Checkpoint(ctx, e.name, "")) })
		if node := e.inspect().GetNode(); node != "" {
			strike(node)
		}
		e.shell(e.name, "until [ -e hung-up-unnamed ]; do sleep 0.5; done; sleep 3; test ! -e hung-up-named; kill -0 $(cat named)")
	}}, "")
}

// Outgrow has an actor on a worker take 200 MiB, and calls squeeze, which leaves that worker less. The actor must be moved, with no loss.
func (r *Recorder) Outgrow(ctx context.Context, node string, squeeze func()) {
	r.runErrand(ctx, task{history.Outgrows, "dd if=/dev/zero count=1 bs=200M | { head -c1 >ready; sleep infinity; }", func(e *errand) {
		e.shell(e.name, "until [ -s ready ]; do sleep 0.1; done")
		squeeze()
		_ = r.Await(ctx, func() []string { // The history says if it is stuck.
			if a := e.inspect(); a.GetNode() == node || a.GetState() != "running" {
				return []string{e.name + " does not leave " + node + ", which is short of memory"}
			} else if a.LastLoss != nil {
				e.wrong("it has lost work: %v", a.LastLoss)
			}
			return nil
		})
	}}, node)
}

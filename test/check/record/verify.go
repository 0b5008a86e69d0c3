package record

import (
	"bytes"
	"context"
	"fmt"
	"strconv"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

const pinLabel = "first"

// pin labels a generation of each actor, which must then outlast the run.
func pin(ctx context.Context, r *Recorder) error {
	return r.each(ctx, func(ctx context.Context, a *actor) error {
		return r.Await(ctx, func() []string {
			generation := a.checkpoint(ctx, pinLabel)
			if r.note(0, func(history.Span) { a.Pinned = generation }); generation == 0 {
				return []string{a.name + " takes no labelled checkpoint"}
			}
			return nil
		})
	})
}

// verify has the cluster read every kept generation, and reads each actor's history and output.
func verify(ctx context.Context, r *Recorder) error {
	return r.each(ctx, func(ctx context.Context, a *actor) error {
		report, err := r.api.Check(ctx, a.name)
		if err != nil {
			return err
		}
		kept, err := r.api.History(ctx, a.name)
		if err != nil {
			return err
		}
		r.note(0, func(history.Span) {
			a.Damage, a.Listed = report.Problems, true
			for _, g := range kept {
				if g.Label == pinLabel {
					a.Kept = g.Generation
				}
			}
		})
		if a.Kind == history.Resting { // It prints nothing.
			return nil
		}
		return a.readLog(ctx)
	})
}

func (a *actor) readLog(ctx context.Context) error {
	var output []byte
	start := a.r.Now()
	err := a.r.api.Logs(ctx, a.name, false, func(record *v1.Record) error {
		if record.Stream == "stdout" {
			output = append(output, record.Data...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	log := &history.Log{}
	for line := range bytes.Lines(output) {
		if string(line) != strconv.FormatUint(log.Lines+1, 10)+"\n" {
			log.Bad = fmt.Sprintf("%.80q", line)
			break
		}
		log.Lines++
	}
	a.r.note(start, func(s history.Span) { log.Span, a.Log = s, log })
	return nil
}

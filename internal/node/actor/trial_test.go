package actor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/shape"
	"github.com/stet-run/stet/internal/node/life"
)

func TestWhichCutsAreTriedAndRefused(t *testing.T) {
	type cut struct {
		after   time.Duration
		shape   shape.Shape
		req     request
		trials  []error // Each takes a second.
		refused bool
		untried bool
	}
	small, large, other := shape.Shape{1: 1}, shape.Shape{1: 2}, shape.Shape{1: 1, 2: 1}
	bad, mistrial := errors.New("permission denied"), fmt.Errorf("%w: the disk is full", errMistrial)
	passes, fails := []error{nil}, []error{bad, bad}
	routine, last := request{routine: true}, request{last: true}
	for name, cuts := range map[string][]cut{
		"no sandbox":        {{}},
		"only what is new":  {{shape: small, trials: passes}, {shape: small}, {shape: large, trials: passes}, {shape: other, trials: passes}, {shape: small}, {shape: large}},
		"one failure":       {{shape: small, trials: []error{bad, nil}}, {shape: small}},
		"the sandbox ends":  {{shape: small, trials: fails, refused: true}, {}, {shape: small, trials: fails, refused: true}},
		"a cause unseen":    {{shape: small, trials: passes}, {shape: other, trials: fails, refused: true}, {shape: small, trials: fails, refused: true}, {shape: small, trials: passes}},
		"a mistrial stands": {{shape: small, req: routine, trials: []error{mistrial}, untried: true}, {shape: small, req: routine, untried: true}, {shape: small, req: routine, after: refusalRest, trials: fails, refused: true}},
		"a request":         {{shape: small, trials: []error{mistrial, mistrial, mistrial}, untried: true}, {shape: small, trials: []error{mistrial, nil}}},
		"a hurry":           {{shape: small, req: last, trials: []error{errHurried}, untried: true}},
		"a last cut":        {{shape: small, req: routine, trials: []error{mistrial}, untried: true}, {shape: small, req: last, trials: fails, refused: true}},
		"after an outage":   {{shape: small, req: routine, trials: []error{mistrial}, untried: true}, {shape: small, trials: fails, refused: true}},
		"a refusal stands": {
			{shape: small, trials: fails, refused: true}, {shape: other, req: routine, refused: true}, {shape: small, trials: []error{mistrial}, refused: true},
			{shape: small, req: routine, after: refusalRest, trials: passes},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var known trials
				for i, c := range cuts {
					time.Sleep(c.after)
					err := known.judge(t.Context(), c.shape, c.req, func() (err error) {
						if time.Sleep(time.Second); len(c.trials) == 0 {
							t.Fatalf("cut %d has one trial too many", i)
						}
						err, c.trials = c.trials[0], c.trials[1:]
						return err
					})
					if _, refused := errors.AsType[*life.CaptureError](err); refused != c.refused || c.untried != errors.Is(err, errMistrial) || (refused || c.untried) != (err != nil) || len(c.trials) > 0 {
						t.Fatalf("cut %d: %v, with %d trials left", i, err, len(c.trials))
					}
				}
			})
		})
	}
}

func TestATrialFetchesNoSharedMemory(t *testing.T) {
	pages := page.Ranges{{Start: page.Size, End: 3 * page.Size}}
	unreadable := page.NewOverlay(nil, []page.Change{{Space: "tmpfs/a", Reset: true, Written: pages}, {Space: "mem/a", Reset: true, Written: pages}})
	unreadable.Close()
	var failure error
	source, content := trialSource{unreadable, storeWatch{func(err error) { failure = err }, time.Hour}}, make([]byte, 4*page.Size)
	if shared := source.Space("tmpfs/a"); shared.Read(t.Context(), content, 0) != nil || shared.Present().Len() != pages.Len() {
		t.Errorf("shared memory has the pages %v, and the failure %v", shared.Present(), failure)
	}
	if err := source.Space("mem/a").Read(t.Context(), content, 0); err == nil || failure == nil {
		t.Errorf("a failed read gives %v, and is told as %v", err, failure)
	}
}

// A silentSpace answers no request before its reader has given up.
type silentSpace struct{ page.Space }

func (silentSpace) Read(ctx context.Context, _ []byte, _ uint64) error {
	<-ctx.Done()
	return ctx.Err()
}

func (s silentSpace) Load(ctx context.Context, _ page.Ranges, _ func([]byte, uint64) error) error {
	return s.Read(ctx, nil, 0)
}

func TestATrialWaitsForPagesOnlyAsLongAsItsPatience(t *testing.T) {
	for name, fetch := range map[string]func(context.Context, page.Space) error{
		"read": func(ctx context.Context, s page.Space) error { return s.Read(ctx, nil, 0) },
		"load": func(ctx context.Context, s page.Space) error { return s.Load(ctx, nil, nil) },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, fail := context.WithCancelCause(t.Context())
			defer fail(nil)
			began := time.Now()
			err := fetch(ctx, watchedSpace{silentSpace{}, storeWatch{fail, storePatience}})
			if waited := time.Since(began); waited != storePatience || err == nil || !strings.Contains(err.Error(), "the store is silent") {
				t.Errorf("a %s gives %v after %v", name, err, waited)
			}
		})
	}
}

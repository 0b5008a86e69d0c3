package wallclock

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/statefile"
)

func TestTheNextProcessOfABootKnowsTheTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "time")
	defer last.Store(nil)
	synctest.Test(t, func(t *testing.T) {
		Agree(time.Now().Add(time.Hour).UnixMilli(), time.Now())
		ctx, cancel := context.WithTimeout(t.Context(), Tolerance)
		defer cancel()
		Keep(ctx, path)
		last.Store(nil)
		if Recall(path); time.Until(Now()).Round(time.Hour) != time.Hour {
			t.Errorf("after a restart it is %v ahead", time.Until(Now()))
		}

		left, _ := statefile.Load[note](path)
		left.At.Boot = "another"
		if err := statefile.Save(path, left); err != nil {
			t.Fatal(err)
		}
		last.Store(nil)
		if Recall(path); Agreed() {
			t.Error("it trusts the note of another boot")
		}
	})
}

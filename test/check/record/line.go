package record

import (
	"context"
	"fmt"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

const (
	// bequeaths has the nth of a line leave one file that stays, and overwrite one that all its ancestors wrote.
	// A run that a fault has cut off can do no harm beside its repetition.
	bequeaths = `seq %[1]d 9000 >new$$; mv new$$ kept%[1]d; seq %[1]d 200000 >new$$; mv new$$ latest; sync .`
	// inherits compares all that the first n have left.
	inherits = `for i in $(seq %[1]d); do seq $i 9000 | cmp - kept$i >&2; done; seq %[1]d 200000 | cmp - latest >&2`
)

// forkInLine replaces an actor by its fork until ctx ends. Each needs what all its removed ancestors stored, and each step is an errand.
func (r *Recorder) forkInLine(ctx context.Context) {
	var living string
	for n, tries := 1, 0; Sleep(ctx, 4*time.Second); tries++ {
		e := r.beginErrand(ctx, history.LineOfForks)
		e.name = fmt.Sprint(r.prefix, "-line-", tries)
		if !e.succeed(living, n) {
			_ = r.Discard(ctx, e.name) // The history says if it is stuck.
		} else if living != "" {
			living, n = e.name, n+1
		} else {
			living = e.name
		}
		e.end()
	}
}

// succeed makes the errand's actor the heir of the nth of a line, or with no parent its founder. It reports whether that actor exists.
func (e *errand) succeed(parent string, n int) bool {
	if parent == "" {
		return e.try("run", func(ctx context.Context) error {
			return errOf(e.r.api.Run(ctx, &v1.Spec{Name: e.name, Args: []string{"sh", "-c", rests}, MemoryBytes: 128 << 20, DiskBytes: 256 << 20}, "", nil))
		})
	}
	e.shell(parent, fmt.Sprintf(bequeaths, n))
	if !e.try("fork", func(ctx context.Context) error { return errOf(e.r.api.Fork(ctx, parent, e.name, 0)) }) {
		return false
	}
	_ = e.r.Discard(e.ctx, parent) // The history says if it is stuck.
	e.fsck(e.name)
	e.shell(e.name, fmt.Sprintf(inherits, n))
	return true
}

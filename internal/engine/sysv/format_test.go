package sysv_test

import (
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// A worker of the release before sets the limits first, and then cannot make the objects.
func TestOnlyObjectsBeyondTheirLimitsNeedFormat4(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out, lines := a.StartC("testdata/beyond.c"), 0
	expect := func(name, value string, want bool) {
		out.Send(name + " " + value + "\n")
		lines++
		out.ExpectCount("set\n", lines)
		if needs := slices.Contains(a.Cut().Needs.VDSO, "stet_format_4"); needs != want {
			t.Errorf("with %s at %s, the need for format 4 is %t", name, value, needs)
		}
	}
	for _, limit := range []struct{ name, low, enough string }{
		{"kernel/msgmax", "99", "100"},
		{"kernel/msgmnb", "149", "150"},
		{"kernel/sem", "4 8 6 2", "5 8 6 2"},
		{"kernel/sem", "5 7 6 2", "5 8 6 2"},
		{"kernel/sem", "5 8 3 2", "5 8 6 2"},
		{"kernel/sem", "5 8 6 1", "5 8 6 2"},
		{"fs/mqueue/queues_max", "1", "2"},
	} {
		expect(limit.name, limit.low, true)
		expect(limit.name, limit.enough, false)
	}
}

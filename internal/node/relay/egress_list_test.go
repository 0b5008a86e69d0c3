package relay

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"
)

func TestAnEgressNodeThatStopsLeavesItsSuccessorUnderTheSameName(t *testing.T) {
	l := newEgressList(t.Context(), []string{"egress.example:1"}, nil)
	l.lookupHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "127.0.0.2"}, nil }
	l.shun("127.0.0.1:1", ErrLater)
	for _, when := range []string{"at first", "while the name server is down"} {
		if got, want := l.candidates(), []string{"127.0.0.2:1"}; !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", when, got, want)
		}
		l.lookupHost = func(context.Context, string) ([]string, error) { return nil, errors.New("no answer") }
		l.lookedUp = time.Time{}
	}
}

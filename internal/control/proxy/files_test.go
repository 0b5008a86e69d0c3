package proxy

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
)

func TestARememberedExitCodeStandsOnlyForAChange(t *testing.T) {
	ran := connect.NewError(connect.CodeAlreadyExists, errors.New("it has run"))
	ran.Meta().Set(wire.ExitCode, "0")
	if err := (&script{changes: true}).outcome(0, ran); err != nil {
		t.Errorf("a change gave %v", err)
	}
	if err := (&script{}).outcome(0, ran); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a read gave %v", err)
	}
}

func TestAListingHasABoundedCostWhateverTheActorPrints(t *testing.T) {
	const record = "81a4/0/1/0/0/root/root/x/0/./f//\n"
	long := strings.Repeat("d", 256<<10)
	for name, output := range map[string]string{
		"directory":  "/\x00/" + long + "\x00\x00\x00" + record,
		"paths":      "/\x00/" + long[:8000] + "\x00\x00\x00" + strings.Repeat(record, 20_000),
		"target":     "/\x00/\x00" + long + "\x00\x00" + strings.Repeat(record, 3000),
		"metadata":   "/\x00/\x00\x00# file: ./f\nuser.stet.k=" + strings.Repeat("64", len(long)) + "\n\x00" + strings.Repeat(record, 3000),
		"attributes": "/\x00/\x00\x00" + strings.Repeat("# file: a\n", 1<<20) + "\x00" + record,
		"records":    "/\x00/\x00\x00\x00" + strings.Repeat(record, 400_000),
	} {
		if found, err := parseStats(output, new(listings).open(t.Context(), "t")); err == nil {
			t.Errorf("with too much in %s, it gave %d files", name, len(found))
		}
	}
	if found, err := parseStats("/\x00/app\x00\x00\x00"+strings.Repeat(record, 150_000), new(listings).open(t.Context(), "t")); len(found) != 150_000 {
		t.Errorf("a large directory gave %v", err)
	}
}

func TestATenantsLargeListingsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l listings
		try := func(tenant string, bytes int) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return l.open(ctx, tenant)(bytes)
		}
		ctx, answered := context.WithCancel(t.Context())
		defer answered()
		for range largeListings {
			_ = l.open(ctx, "a")(maxListing)
		}
		if try("a", maxListing) == nil || try("a", 100) != nil || try("b", maxListing) != nil {
			t.Error("the wrong listings wait")
		}
		if answered(); try("a", maxListing) != nil {
			t.Error("a place is not given back")
		}
	})
}

func TestAPursuitLastsWhileItIsServedAndNotWhileItIsCutOff(t *testing.T) {
	for failure, want := range map[error]connect.Code{errors.New("broken"): 0, os.ErrDeadlineExceeded: connect.CodeUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			p, began := pursuit{proxy: New(Config{Leader: &scriptHost{}}), lasting: true}, time.Now()
			var err error
			for over := false; !over && time.Since(began) < 10*request.Patience; {
				over, err = p.attempt(t.Context(), func() error { time.Sleep(3 * time.Second); return failure })
			}
			if want == 0 && err != nil || want != 0 && (connect.CodeOf(err) != want || time.Since(began) > 2*cutOffAfter) {
				t.Errorf("attempts that give %q end after %v with %v", failure, time.Since(began), err)
			}
		})
	}
}

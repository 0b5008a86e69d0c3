package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/host/fileop"
)

func TestARememberedExitCodeStandsOnlyForAChange(t *testing.T) {
	ran := connect.NewError(connect.CodeAlreadyExists, errors.New("it has run"))
	ran.Meta().Set(wire.ExitCode, "0")
	if err := (&fileCall{changes: true}).outcome(0, ran); err != nil {
		t.Errorf("a change gave %v", err)
	}
	if err := (&fileCall{}).outcome(0, ran); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a read gave %v", err)
	}
}

func TestAListingHasABoundedCostWhateverTheActorPrints(t *testing.T) {
	fields := func(texts ...string) (all string) {
		for _, text := range texts {
			all += string(binary.LittleEndian.AppendUint32(nil, uint32(len(text)))) + text
		}
		return all
	}
	file := fields(string(make([]byte, 56)), "/f", "root", "root")
	record, long := file+fields(""), strings.Repeat("d", 256<<10)
	var attributes strings.Builder
	for n := range 1 << 20 {
		attributes.WriteString(fields(strconv.Itoa(n), ""))
	}
	for name, output := range map[string]string{
		"directory":  fields("/"+long, "") + record,
		"paths":      fields("/"+long[:8000], "") + strings.Repeat(record, 20_000),
		"target":     fields("/", long) + strings.Repeat(record, 3000),
		"metadata":   fields("/", "") + strings.Repeat(file+fields("k", long, ""), 200),
		"attributes": fields("/", "") + file + attributes.String() + fields(""),
		"records":    fields("/", "") + strings.Repeat(record, 400_000),
	} {
		if found, err := parseListing([]byte(output), new(listings).open(t.Context(), "t")); err == nil {
			t.Errorf("with too much in %s, it gave %d files", name, len(found))
		}
	}
	large := fields("/app", "") + strings.Repeat(record, 150_000)
	if found, err := parseListing([]byte(large), new(listings).open(t.Context(), "t")); len(found) != 150_000 || err != nil || len(large) > maxListing {
		t.Errorf("a large directory gave %v", err)
	}
}

// These keys are from the texts of version 4's scripts.
func TestAChangeHasTheKeyThatEveryReleaseGivesIt(t *testing.T) {
	for kind, want := range map[fileop.Kind]string{
		fileop.MakeDir: "818365660d13437f2b1174fc0c2d9f79",
		fileop.Rename:  "11bfe15a7eef01dac80b12288e70e2a5",
		fileop.Remove:  "6747369b18f87af2a071e0195a0a4341",
		fileop.Write:   "89902641abe4cb453c4660b2f08a1f4b",
	} {
		if got, err := FileKey(kind, &v1.FileRequest{Name: "a", Path: "f", RequestId: "r"}); got != want {
			t.Errorf("%s has the key %s, want %s: %v", kind, got, want, err)
		}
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
			p, began := pursuit{proxy: New(Config{Leader: &commandHost{}}), lasting: true}, time.Now()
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

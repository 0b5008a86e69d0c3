package tunnel_test

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestAnActorHasOnlyItsShareOfStreamsWhoseReaderIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places := &fair.Places{Total: 4}
		// send returns the receiver's pipe, which has read nothing.
		send := func(actor string, size int, wantReset bool) *tunnel.Pipe {
			t.Helper()
			from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(tunnel.WithBacklogs(t.Context(), places, fair.Lone(actor)))
			go from.Write(make([]byte, size)) //nolint:errcheck // It may be reset.
			go func() {
				defer to.Reset()
				_, _ = session(t.Context(), from, to, plenty, plenty)
			}()
			if synctest.Wait(); (to.Context().Err() != nil) != wantReset {
				t.Errorf("a stream of %s with %d unread bytes has ended with %v", actor, size, to.Context().Err())
			}
			return to
		}
		first, second := send("greedy", tunnel.Window, false), send("greedy", tunnel.Window, false)
		send("greedy", tunnel.Window, true)
		send("greedy", 1000, false)
		send("other", tunnel.Window, false)
		if _, err := io.ReadFull(first, make([]byte, tunnel.Window)); err != nil {
			t.Error(err)
		}
		second.Reset()
		if synctest.Wait(); places.Used() != 1 {
			t.Errorf("%d places are taken once one reader has caught up and one has gone, want 1", places.Used())
		}
	})
}

func TestAPipeWithoutAPlaceKeepsLittleAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places := &fair.Places{Total: 2}
		for _, want := range []uint64{tunnel.Window, tunnel.Window / 8} {
			from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(t.Context())
			from.Share(places, fair.Lone("greedy"))
			go from.Write(make([]byte, 2*tunnel.Window)) //nolint:errcheck // Its reader counts.
			synctest.Wait()
			if kept, _ := from.Await(t.Context(), 0); kept != want {
				t.Errorf("it keeps %d bytes, want %d", kept, want)
			}
			go session(t.Context(), from, to, plenty, plenty) //nolint:errcheck // It ends with the test.
			if _, err := io.ReadFull(to, make([]byte, 2*tunnel.Window)); err != nil {
				t.Error(err)
			}
			t.Cleanup(func() {
				if synctest.Wait(); places.Used() != 0 {
					t.Error("a pipe that is reset keeps its place")
				}
			})
		}
	})
}

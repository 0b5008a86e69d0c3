package tunnel_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// A buffered connection takes each write at once, as a kernel's does while it has room.
type buffered struct {
	net.Conn
	writes chan []byte
}

func (b buffered) Write(p []byte) (int, error) {
	b.writes <- bytes.Clone(p)
	return len(p), nil
}

func (b buffered) drain(ctx context.Context) {
	for {
		select {
		case p := <-b.writes:
			_, _ = b.Conn.Write(p) // Its reader learns of a failure.
		case <-ctx.Done():
			return
		}
	}
}

// The acknowledgments that it needs to go on writing come after the bytes that it has yet to read.
func TestAPeerMayWriteMuchBeforeItReads(t *testing.T) {
	for name, places := range map[string]*fair.Places{"with a place": {Total: 2}, "without": {}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				eager, late := tunnel.NewPipe(t.Context()), tunnel.NewPipe(tunnel.WithBacklogs(t.Context(), places, fair.Lone("busy")))
				if _, err := eager.Write(make([]byte, tunnel.Window)); err != nil {
					t.Fatal(err)
				}
				go io.Copy(io.Discard, eager) //nolint:errcheck // It ends with the test.
				near, far := net.Pipe()
				out := buffered{near, make(chan []byte, 1000)}
				go out.drain(t.Context())
				go tunnel.Run(eager.Context(), eager, out, 0) //nolint:errcheck // So does this.
				go func() {
					defer late.Reset()
					_ = tunnel.Run(late.Context(), late, far, 0)
				}()
				synctest.Wait()
				if n, err := late.Write(make([]byte, 2*tunnel.Window)); err != nil {
					t.Errorf("its write has ended after %d KiB: %v", n>>10, err)
				}
			})
		})
	}
}

func TestAStreamWithoutAPlaceGetsItsBytesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(tunnel.WithBacklogs(t.Context(), &fair.Places{}, fair.Lone("busy")))
		sent := make([]byte, 16*tunnel.Window)
		_, _ = rand.Read(sent)
		go func() {
			_, _ = from.Write(sent) // Its reader counts.
			_ = from.CloseWrite()
		}()
		synctest.Wait()
		near, far := net.Pipe()
		in := &counted{Conn: far}
		go tunnel.Run(from.Context(), from, near, 0) //nolint:errcheck // It ends with the test.
		go tunnel.Run(to.Context(), to, in, 0)       //nolint:errcheck // So does this.
		got := make([]byte, len(sent))
		for piece := range slices.Chunk(got, tunnel.Window/8) {
			time.Sleep(time.Hour)
			if _, err := io.ReadFull(to, piece); err != nil {
				t.Fatal(err)
			}
		}
		if rest, err := io.ReadAll(to); err != nil || len(rest) > 0 || !bytes.Equal(got, sent) {
			t.Errorf("other bytes have arrived, and then %d more and %v", len(rest), err)
		}
		if carried := int(in.read.Load()); carried < len(sent)+tunnel.Window/2 || carried > len(sent)*5/4 {
			t.Errorf("%d bytes were sent for %d, want some of them twice", carried, len(sent))
		}
	})
}

func TestStreamsThatCanRewindTakeOnlyTheirShareOfPlacesAndGiveThemBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places := &fair.Places{Total: 4}
		var all []*tunnel.Pipe
		for i, actor := range []string{"greedy", "greedy", "greedy", "other"} {
			from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(tunnel.WithBacklogs(t.Context(), places, fair.Lone(actor)))
			_, _ = from.Write(make([]byte, tunnel.Window)) // Its reader counts.
			join(t, from, to, true)
			all = append(all, to)
			if time.Sleep(time.Hour); places.Used() != []int{1, 2, 2, 3}[i] {
				t.Errorf("%d streams have %d places", i+1, places.Used())
			}
		}
		for _, to := range all {
			if _, err := io.ReadFull(to, make([]byte, tunnel.Window)); err != nil {
				t.Error(err)
			}
		}
		if synctest.Wait(); places.Used() != 0 {
			t.Errorf("%d places are taken once all have caught up", places.Used())
		}
	})
}

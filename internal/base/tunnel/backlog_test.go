package tunnel_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// An earlier connection's frames lack the flag which says that their sender can rewind, as those of 3e6ac60 do.
type earlier struct{ net.Conn }

func (e earlier) Write(frame []byte) (int, error) {
	frame = bytes.Clone(frame)
	frame[1] &^= 2
	return e.Conn.Write(frame)
}

// join runs a stream until it ends, and then resets the receiver.
func join(t *testing.T, from, to *tunnel.Pipe, rewinds bool) {
	near, far := net.Pipe()
	if !rewinds {
		near = earlier{near}
	}
	go tunnel.Run(t.Context(), from, near, 0) //nolint:errcheck // It ends with the test.
	go func() {
		defer to.Reset()
		_ = tunnel.Run(to.Context(), to, far, 0)
	}()
}

func TestAnActorHasOnlyItsShareOfStreamsWhoseReaderIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places := &fair.Places{Total: 4}
		// send returns the receiver's pipe, which has read nothing for over two minutes.
		send := func(actor string, size int, wantReset bool) *tunnel.Pipe {
			t.Helper()
			from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(tunnel.WithBacklogs(t.Context(), places, fair.Lone(actor)))
			go from.Write(make([]byte, size)) //nolint:errcheck // It may be reset.
			join(t, from, to, false)
			if time.Sleep(121 * time.Second); (to.Context().Err() != nil) != wantReset {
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

// Others have all of its actor's places, as when a thousand slow clients download, or all catch up after a move.
func TestAStreamWithoutAPlaceLosesNothingWhileItsReaderGoesOn(t *testing.T) {
	for name, pause := range map[string]time.Duration{"prompt": 0, "slow": 10 * time.Second, "frozen for long": 110 * time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(tunnel.WithBacklogs(t.Context(), &fair.Places{}, fair.Lone("busy")))
				sent, got := make([]byte, 4*tunnel.Window), make([]byte, 4*tunnel.Window)
				_, _ = rand.Read(sent)
				go from.Write(sent) //nolint:errcheck // Its reader counts.
				synctest.Wait()
				join(t, from, to, false)
				for piece := range slices.Chunk(got, tunnel.Window/4) {
					time.Sleep(pause)
					if _, err := io.ReadFull(to, piece); err != nil {
						t.Fatal(err)
					}
				}
				if !bytes.Equal(got, sent) {
					t.Error("other bytes have arrived")
				}
			})
		})
	}
}

// A counted connection knows how many bytes were read from it.
type counted struct {
	net.Conn
	read atomic.Int64
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestAStreamTakesLittleUntilAPlaceIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places := &fair.Places{Total: 2}
		free := places.Try("busy")
		from, to := tunnel.NewPipe(t.Context()), tunnel.NewPipe(tunnel.WithBacklogs(t.Context(), places, fair.Lone("busy")))
		if _, err := from.Write(make([]byte, tunnel.Window)); err != nil {
			t.Fatal(err)
		}
		near, far := net.Pipe()
		in := &counted{Conn: far}
		go tunnel.Run(from.Context(), from, earlier{near}, 0) //nolint:errcheck // It ends with the test.
		go tunnel.Run(to.Context(), to, in, 0)                //nolint:errcheck // So does this.
		// The pipe has one frame, and the session another.
		if time.Sleep(time.Minute); in.read.Load() > tunnel.Window/2+4<<10 {
			t.Errorf("it has taken %d bytes without a place", in.read.Load())
		}
		free()
		if time.Sleep(time.Hour); in.read.Load() < tunnel.Window || places.Used() != 1 || to.Context().Err() != nil {
			t.Errorf("then it has taken %d bytes and %d places, and has ended with %v", in.read.Load(), places.Used(), to.Context().Err())
		}
	})
}

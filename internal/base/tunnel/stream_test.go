package tunnel_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// A flaky connection breaks in the middle of a write, after so many bytes.
type flaky struct {
	net.Conn
	left int
}

func (f *flaky) Write(p []byte) (int, error) {
	if f.left -= len(p); f.left >= 0 {
		return f.Conn.Write(p)
	}
	n, _ := f.Conn.Write(p[:max(len(p)+f.left, 0)])
	f.Close()
	return n, io.ErrClosedPipe
}

// session runs both sides once.
func session(ctx context.Context, a, b *tunnel.Pipe, budgetA, budgetB int) (errA, errB error) {
	near, far := net.Pipe()
	var other sync.WaitGroup
	other.Go(func() { errB = tunnel.Run(b.Context(), b, &flaky{far, budgetB}, 0) })
	errA = tunnel.Run(ctx, a, &flaky{near, budgetA}, 0)
	other.Wait()
	return errA, errB
}

const plenty = 1 << 40

func TestBrokenSessionsLoseAndRepeatNothing(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				ctx := t.Context()
				if seed >= 20 {
					ctx = tunnel.WithBacklogs(ctx, &fair.Places{}, fair.Lone("without a place"))
				}
				a, b := tunnel.NewPipe(ctx), tunnel.NewPipe(ctx)
				var users sync.WaitGroup
				for i, pipes := range [][2]*tunnel.Pipe{{a, b}, {b, a}} {
					want, step := make([]byte, random.IntN(3*tunnel.Window)), 1+random.IntN(100_000)
					_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(i)}).Read(want)
					users.Go(func() {
						for rest := want; len(rest) > 0; rest = rest[min(step, len(rest)):] {
							if _, err := pipes[0].Write(rest[:min(step, len(rest))]); err != nil {
								t.Error(err)
							}
						}
						_ = pipes[0].CloseWrite()
					})
					stall := time.Duration(random.IntN(2)) * time.Minute
					users.Go(func() {
						time.Sleep(stall)
						if got, err := io.ReadAll(pipes[1]); err != nil || !bytes.Equal(got, want) {
							t.Errorf("got %d bytes and %v, want the %d that were written", len(got), err, len(want))
						}
					})
				}
				for {
					errA, errB := session(a.Context(), a, b, random.IntN(400_000), random.IntN(400_000))
					if errors.Is(errA, tunnel.ErrReset) || errors.Is(errB, tunnel.ErrReset) {
						t.Fatal(errA, errB)
					} else if errA == nil || errB == nil {
						break
					}
					time.Sleep(time.Second)
				}
				users.Wait()
			})
		})
	}
}

func TestPeerIsToldWhy(t *testing.T) {
	for _, cause := range []error{tunnel.ErrPaused, tunnel.ErrReset} {
		synctest.Test(t, func(t *testing.T) {
			a, b := tunnel.NewPipe(t.Context()), tunnel.NewPipe(t.Context())
			go a.Write(make([]byte, 4*tunnel.Window)) //nolint:errcheck // Nobody reads it, so the window is full.
			ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second, cause)
			defer cancel()
			if errA, errB := session(ctx, a, b, plenty, plenty); !errors.Is(errA, cause) || !errors.Is(errB, cause) {
				t.Errorf("got %v and %v, want %v at both sides", errA, errB, cause)
			}
		})
	}
}

func TestWritingToAClosedPipeIsReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := tunnel.NewPipe(t.Context()), tunnel.NewPipe(t.Context())
		fmt.Fprint(a, "last words")
		a.Close()
		fmt.Fprint(b, "too late")
		if _, err := session(a.Context(), a, b, plenty, plenty); !errors.Is(err, tunnel.ErrReset) {
			t.Errorf("got %v, want a reset", err)
		}
		if got, err := io.ReadAll(b); string(got) != "last words" || err != nil {
			t.Errorf("got %q and %v, want all that was written before the close", got, err)
		}
	})
}

func TestOnlyASilentPeerFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silence = time.Second
		near, far := net.Pipe()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go tunnel.Run(ctx, tunnel.NewPipe(ctx), unclosable{far}, silence) //nolint:errcheck // It plays a host that dies.
		began := time.Now()
		err := tunnel.Run(t.Context(), tunnel.NewPipe(t.Context()), near, silence)
		if took := time.Since(began); err == nil || took < time.Minute || took > time.Minute+2*silence {
			t.Errorf("got %v after %v, want a failure about %v after the peer's", err, took, silence)
		}
	})
}

type unclosable struct{ net.Conn }

func (unclosable) Close() error { return nil }

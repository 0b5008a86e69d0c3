package front

import (
	"context"
	"io"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
)

func TestTheLeaderIsAskedOnceForAllCallsWithOneToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		var revoked atomic.Bool
		tokens := &tokensInUse{check: func(_ context.Context, secret string) error {
			if asked.Add(1); secret == "busy" && revoked.Load() {
				return rpc.Errorf(connect.CodeUnauthenticated, "revoked")
			}
			return rpc.Errorf(connect.CodeUnavailable, "no leader")
		}}
		var dones []func()
		call := func(secret string) context.Context {
			ctx, cancel := context.WithCancelCause(t.Context())
			_, done := tokens.use(secret, cancel)
			dones = append(dones, done)
			return ctx
		}
		var calls []context.Context
		for range 1000 {
			calls = append(calls, call("busy"))
		}
		other := call("other")
		dones[0]() // The first has left, and the others are still watched.
		if time.Sleep(recheck * 3 / 2); asked.Load() != 2 || calls[1].Err() != nil {
			t.Errorf("the leader was asked %d times of two tokens, and a call has ended with %v", asked.Load(), calls[1].Err())
		}
		revoked.Store(true)
		time.Sleep(time.Second) // Half of what is promised.
		for _, ctx := range calls[1:] {
			if connect.CodeOf(context.Cause(ctx)) != connect.CodeUnauthenticated {
				t.Fatalf("a call with a revoked token has the cause %v", context.Cause(ctx))
			}
		}
		if other.Err() != nil {
			t.Error("a call with another token has ended")
		}
		for _, done := range dones[1:] {
			done()
		}
		if len(tokens.bySecret) > 0 {
			t.Errorf("%d tokens are still watched", len(tokens.bySecret))
		}
	})
}

func TestACallPassesNothingWhileItsTokenIsUnconfirmed(t *testing.T) {
	for outage, passes := range map[time.Duration]bool{unconfirmedLimit / 2: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			tokens := &tokensInUse{check: func(context.Context, string) error {
				if time.Since(began) < outage {
					return rpc.Errorf(connect.CodeUnavailable, "no leader")
				}
				return nil
			}}
			ctx, cancel := context.WithCancelCause(t.Context())
			token, done := tokens.use("secret", cancel)
			defer done()
			call := &vouchedCall{ResponseWriter: httptest.NewRecorder(), ReadCloser: io.NopCloser(strings.NewReader("input")), token: token}
			time.Sleep(vouchedFor + time.Millisecond)
			for _, move := range []func([]byte) (int, error){call.Read, call.Write} {
				go func() {
					if n, _ := move(make([]byte, 1)); n > 0 != passes || passes && time.Since(began) < outage {
						t.Errorf("%d bytes passed %v into an outage of %v", n, time.Since(began), outage)
					}
				}()
			}
			if time.Sleep(time.Minute); (ctx.Err() == nil) != passes {
				t.Errorf("in an outage of %v the call has ended with %v", outage, ctx.Err())
			}
		})
	}
}

package front

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/timers"
)

// A call may outlast its token by two seconds. Recheck leaves most of those for the leader's answer.
const recheck = 500 * time.Millisecond

// tokensInUse ends the calls whose token is revoked. It asks the leader once for all that have one token. Goroutines may share it.
type tokensInUse struct {
	check func(ctx context.Context, secret string) error

	mu       sync.Mutex
	bySecret map[string]*tokenInUse
}

type tokenInUse struct {
	// valid ends with the refusal as its cause, or when no call is left.
	valid context.Context
	end   context.CancelCauseFunc
	calls int
}

// use calls end with the refusal if the token, which has just been found valid, is revoked before done is called.
func (u *tokensInUse) use(secret string, end context.CancelCauseFunc) (done func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	t := u.bySecret[secret]
	if t == nil || t.valid.Err() != nil {
		t = &tokenInUse{}
		t.valid, t.end = context.WithCancelCause(context.Background())
		if u.bySecret == nil {
			u.bySecret = map[string]*tokenInUse{}
		}
		u.bySecret[secret] = t
		go u.watch(t, secret)
	}
	t.calls++
	stop := context.AfterFunc(t.valid, func() { end(context.Cause(t.valid)) })
	return func() {
		stop()
		u.mu.Lock()
		defer u.mu.Unlock()
		if t.calls--; t.calls == 0 {
			if t.end(nil); u.bySecret[secret] == t {
				delete(u.bySecret, secret)
			}
		}
	}
}

func (u *tokensInUse) watch(t *tokenInUse, secret string) {
	for timers.Sleep(t.valid, recheck) == nil {
		if err := u.check(t.valid, secret); connect.CodeOf(err) == connect.CodeUnauthenticated {
			t.end(err)
		}
	}
}

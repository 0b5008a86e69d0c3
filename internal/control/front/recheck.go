package front

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// A call may outlast its token by vouchedFor. Recheck leaves most of that for the leader's answer.
	vouchedFor, recheck = 2 * time.Second, 500 * time.Millisecond
	// Past vouchedFor a call passes no bytes, and past unconfirmedLimit it ends. In between it outlives an election.
	unconfirmedLimit = 20 * time.Second
)

var errUnconfirmed = connect.NewError(connect.CodeUnavailable, errors.New("no leader confirms that the token is still valid: try again"))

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
	// confirmed is when a leader last found the token valid.
	confirmed atomic.Pointer[time.Time]
}

func (t *tokenInUse) unconfirmedFor() time.Duration { return time.Since(*t.confirmed.Load()) }

// await returns nil once the token has been confirmed within vouchedFor.
func (t *tokenInUse) await() error {
	for t.unconfirmedFor() > vouchedFor {
		if timers.Sleep(t.valid, recheck/10) != nil {
			return context.Cause(t.valid)
		}
	}
	return nil
}

// A vouchedCall is the writer and the body of a call, which pass bytes only while its token is confirmed.
type vouchedCall struct {
	http.ResponseWriter
	io.ReadCloser
	token *tokenInUse
	// refuses says that the answer is an error, which need not wait.
	refuses bool
	// cut is why a write was dropped. No later one may take its place in the stream.
	cut error
}

func (c *vouchedCall) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	if refusal := c.token.await(); refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (c *vouchedCall) WriteHeader(status int) {
	c.refuses = status >= http.StatusBadRequest
	c.ResponseWriter.WriteHeader(status)
}

func (c *vouchedCall) Write(p []byte) (int, error) {
	if c.cut == nil && !c.refuses && c.token.valid.Err() == nil { // A call that has ended only says why.
		c.cut = c.token.await()
	}
	if c.cut != nil {
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // That resets the stream, unless it is closed.
		return 0, c.cut
	}
	return c.ResponseWriter.Write(p)
}

// Unwrap is for [http.ResponseController].
func (c *vouchedCall) Unwrap() http.ResponseWriter { return c.ResponseWriter }

// use calls end with the refusal if the token, which has just been found valid, is revoked before done is called.
func (u *tokensInUse) use(secret string, end context.CancelCauseFunc) (_ *tokenInUse, done func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	t := u.bySecret[secret]
	if t == nil || t.valid.Err() != nil {
		t = &tokenInUse{}
		t.confirmed.Store(new(time.Now()))
		t.valid, t.end = context.WithCancelCause(context.Background())
		if u.bySecret == nil {
			u.bySecret = map[string]*tokenInUse{}
		}
		u.bySecret[secret] = t
		go u.watch(t, secret)
	} else {
		t.confirmed.Store(new(time.Now()))
	}
	t.calls++
	stop := context.AfterFunc(t.valid, func() { end(context.Cause(t.valid)) })
	return t, func() {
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
		ctx, cancel := context.WithTimeout(t.valid, unconfirmedLimit/4)
		switch err := u.check(ctx, secret); {
		case err == nil:
			t.confirmed.Store(new(time.Now()))
		case connect.CodeOf(err) == connect.CodeUnauthenticated:
			t.end(err)
		case t.unconfirmedFor() > unconfirmedLimit:
			t.end(errUnconfirmed)
		}
		cancel()
	}
}

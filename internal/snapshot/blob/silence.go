package blob

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// mostSilence is how long a request outside [Retry] may move no byte. It is what the last attempt of a small call gets inside.
const mostSilence = mostStretch * attemptTime

var errSilence = fmt.Errorf("the store has been silent for %v: %w", mostSilence, context.DeadlineExceeded)

type timedKey struct{}

// timed is [context.WithTimeout], for calls whose silence needs no other bound.
func timed(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithValue(ctx, timedKey{}, true), limit)
}

// doUnlessSilent makes a request, and gives it up once neither its body nor its answer has moved for mostSilence.
func doUnlessSilent(req *http.Request, do func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	if req.Context().Value(timedKey{}) != nil {
		return do(req)
	}
	ctx, cancel := context.WithCancelCause(req.Context())
	w := &silenceWatch{ctx: ctx, cancel: cancel, timer: time.AfterFunc(mostSilence, func() { cancel(errSilence) })}
	req = req.WithContext(ctx)
	if req.ContentLength > 0 {
		req.Body = watchedBody{req.Body, w}
	}
	resp, err := do(req)
	if err != nil {
		defer w.end()
		return nil, w.explain(err)
	}
	w.timer.Reset(mostSilence)
	resp.Body = watchedAnswer{watchedBody{resp.Body, w}}
	return resp, nil
}

// A silenceWatch times one request.
type silenceWatch struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
}

func (w *silenceWatch) end() {
	w.timer.Stop()
	w.cancel(nil)
}

// explain names the silence in place of the cancellation that it has caused.
func (w *silenceWatch) explain(err error) error {
	if err != nil && context.Cause(w.ctx) == errSilence { //nolint:errorlint // It is this very value.
		return errSilence
	}
	return err
}

// A watchedBody counts each read as progress.
type watchedBody struct {
	io.ReadCloser
	watch *silenceWatch
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.watch.timer.Reset(mostSilence)
	return n, b.watch.explain(err)
}

// A watchedAnswer ends the watch when it is closed.
type watchedAnswer struct{ watchedBody }

func (a watchedAnswer) Close() error {
	defer a.watch.end()
	return a.ReadCloser.Close()
}

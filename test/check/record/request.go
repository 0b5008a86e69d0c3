package record

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

// An answer is what came of a request through the gateway.
type answer struct {
	history.Reply
	Lineage []history.Instance
	Claim   *history.Claim

	status      int
	undelivered bool
}

// send makes one request, and returns an error unless the witness answered.
func (r *Recorder) send(ctx context.Context, method, url string) (got answer, err error) {
	req, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return got, err
	}
	res, err := r.web.Do(req)
	if err != nil {
		return got, err
	}
	defer res.Body.Close()
	got.status, got.undelivered = res.StatusCode, res.Header.Get("Stet-Delivered") == "no"
	data, err := io.ReadAll(res.Body)
	if err != nil {
		return got, err
	}
	if res.StatusCode != http.StatusOK {
		return got, fmt.Errorf("%s: %.200q", res.Status, data)
	}
	if err := json.Unmarshal(data, &got); err != nil {
		got.Bad = "its reply is garbled: " + err.Error()
	}
	return got, nil
}

// write sends the next request.
func (a *actor) write(ctx context.Context) {
	timeout := requestTimeout
	if a.Kind == history.Sleeper {
		timeout = callTimeout
	}
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a.requests++
	start, claimed := a.r.Now(), false
	got, err := a.r.send(limited, http.MethodPost, fmt.Sprint(a.url, "/", a.requests))
	if err != nil && ctx.Err() != nil {
		return
	}
	a.r.note(start, func(s history.Span) {
		if got.status == http.StatusNotFound {
			a.Denials = append(a.Denials, s)
		}
		if err != nil {
			a.Misses = append(a.Misses, history.Miss{Span: s, Request: a.requests, Why: err.Error(), Abandoned: limited.Err() != nil, Undelivered: got.undelivered})
			return
		}
		got.Span, got.Request = s, a.requests
		for _, in := range got.Lineage {
			if _, known := a.Instances[in.Epoch]; !known {
				a.Instances[in.Epoch] = in
			}
			if in.Epoch == got.Epoch {
				a.hear(history.Word{Channel: history.ByAnswer, Epoch: in.Epoch, Generation: in.Generation})
			}
		}
		if claimed = got.Claim != nil && got.Claim.Generation > last(a.Claims).Generation; claimed {
			a.noteClaim(*got.Claim, s.End)
		}
		a.Replies = append(a.Replies, got.Reply)
	})
	if claimed || err == nil && a.Kind == history.DurableReplies {
		a.readHead(ctx)
	}
}

// noteClaim dates a claim from the last request that the program had when it asked. Precondition: r.mu is held.
func (a *actor) noteClaim(c history.Claim, heard time.Duration) {
	for _, r := range slices.Backward(a.Replies) {
		if r.Epoch < c.Epoch || r.Epoch == c.Epoch && r.Writes <= c.Writes {
			c.Start = r.Start
			break
		}
	}
	c.End = heard
	a.Claims = append(a.Claims, c)
}

// sometimes returns a loop that writes after rests of up to 1.2 s more than the least.
func (a *actor) sometimes(least time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		for ctx.Err() == nil {
			a.write(ctx)
			select {
			case <-a.wanted: // That was before this write.
			default:
			}
			select {
			case <-ctx.Done():
			case <-a.wanted:
			case <-time.After(least + rand.N(1200*time.Millisecond)):
			}
		}
	}
}

// want has the next of those writes sent at once.
func (a *actor) want() {
	select {
	case a.wanted <- struct{}{}:
	default:
	}
}

// fresh waits for the reply to a request that begins after the call. It returns the zero value if ctx ends.
func (a *actor) fresh(ctx context.Context) (reply history.Reply) {
	for since := a.r.Now(); reply.Start <= since; {
		if !Sleep(ctx, 10*time.Millisecond) {
			return history.Reply{}
		}
		a.r.note(0, func(history.Span) { reply = last(a.Replies) })
	}
	return reply
}

package request

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

const (
	// ClockPath tells another controller the leader's term, and how long that has lasted.
	ClockPath = "/stet/clock"
	// BeganHeader passes a call's start on, in those terms, so that its way to the leader adds no doubt.
	BeganHeader = "Stet-Began"
	// reconnectHeader asks the controller that passed a call on to end the caller's connection.
	reconnectHeader = "Stet-Reconnect"
)

// losslessCalls fail if work is lost during them.
var losslessCalls = []string{
	api.StetServiceCheckpointProcedure, api.StetServiceForkProcedure, api.StetServiceMoveProcedure,
	api.StetServiceSuspendProcedure, api.StetServiceDrainProcedure,
}

// ErrNotLeader refuses a call that has reached a controller which no longer leads.
var ErrNotLeader = rpc.Errorf(connect.CodeUnavailable, "the controllers are changing their leader: try again")

// A Clock is that of one term of a leader.
type Clock struct {
	Term  uint64
	Began time.Time
}

// ServeHTTP serves [ClockPath].
func (t Clock) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprintf(w, "%d %d", t.Term, time.Since(t.Began))
}

// PassStart returns the [BeganHeader] for a call that goes to the leader at address, or "" if that needs none.
func PassStart(ctx context.Context, peers *http.Client, address, procedure string) (string, error) {
	if !slices.Contains(losslessCalls, procedure) {
		return "", nil
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+ClockPath, nil)
	if err != nil {
		return "", err
	}
	asked := time.Now()
	res, err := peers.Do(req)
	if err != nil {
		return "", LeaderSilent(err)
	}
	defer res.Body.Close()
	var term uint64
	var lasted time.Duration
	if _, err := fmt.Fscan(io.LimitReader(res.Body, 64), &term, &lasted); err != nil || res.StatusCode != http.StatusOK {
		return "", ErrNotLeader
	}
	began := StartOf(ctx)
	return fmt.Sprintf("%d %d %d %s", term, lasted-time.Since(began.Earliest), lasted-asked.Sub(began.Latest), strconv.FormatBool(began.Timed)), nil
}

// TakeStart gives h the start of each call that another controller has passed on.
func (t Clock) TakeStart(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if passed := r.Header.Get(BeganHeader); passed != "" {
			var term uint64
			var earliest, latest time.Duration
			var timed bool
			if _, err := fmt.Sscan(passed, &term, &earliest, &latest, &timed); err != nil || term != t.Term {
				rpc.Refuse(w, r, ErrNotLeader)
				return
			}
			began := Start{t.Began.Add(earliest), t.Began.Add(latest), time.Now(), timed, rpc.Attempt(r.Header), setOnce(w, reconnectHeader, "1")}
			r = r.WithContext(context.WithValue(r.Context(), startKey{}, began))
		}
		h.ServeHTTP(w, r)
	})
}

// PassReconnect is the ModifyResponse of the proxy to the leader.
func PassReconnect(res *http.Response) error {
	if res.Header.Get(reconnectHeader) != "" {
		res.Header.Del(reconnectHeader)
		res.Header.Set("Connection", "close")
	}
	return nil
}

// LeaderSilent is the answer to a call that could not be passed on.
func LeaderSilent(err error) error {
	return rpc.Errorf(connect.CodeUnavailable, "the leading controller does not answer: %w", err)
}

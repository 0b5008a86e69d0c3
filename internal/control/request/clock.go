package request

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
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

// undatedCalls and undatedServices never report a loss of work, so the leader need not know when they began.
// They are the reads, and the nodes' own calls. Every other call is dated, at the cost of a round trip to the leader.
var (
	undatedCalls = []string{
		api.StetServiceListProcedure, api.StetServiceInspectProcedure, api.StetServiceHistoryProcedure, api.StetServiceListNodesProcedure,
		api.FeedServiceReadFeedProcedure, api.OverviewServiceOverviewProcedure, api.ImageServiceGetImageProcedure,
	}
	undatedServices = []string{api.ControlServiceName, api.RelayServiceName, api.GatewayServiceName}
)

// isDated takes the path of any request, such as one for metrics.
func isDated(path string) bool {
	service, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return strings.HasPrefix(service, "stet.v1.") && !slices.Contains(undatedServices, service) && !slices.Contains(undatedCalls, path)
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
	if !isDated(procedure) {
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

package controller

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

const (
	// clockPath tells another controller the leader's term, and how long that has lasted.
	clockPath = "/stet/clock"
	// beganHeader passes a call's start on, in those terms, so that its way to the leader adds no doubt.
	beganHeader = "Stet-Began"
	// reconnectHeader asks the controller that passed a call on to end the caller's connection.
	reconnectHeader = "Stet-Reconnect"
)

// losslessCalls fail if work is lost during them.
var losslessCalls = []string{
	api.StetServiceCheckpointProcedure, api.StetServiceForkProcedure, api.StetServiceMoveProcedure,
	api.StetServiceSuspendProcedure, api.StetServiceDrainProcedure,
}

// A callStart says between which readings of this machine's monotonic clock a call began. Its request may have
// been held up on its way for any time, but was sent after its connection was made.
type callStart struct {
	earliest, latest time.Time
	// arrived is when this request did.
	arrived time.Time
	// timed says that the caller tells for how long it has been trying, so that a repetition can narrow the span.
	timed bool
	// attempt is the number of this request among those of its call, or 0 if the caller does not say.
	attempt uint64
	// reconnect ends the caller's connection after the reply.
	reconnect func()
}

type (
	callStartKey struct{}
	// quietSinceKey holds a time before which a connection's next request was not sent.
	quietSinceKey struct{}
)

// startOf gives the zero value for a call of the controller's own.
func startOf(ctx context.Context) callStart {
	start, _ := ctx.Value(callStartKey{}).(callStart)
	return start
}

// noteConnection is a server's ConnContext. The kernel may have taken a connection long before this process did.
func noteConnection(ctx context.Context, c net.Conn) context.Context {
	made := time.Now()
	if raw, err := c.(*tls.Conn).NetConn().(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only on a connection that is closed.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				made = made.Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
			}
		})
	}
	return context.WithValue(ctx, quietSinceKey{}, &made)
}

// timeCalls tells h when each call began.
func timeCalls(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		quietSince := r.Context().Value(quietSinceKey{}).(*time.Time)
		waited, timed := rpc.Waited(r)
		now := time.Now()
		began := callStart{quietSince.Add(-waited), now.Add(-waited), now, timed, rpc.Attempt(r.Header), setOnce(w, "Connection", "close")}
		ctx := context.WithValue(r.Context(), bindingKey{}, newBinding(w, r))
		h.ServeHTTP(w, r.WithContext(context.WithValue(ctx, callStartKey{}, began)))
		if r.ProtoMajor == 1 { // Its requests take turns.
			*quietSince = time.Now()
		}
	})
}

// setOnce returns a function that sets a header of the reply, and that a call's goroutines may share.
func setOnce(w http.ResponseWriter, key, value string) func() {
	return sync.OnceFunc(func() { w.Header().Set(key, value) })
}

func (t *term) serveClock(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprintf(w, "%d %d", t.id, time.Since(t.start))
}

// passStart returns the beganHeader for a call that goes to the leader, or "" if that needs none.
func (s *server) passStart(ctx context.Context, l *leader, procedure string) (string, error) {
	if !slices.Contains(losslessCalls, procedure) {
		return "", nil
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+l.address+clockPath, nil)
	if err != nil {
		return "", err
	}
	asked := time.Now()
	res, err := s.peers.Do(req)
	if err != nil {
		return "", errLeaderSilent(err)
	}
	defer res.Body.Close()
	if res.StatusCode == http.StatusNotFound { // The leader is of the last release.
		return "", nil
	}
	var term uint64
	var lasted time.Duration
	if _, err := fmt.Fscan(io.LimitReader(res.Body, 64), &term, &lasted); err != nil || res.StatusCode != http.StatusOK {
		return "", errNotLeader
	}
	began := startOf(ctx)
	return fmt.Sprintf("%d %d %d %s", term, lasted-time.Since(began.earliest), lasted-asked.Sub(began.latest), strconv.FormatBool(began.timed)), nil
}

// takeStart gives h the start of each call that another controller has passed on.
func (t *term) takeStart(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if passed := r.Header.Get(beganHeader); passed != "" {
			var term uint64
			var earliest, latest time.Duration
			var timed bool
			if _, err := fmt.Sscan(passed, &term, &earliest, &latest, &timed); err != nil || term != t.id {
				rpc.Refuse(w, r, errNotLeader)
				return
			}
			began := callStart{t.start.Add(earliest), t.start.Add(latest), time.Now(), timed, rpc.Attempt(r.Header), setOnce(w, reconnectHeader, "1")}
			r = r.WithContext(context.WithValue(r.Context(), callStartKey{}, began))
		}
		h.ServeHTTP(w, r)
	})
}

// passReconnect is the ModifyResponse of the proxy to the leader.
func passReconnect(res *http.Response) error {
	if res.Header.Get(reconnectHeader) != "" {
		res.Header.Del(reconnectHeader)
		res.Header.Set("Connection", "close")
	}
	return nil
}

func errLeaderSilent(err error) error {
	return rpc.Errorf(connect.CodeUnavailable, "the leading controller does not answer: %w", err)
}

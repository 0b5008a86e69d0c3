package leader

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/placement"
)

func TestACallThatWaitsForOtherWorkEndsWithAMessageThoughNothingHoldsThatUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := make(chan struct{})
		close(open)
		starting := placement.Record{ID: "id", Phase: placement.Running, Spec: spec.Actor{Name: "a"}}
		leader := &Term{
			ctx: t.Context(), start: time.Now(), warm: open, usable: open, indexed: open, timer: time.NewTimer(0), indexVersion: version.Current,
			sched: placement.New(0, placement.Config{Index: placement.Index{Actors: []placement.Record{starting}}}), changes: map[string]chan struct{}{},
			epochs: epochLog{}, inFlight: map[uint64]context.CancelFunc{},
		}
		leader.notes = newNoter(leader, &index.Contents{})
		for name, call := range map[string]func(context.Context) error{
			"a call for its worker": func(ctx context.Context) error {
				_, err := leader.Routes().Locate(ctx, connect.NewRequest(&v1.LocateRequest{Id: "id"}))
				return err
			},
			"a checkpoint": func(ctx context.Context) error {
				_, err := leader.AwaitAwake(ctx, "id")
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
			err := call(ctx)
			cancel()
			if connect.CodeOf(err) != connect.CodeDeadlineExceeded || !strings.Contains(err.Error(), "a is starting, and an earlier operation") {
				t.Errorf("%s ends with %v", name, err)
			}
		}
	})
}

// Clients repeat a call without end if each attempt lasts and gets unavailable.
func TestAUsersCallDoesNotWaitForTheIndexWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &Term{ctx: t.Context(), start: time.Now(), warm: make(chan struct{}), indexed: make(chan struct{})}
		close(leader.warm)
		expect := func(procedure, message string, code connect.Code) {
			t.Helper()
			h := connect.NewUnaryHandler(procedure, func(ctx context.Context, _ *connect.Request[v1.LocateRequest]) (*connect.Response[v1.ListResponse], error) {
				return nil, leader.Informed(ctx)
			}, connect.WithInterceptors(leader.Interceptor()))
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, procedure, strings.NewReader(message))
			r.Header.Set("Content-Type", "application/json")
			h.ServeHTTP(w, r)
			if got := w.Body.String(); !strings.Contains(got, code.String()) || !strings.Contains(got, "comparing their index") {
				t.Errorf("after %v, %s gets %s, want %v", time.Since(leader.start), procedure, got, code)
			}
		}
		for range patience / storeTimeout {
			expect(api.StetServiceListProcedure, "{}", connect.CodeUnavailable)
		}
		expect(api.StetServiceListProcedure, "{}", connect.CodeDeadlineExceeded)
		expect(api.ControlServiceLocateProcedure, "{}", connect.CodeUnavailable)
		expect(api.ControlServiceLocateProcedure, `{"impatient": true}`, connect.CodeDeadlineExceeded)

		for procedure, code := range map[string]connect.Code{
			api.StetServiceDrainProcedure: connect.CodeDeadlineExceeded, api.ControlServiceWatchRoutesProcedure: connect.CodeUnavailable,
		} {
			h := connect.NewServerStreamHandler(procedure, func(ctx context.Context, _ *connect.Request[v1.DrainRequest], _ *connect.ServerStream[v1.DrainResponse]) error {
				return leader.Informed(ctx)
			}, connect.WithInterceptors(leader.Interceptor()))
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, procedure, strings.NewReader("\x00\x00\x00\x00\x02{}"))
			r.Header.Set("Content-Type", "application/connect+json")
			if h.ServeHTTP(w, r); !strings.Contains(w.Body.String(), code.String()) {
				t.Errorf("%s gets %q, want %v", procedure, w.Body, code)
			}
		}
	})
}

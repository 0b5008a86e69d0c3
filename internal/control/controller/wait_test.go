package controller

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
)

// Clients repeat a call without end if each attempt lasts and gets unavailable.
func TestAUsersCallDoesNotWaitForTheIndexWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &term{ctx: t.Context(), start: time.Now(), warm: make(chan struct{}), indexed: make(chan struct{})}
		close(leader.warm)
		expect := func(procedure string, code connect.Code) {
			t.Helper()
			h := connect.NewUnaryHandler(procedure, func(ctx context.Context, _ *connect.Request[v1.ListRequest]) (*connect.Response[v1.ListResponse], error) {
				return nil, leader.informed(ctx)
			}, connect.WithInterceptors(leader))
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, procedure, strings.NewReader("{}"))
			r.Header.Set("Content-Type", "application/json")
			h.ServeHTTP(w, r)
			if got := w.Body.String(); !strings.Contains(got, code.String()) || !strings.Contains(got, "comparing their index") {
				t.Errorf("after %v, %s gets %s, want %v", time.Since(leader.start), procedure, got, code)
			}
		}
		for range patience / storeTimeout {
			expect(api.StetServiceListProcedure, connect.CodeUnavailable)
		}
		expect(api.StetServiceListProcedure, connect.CodeDeadlineExceeded)
		expect(api.ControlServiceLocateProcedure, connect.CodeUnavailable)
	})
}

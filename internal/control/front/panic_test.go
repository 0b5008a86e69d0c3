package front

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/caller"
)

func TestACallThatPanicsGetsAFinalError(t *testing.T) {
	h := connect.NewUnaryHandler("/s/Call", func(context.Context, *connect.Request[v1.Build]) (*connect.Response[v1.Build], error) {
		panic("private")
	}, HandlerOptions)
	r, w := httptest.NewRequestWithContext(caller.With(t.Context(), caller.ID{Role: pki.Admin}), http.MethodPost, "/s/Call", strings.NewReader("{}")), httptest.NewRecorder()
	r.Header.Set("Content-Type", "application/json")
	h.ServeHTTP(w, r)
	if answer := w.Body.String(); !strings.Contains(answer, `"code":"internal"`) || strings.Contains(answer, "private") {
		t.Errorf("the answer is %s", answer)
	}
}

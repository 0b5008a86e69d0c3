package e2b

import (
	"cmp"
	"context"
	_ "embed"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

// oneToken is a leader that takes every token for the same.
type oneToken struct {
	stetv1connect.ControlServiceClient
}

func (oneToken) Authenticate(context.Context, *connect.Request[v1.AuthenticateRequest]) (*connect.Response[v1.AuthenticateResponse], error) {
	return connect.NewResponse(&v1.AuthenticateResponse{Tenant: "acme", TokenId: "1"}), nil
}

// A ServeMux cannot list its patterns.
//
//go:embed server.go
var routesSource string

func TestNoBodyIsReadBeyondItsTenantsShare(t *testing.T) {
	s := &Server{control: oneToken{}, share: func(w http.ResponseWriter, _ *http.Request, tenant string, _ http.Handler) {
		http.Error(w, tenant, http.StatusTooManyRequests)
	}}
	id := newName(address.SandboxPrefix) + "-" + strings.Repeat("0", 20)
	routes := regexp.MustCompile(`"(?:([A-Z]+) )?(/[^"]+)"(?::|, (answering)?)`).FindAllStringSubmatch(routesSource[strings.Index(routesSource, "NewServeMux"):], -1)
	if len(routes) < 36 {
		t.Fatalf("found only %d routes", len(routes))
	}
	for _, route := range routes {
		if route[3] != "" { // It is refused to all.
			continue
		}
		path, body, w := strings.ReplaceAll(route[2], "{id}", id), strings.NewReader("{"), httptest.NewRecorder()
		r := httptest.NewRequestWithContext(t.Context(), cmp.Or(route[1], http.MethodPost), path, body)
		if strings.HasPrefix(path, "/uploads/") { // Its URL is its only credential.
			r.URL.RawQuery = "token=1&until=99999999999&signature=" + tenant{s, "1"}.uploadSignature("{hash}", "99999999999")
		}
		r.Header.Set("X-Api-Key", "key")
		r.Header.Set("X-Access-Token", tenant{s, "1"}.accessToken(id))
		r.Header.Set(address.SandboxHeader, id)
		if s.routes().ServeHTTP(w, r); w.Body.String() != "acme\n" || body.Len() == 0 {
			t.Fatalf("%s: got %d %q, with %d bytes unread", path, w.Code, w.Body, body.Len())
		}
	}
}

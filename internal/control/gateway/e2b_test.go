package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/control/wire"
)

func TestACreationInDoubtIsNotRepeated(t *testing.T) {
	for path, want := range map[string]string{"/v2/sandboxes": "false", "/sandboxes/a/fork": "false", "/sandboxes/a/snapshots": "false", "/sandboxes/a/connect": ""} {
		w := httptest.NewRecorder()
		answerInDoubt(w, httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, nil), nil)
		if got := w.Header().Get("Should-Retry"); got != want {
			t.Errorf("%s has Should-Retry %q, want %q", path, got, want)
		}
	}
}

func TestADoubtDoesNotSayThatTheSandboxIsGone(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/health", nil)
	r.Header.Set(address.SandboxHeader, "a")
	if answerInDoubt(w, r, nil); w.Code != http.StatusInternalServerError {
		t.Errorf("the status is %d", w.Code)
	}
}

func TestASandboxsPublishedPortOpensWithoutAController(t *testing.T) {
	id := address.SandboxID{Name: "sbx" + strings.Repeat("a", address.NameDigits), Actor: strings.Repeat("1", 20), Secret: strings.Repeat("2", 20)}
	e := &e2bHosts{gateway: &gateway{routes: map[string]*route{id.Actor: {tokens: map[uint32]string{80: "token"}, sandboxHash: id.Hash()}}}}
	gone, leave := context.WithCancel(t.Context())
	leave()
	if port, ok := e.open(httptest.NewRecorder(), httptest.NewRequestWithContext(gone, http.MethodGet, "/", nil), "80-"+id.String()); !ok || port.Secret != "token" {
		t.Errorf("got %+v", port)
	}
}

func TestARequestThatMeetsAPauseResumesItsSandbox(t *testing.T) {
	g := &gateway{routes: map[string]*route{"a": {tokens: map[uint32]string{80: "token"}, rest: "suspended"}}}
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	resume := func(context.Context) bool { leave(); return true }
	if err := g.hold(context.WithValue(ctx, resumeKey{}, resume), wire.Port{Actor: "a", Number: 80, Secret: "token"}, nil); ctx.Err() == nil {
		t.Errorf("it ended with %v, and asked for no resumption", err)
	}
}

func TestOneTenantsSlowSandboxesLeaveOthersAPlaceToAsk(t *testing.T) {
	id := address.SandboxID{Name: "sbx" + strings.Repeat("a", address.NameDigits), Actor: strings.Repeat("1", 20)}
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	identity, err := authority.Issue(pki.Controller, "c", "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.TLS, server.EnableHTTP2 = identity.PublicTLS(), true
	server.StartTLS()
	defer server.Close()
	controllers, err := rpc.NewControllers(identity, []string{server.Listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer controllers.Close()
	e := &e2bHosts{gateway: &gateway{controllers: controllers, routes: map[string]*route{id.Actor: {tenant: "other"}}}, asking: fair.Places{Total: maxOpening}}
	for i := range 2 * maxOpening {
		e.asking.TryFor(fair.Owner{Tenant: "greedy", Name: strconv.Itoa(i)})
	}
	if status, _, err := e.ask(t.Context(), "80-"+id.String()); status != http.StatusOK {
		t.Errorf("another tenant got %d, %v", status, err)
	}
}

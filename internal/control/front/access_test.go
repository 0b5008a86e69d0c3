package front

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

// A tenant may have thousands of calls. The crowd bounds their messages, and one that holds more needs a bound of its own, and a test of that.
var callsByBound = map[string]string{
	"only its messages":                  "Run Inspect Checkpoint Remove Suspend Resume Fork Rollback Restart History Update ListQuotas ReadFeed GetImage ListImages RemoveImage ListCommands HoldCommand GetBuildFiles GetTemplate TagTemplate RemoveTemplate",
	"the turns of package build":         "UploadBuildFiles StartBuild ReserveBuild GetBuild CancelBuild PruneBuildCache ListTemplates",
	"a tenant's one turn at its vault":   "SetSecret GetSecret ListSecrets RemoveSecret",
	"the crowd's heavy places":           "RunArchive Exec AttachCommand " + path.Base(rpc.ContentPath),
	"the leader's shares":                "List Check Export Import",
	"the proxy's places for indexes":     "Logs Events",
	"the proxy's places for listings":    "ListFiles",
	"the worker's places for imports":    "PullImage ImportImage",
	"the worker's places for saved logs": "StartCommand WriteCommand SignalCommand RemoveCommand",
	"an actor's share of output":         "RunCommand WaitCommand",
	"an actor's number of commands":      "StatFile MakeDirectory RenameFile RemoveFile",
}

func TestEveryCallIsClosedToATenantOrWithinItsShare(t *testing.T) {
	leader := httptest.NewTLSServer(connect.NewUnaryHandler(api.ControlServiceAuthenticateProcedure,
		func(_ context.Context, req *connect.Request[v1.AuthenticateRequest]) (*connect.Response[v1.AuthenticateResponse], error) {
			return connect.NewResponse(&v1.AuthenticateResponse{Tenant: req.Msg.Secret}), nil
		}))
	defer leader.Close()
	link, tenants := NewLink(leader.Client(), func() error { return nil }), newCrowd(32, 1, 1)
	link.SetLeader(leader.Listener.Addr().String(), "", nil)
	front := link.identify(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), tenants)
	for range 16 {
		defer tenants.calls.Try("greedy")()
	}
	status := func(tenant, call string) int {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, call, nil)
		r.Header.Set("Content-Type", "application/json")
		r.Header.Set("Authorization", "Bearer "+tenant)
		front.ServeHTTP(w, r)
		return w.Code
	}

	calls := []string{rpc.ContentPath}
	protoregistry.GlobalFiles.RangeFilesByPackage("stet.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				calls = append(calls, fmt.Sprint("/", service.FullName(), "/", service.Methods().Get(j).Name()))
			}
		}
		return true
	})
	var bounded []string
	for _, names := range callsByBound {
		bounded = append(bounded, strings.Fields(names)...)
	}
	for _, call := range slices.Concat(calls, tenantCalls) {
		want := [2]int{http.StatusForbidden, http.StatusForbidden}
		if slices.Contains(tenantCalls, call) {
			if want = [2]int{http.StatusTooManyRequests, http.StatusOK}; !slices.Contains(bounded, path.Base(call)) {
				t.Errorf("%s is open to tenants: bound what it holds, and add it to callsByBound", call)
			}
		}
		if got := [2]int{status("greedy", call), status("other", call)}; got != want {
			t.Errorf("%s gives a tenant that has its share, and another, the statuses %v, want %v", call, got, want)
		}
	}
}

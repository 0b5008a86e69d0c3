package status_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/status"
)

func render(o *v1.OverviewResponse, err error) string {
	w := httptest.NewRecorder()
	status.Page(func(context.Context) (*v1.OverviewResponse, error) { return o, err }).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
	return w.Body.String()
}

func TestUsersTextStaysText(t *testing.T) {
	const text = `"><img src=x>`
	for _, page := range []string{
		render(&v1.OverviewResponse{Risk: &v1.Risk{}, Actors: []*v1.Actor{{Name: text, State: text, LastError: text}}}, nil),
		render(nil, errors.New(text)),
	} {
		if strings.Contains(page, "<img") || !strings.Contains(page, "&lt;img src=x&gt;") || !strings.Contains(page, "</html>") {
			t.Error(page)
		}
	}
}

func TestALargeFleetShowsItsTroubledNodes(t *testing.T) {
	o := &v1.OverviewResponse{Risk: &v1.Risk{}}
	for i := range 2000 {
		o.Nodes = append(o.Nodes, &v1.NodeOverview{Node: &v1.Node{Name: fmt.Sprint("w", i), Role: "worker", State: "ready"}})
	}
	o.Nodes[1999].Node.State = "down"
	if page := render(o, nil); !strings.Contains(page, "w1999") || strings.Contains(page, "w1998") || !strings.Contains(page, "1999 of 2000") {
		t.Error(page)
	}
}

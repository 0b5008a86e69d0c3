package index

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAControllersBundleOnASecondMachineAsksForNoVote(t *testing.T) {
	live := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/members" {
			t.Errorf("it calls %s", r.URL.Path)
		}
		_, _ = io.WriteString(w, `[{"id":1,"name":"c1"}]`)
	}))
	defer live.Close()
	address := live.Listener.Addr().String()
	db := New(Config{Name: "c1", Dir: t.TempDir(), Client: live.Client(), Controllers: []string{address}, Peers: map[string]string{"c1": address}})
	if _, err := db.askToRejoin(t.Context(), live.URL); err == nil || !strings.Contains(err.Error(), "its own bundle") {
		t.Errorf("got %v", err)
	}
}

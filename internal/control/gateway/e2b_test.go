package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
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

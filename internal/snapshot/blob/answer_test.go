package blob_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestNoAnswerOfAProxyPassesForTheStores(t *testing.T) {
	notice := func(w http.ResponseWriter, _ *http.Request) { // As a server of static files sends it.
		w.Header().Set("ETag", `"5f3a-1c"`)
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprint(w, "<html>We are away</html>")
	}
	answers := map[string]http.HandlerFunc{
		"a page":     notice,
		"plain text": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "away") },
		"in chunks": func(w http.ResponseWriter, _ *http.Request) {
			w.(http.Flusher).Flush()
			fmt.Fprint(w, "<notice>away</notice>")
		},
	}
	for _, status := range []int{301, 302, 303, 307, 308} {
		answers[fmt.Sprint(status)] = func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/elsewhere" {
				http.Redirect(w, r, "/elsewhere", status)
				return
			}
			t.Errorf("%d has been followed", status)
		}
	}
	for name, answer := range answers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := bucketOn(t, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				w.Header().Del("ETag")
				answer(w, r)
			})
			calls := map[string]error{"delete": s.Delete(t.Context(), "key"), "read": s.ReadAt(t.Context(), "key", make([]byte, 24), 0), "list": nil}
			_, calls["put"] = s.Put(t.Context(), "key", []byte("data"), blob.Condition{})
			_, calls["swap"] = s.Commit(t.Context(), blob.Commit{Key: "key", Data: []byte("data"), Condition: blob.Condition{ETag: `"old"`}})
			_, _, calls["get"] = s.Get(t.Context(), "key")
			for _, err := range s.List(t.Context(), "") {
				calls["list"] = err
			}
			for call, err := range calls {
				if blob.Definite(err) {
					t.Errorf("%s: got %v", call, err)
				}
			}
		})
	}
}

func TestAPutNeedsItsTag(t *testing.T) {
	s := bucketOn(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Del("ETag") })
	if _, err := s.Put(t.Context(), "key", []byte("data"), blob.Condition{}); err == nil || !strings.Contains(err.Error(), "ETag") {
		t.Errorf("got %v", err)
	}
}

func TestAServiceMayCallAnObjectAPage(t *testing.T) {
	s := bucketOn(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Content-Type", "text/html")
		w.Header().Set("X-Amz-Request-Id", "1")
		fmt.Fprint(w, "data")
	})
	if got, _, err := s.Get(t.Context(), "report.html"); err != nil || string(got) != "data" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestARangeMayBeginLikeAPage(t *testing.T) {
	const page = "<html>A user's file</html>"
	s := bucketOn(t, func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(page))
	})
	got := make([]byte, len(page))
	if err := s.ReadAt(t.Context(), "key", got, 0); err != nil || string(got) != page {
		t.Errorf("got %q, %v", got, err)
	}
}

package s3

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/sigv4"
)

// anyWorker takes every access key, with the secret that exchange signs with.
type anyWorker struct{}

func (anyWorker) Secret(string) (string, bool) { return "s", true }

// A workerNamed is the keys of a store in which all requests are one worker's, or nobody's.
type workerNamed string

const noWorker workerNamed = ""

func (w workerNamed) Worker(string, *tls.ConnectionState) (string, error) { return string(w), nil }

func (workerNamed) Granted(string, string) bool { return false }

// An unconfined is a backend of a cluster that is being upgraded.
type unconfined struct{ recorder }

func (u unconfined) Get(ctx context.Context, key string) (catalog.Object, error) {
	if strings.HasSuffix(key, heads.ConfinedKey) {
		return catalog.Object{}, catalog.ErrNotFound
	}
	return u.recorder.Get(ctx, key)
}

func newWorkersServer() (*Server, recorder) {
	s, backend := newServer()
	s.key = sigv4.Key{Access: "the store's", Secret: "own", Others: anyWorker{}}
	s.keys, s.backend = workerNamed("w"), unconfined{backend}
	return s, backend
}

func TestAWorkersKeyDoesOnlyWhatAWorkerNeeds(t *testing.T) {
	for line, allowed := range map[string]bool{
		"GET /stet/access/revoked":                        true,
		"GET /stet/access/revoked-workers":                true,
		"PUT /stet/heads/a":                               true,
		"DELETE /stet/heads/a":                            false,
		"GET /stet/leases/other":                          true,
		"PUT /stet/leases/w":                              true,
		"PUT /stet/meters/w":                              true,
		"PUT /stet/receipts/w/a-1":                        true,
		"PUT /stet/receipts/w2/a-1":                       false,
		"PUT /stet/meters/w2":                             false,
		"DELETE /stet/leases/w":                           false,
		"PUT /stet/leases/w2":                             false,
		"DELETE /stet/leases/other":                       false,
		"PUT /stet/hostfiles/hash/0":                      true,
		"DELETE /stet/hostfiles/hash/0":                   false,
		"PUT /stet/images/@tenant/id":                     true,
		"DELETE /stet/images/@tenant/id":                  false,
		"PUT /stet/charges":                               false,
		"PUT /stet/anything":                              false,
		"DELETE /stet/data/a/1":                           true,
		"GET /stet?list-type=2":                           true,
		"GET /stet/access/tokens":                         false,
		"HEAD /stet/access/tokens":                        false,
		"PUT /stet/access/tokens":                         false,
		"PUT /stet/access%2Fquotas":                       false,
		"PUT /stet/access/revoked":                        false,
		"DELETE /stet/access/revoked-workers":             false,
		"POST /stet/access/tokens?uploads":                false,
		"PUT /stet/access/tokens?uploadId=1&partNumber=1": false,
		"POST /stet/access/revoked-workers?uploadId=1":    false,
		"GET /stet/recovery":                              true,
		"PUT /stet/recovery":                              false,
		"DELETE /stet/recovery-guards/0":                  false,
		"PUT /stet/control/serial":                        false,
		"PUT /other":                                      false,
		"GET /other/key":                                  false,
		"GET /":                                           false,
	} {
		s, backend := newWorkersServer()
		if w := exchange(s, line, "Accept: */*", ""); allowed && w.Code >= 300 || !allowed && (w.Code != http.StatusForbidden || len(backend.done) > 0) {
			t.Errorf("%s: %d %s", line, w.Code, w.Body)
		}
	}
	s, backend := newWorkersServer()
	w := exchange(s, "POST /stet?delete", "Accept: */*", "<Delete><Object><Key>access/revoked</Key></Object><Object><Key>heads/a</Key></Object><Object><Key>data/a/1</Key></Object></Delete>")
	if !strings.Contains(w.Body.String(), "AccessDenied") || len(backend.done) != 1 {
		t.Errorf("a batch made %d deletions: %s", len(backend.done), w.Body)
	}
}

func TestAWorkersCommitsDoOnlyWhatAWorkerNeeds(t *testing.T) {
	s, backend := newWorkersServer()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(blob.GroupsHeader, "L")
		w.Header().Set(blob.StreamsHeader, "1")
		s.ServeHTTP(w, r)
	}))
	defer server.Close()
	store, err := blob.NewS3(blob.Config{Endpoints: []string{server.URL}, Bucket: "stet", AccessKey: "worker", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := store.Get(t.Context(), "head"); err != nil || store.Group("head") == blob.NoGroup {
		t.Fatalf("it has not heard of streams: %v", err)
	}
	for _, c := range []blob.Commit{
		{Key: "access/tokens", Data: []byte("x")},
		{Key: "leases/other", Data: []byte("x")},
		{Key: "heads/a", Data: []byte("x"), PackKey: "access/tokens", Pack: []byte("x")},
		{Key: "heads/a", Data: []byte("x"), Drop: []string{"heads/b"}},
		{Drop: []string{"heads/a"}},
		{Drop: []string{"access/revoked-workers"}},
	} {
		if _, err := store.Commit(t.Context(), c); err == nil || len(backend.done) > 0 {
			t.Fatalf("%+v: %d commits have landed: %v", c, len(backend.done), err)
		}
	}
}

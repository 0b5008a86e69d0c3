package s3

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/sigv4"
)

func framesOf(entries ...blob.Entry) (frames []byte) {
	for id, e := range entries {
		frames = append(frames, slices.Concat(e.Frame(uint32(id))...)...)
	}
	return frames
}

// An answerConn keeps what a stream answers.
type answerConn struct {
	net.Conn
	answers bytes.Buffer
}

func (c *answerConn) Write(p []byte) (int, error)    { return c.answers.Write(p) }
func (*answerConn) SetReadDeadline(time.Time) error  { return nil }
func (*answerConn) SetWriteDeadline(time.Time) error { return nil }

// stream serves frames, and returns their outcomes by ID and why it read no more.
func stream(s *Server, frames []byte) (outcomes map[uint32]blob.Outcome, end error) {
	conn := &answerConn{}
	s.key = sigv4.Key{}
	q := &request{Server: s, ctx: context.Background(), bucket: "stet", r: httptest.NewRequest("POST", "/", nil), sig: &sigv4.Signature{}}
	c := &commitStream{request: q, conn: conn, open: context.Background()}
	for r := bufio.NewReader(bytes.NewReader(frames)); end == nil; {
		end = c.receive(r)
	}
	c.commits.Wait()
	outcomes = map[uint32]blob.Outcome{}
	for answers, o := cbor.NewDecoder(&conn.answers), (blob.Outcome{}); answers.Decode(&o) == nil; o = (blob.Outcome{}) {
		outcomes[o.ID] = o
	}
	return outcomes, end
}

var (
	withPack     = blob.Entry{Key: "head", Data: []byte("x"), Size: 1, PackKey: "pack", Pack: []byte("data")}
	sampleFrames = framesOf(blob.Entry{Key: "no\x00key"}, blob.Entry{Drop: []string{"old"}}, withPack)
)

func TestABadCommitFailsAloneAndADamagedFrameEndsTheStream(t *testing.T) {
	s, backend := newServer()
	got, end := stream(s, sampleFrames)
	if !errors.Is(end, io.EOF) || len(backend.done) != 2 || got[0].Code != "InvalidArgument" || got[1].Code != "" || got[2].ETag == "" || got[2].Room != blob.Short {
		t.Errorf("%d commits landed, with the outcomes %v, until %v", len(backend.done), got, end)
	}
	for name, frames := range map[string][]byte{
		"damaged":   bytes.Replace(framesOf(withPack), []byte("data"), []byte("dada"), 1),
		"cut short": bytes.TrimSuffix(framesOf(withPack), []byte("a")),
		"too large": framesOf(blob.Entry{Key: "head", PackKey: "pack", Pack: make([]byte, blob.MaxFrame)}),
	} {
		s, backend := newServer()
		if got, end := stream(s, frames); errors.Is(end, io.EOF) || len(got)+len(backend.done) > 0 {
			t.Errorf("%s: %d commits landed, with the outcomes %v, until %v", name, len(backend.done), got, end)
		}
	}
}

func TestANodeWithoutTurnsOrMemoryRefusesPacksUnsentAndTakesHeads(t *testing.T) {
	for name, exhaust := range map[string]func(*Server){
		"turns":  func(s *Server) { s.commitTurns.used = s.commitTurns.most },
		"memory": func(s *Server) { s.packMemory.TryAcquire(packMemory) },
	} {
		s, backend := newServer()
		exhaust(s)
		got, _ := stream(s, framesOf(withPack, blob.Entry{Key: "other", Data: []byte("x"), Size: 1}))
		if got[0].Code != "SlowDown" || !got[0].Unsent || got[1].ETag == "" || len(backend.done) != 1 {
			t.Errorf("no %s: %d commits landed, with the outcomes %v", name, len(backend.done), got)
		}
	}
}

// A revocable is the keys of others, which all have one secret.
type revocable struct{ revoked atomic.Bool }

func (r *revocable) Secret(string) (string, bool) { return "secret", !r.revoked.Load() }
func (*revocable) Granted(string, string) bool    { return false }

func (r *revocable) Worker(string, *tls.ConnectionState) (string, error) {
	if r.revoked.Load() {
		return "", pki.ErrRevoked
	}
	return "w", nil
}

func TestARevokedKeyCommitsNoMoreOnItsOpenStream(t *testing.T) {
	s, backend := newServer()
	var keys revocable
	s.key.Others = &keys
	s.keys, s.backend = &keys, unconfined{backend}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(blob.GroupsHeader, "L")
		w.Header().Set(blob.StreamsHeader, "1")
		s.ServeHTTP(w, r)
	}))
	defer server.Close()
	store, err := blob.NewS3(blob.Config{Endpoints: []string{server.URL}, Bucket: "stet", AccessKey: "worker", SecretKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := store.Get(t.Context(), "head"); err != nil || store.Group("head") == blob.NoGroup {
		t.Fatalf("it has not heard of streams: %v", err)
	}
	for _, revoked := range []bool{false, true} {
		keys.revoked.Store(revoked)
		if _, err := store.Commit(t.Context(), blob.Commit{Key: "heads/a", Data: []byte("x")}); (err != nil) != revoked || len(backend.done) != 1 {
			t.Errorf("revoked %v: %d commits have landed, and the last got %v", revoked, len(backend.done), err)
		}
	}
}

// A stuckBackend holds every commit until so many have begun.
type stuckBackend struct {
	recorder
	left *atomic.Int64
	all  chan struct{}
}

func (b stuckBackend) Land(context.Context, catalog.Command, []byte) error {
	if b.left.Add(-1) == 0 {
		close(b.all)
	}
	<-b.all
	return nil
}

func TestCommitsThatAreStuckKeepNoOthersOut(t *testing.T) {
	backend, patient := stuckBackend{left: new(atomic.Int64), all: make(chan struct{})}, withPack
	patient.MaxWait = time.Hour
	s := NewServer(backend, sigv4.Key{}, noWorker, "stet", slog.New(slog.DiscardHandler))
	mostTurns := s.commitTurns.most // It depends on the processors.
	backend.left.Store(int64(mostTurns + 1))
	got, _ := stream(s, framesOf(slices.Repeat([]blob.Entry{patient}, mostTurns+1)...))
	for id := range uint32(mostTurns + 1) {
		if got[id].ETag == "" {
			t.Fatalf("commit %d: %v", id, got[id])
		}
	}
}

func FuzzCommitStream(f *testing.F) {
	f.Add(sampleFrames)
	f.Fuzz(func(t *testing.T, frames []byte) {
		s, backend := newServer()
		_, _ = stream(s, frames[:min(len(frames), maxKeys*blob.FrameHeaderSize)])
		for range len(backend.done) {
			if c := <-backend.done; len(c.Keys()) == 0 {
				t.Fatal("a commit has no key")
			}
		}
	})
}

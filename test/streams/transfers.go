package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/cgi" //nolint:gosec // It runs git for the trial's own actor.
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A pacer slows the replies that it wraps, from their first megabyte until it is lifted.
type pacer struct {
	begun  sync.WaitGroup
	lifted atomic.Bool
}

type pacedWriter struct {
	http.ResponseWriter
	pacer   *pacer
	written int
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	const first = 1 << 20
	if w.written < first && w.written+len(p) >= first {
		w.pacer.begun.Done()
	}
	if w.written += len(p); w.written >= first && !w.pacer.lifted.Load() {
		time.Sleep(time.Duration(len(p)) * time.Microsecond)
	}
	return w.ResponseWriter.Write(p)
}

func (p *pacer) wrap(h http.Handler) http.Handler {
	p.begun.Add(1)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.ServeHTTP(&pacedWriter{ResponseWriter: w, pacer: p}, r)
	})
}

func (t *trial) content() io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{}), t.download) }

// transfers drains an actor in the middle of a clone and a download.
func (t *trial) transfers() (string, error) {
	repository, err := os.MkdirTemp("", "stet-streams-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(repository)
	const fill = `git init -q && for i in $(seq 100); do head -c 1000000 /dev/urandom >$i; done &&
		git add . && git -c user.name=mock -c user.email=mock@example.com commit -qm files && git rev-parse HEAD`
	cmd := exec.Command("sh", "-c", fill)
	cmd.Dir = repository
	commit, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("make a repository: %w", err)
	}
	git, _ := exec.LookPath("git") // It has just run.
	var pace pacer
	t.server.mux.Handle("/git/", pace.wrap(&cgi.Handler{
		Path: git, Args: []string{"http-backend"}, Root: "/git", Env: []string{"GIT_PROJECT_ROOT=" + repository, "GIT_HTTP_EXPORT_ALL=1"},
	}))
	t.server.mux.Handle("/file", pace.wrap(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.Copy(w, t.content()) // The actor tells of a failure.
	})))
	const name, script = "transfers", `set -eo pipefail
		git clone -q $MODEL_URL/git/.git clone & curl -fsS --cacert $SSL_CERT_FILE $MODEL_URL/file | sha256sum
		wait $! && cd clone && git fsck && git rev-parse HEAD`
	defer t.remove(name)
	if err := t.start(name, "bash", "-c", script); err != nil {
		return "", err
	}
	go func() {
		pace.begun.Wait()
		err = t.displace(name, true)
		pace.lifted.Store(true)
	}()
	out, errActor := t.awaitSuccess(name)
	sum := sha256.New()
	_, _ = io.Copy(sum, t.content()) // Neither can fail.
	switch {
	case errActor != nil:
		return "", errActor
	case !pace.lifted.Load():
		return "", fmt.Errorf("the transfers were over before the drain")
	case err != nil:
		return "", err
	case !strings.Contains(out, fmt.Sprintf("%x", sum.Sum(nil))) || !strings.Contains(out, string(commit)):
		return "", fmt.Errorf("the content is wrong:\n%s", out)
	}
	return fmt.Sprintf("a clone of 100 MB and a download of %d MB have the right content", t.download/1e6), nil
}

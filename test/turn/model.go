package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

// tokenStep is the time between two tokens of a reply.
const tokenStep = 100 * time.Millisecond

// A model streams replies of random tokens to reader.py, and records its requests.
type model struct {
	*turn
	// sent has the key of each reply that was sent whole.
	sent sync.Map
}

type replyKey struct {
	agent  string
	reply  int
	digest string
}

type connKey struct{}

// serveModel answers under TLS until stop is called.
func serveModel(t *turn, l net.Listener) (stop func()) {
	var conns atomic.Int64
	server := &httptest.Server{Listener: l, Config: &http.Server{
		Handler: &model{turn: t}, ReadHeaderTimeout: 10 * promised, ErrorLog: rpc.DebugLog(),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, int(conns.Add(1)))
		},
	}}
	server.StartTLS()
	return func() {
		server.Config.Close()
		server.Close()
	}
}

func hash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}

func (m *model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var asked struct {
		Agent, Digest, Prompt, Sum string
		request
	}
	body, err := io.ReadAll(r.Body)
	if err != nil || json.Unmarshal(body, &asked) != nil {
		panic(http.ErrAbortHandler) // The next request shows the lost connection.
	}
	q := &asked.request
	q.Start = time.Now()
	q.Conn, _ = r.Context().Value(connKey{}).(int)
	if _, sent := m.sent.Load(replyKey{asked.Agent, q.Reply - 1, asked.Digest}); !sent && q.Reply > 0 {
		q.Wrong = fmt.Sprintf("it has read a reply %d that the model never sent", q.Reply-1)
	} else if hash(asked.Prompt) != asked.Sum {
		q.Wrong = "the prompt does not match its hash"
	}
	m.note(func(r *record) { r.Agents[asked.Agent].Requests = append(r.Agents[asked.Agent].Requests, q) })
	defer m.note(func(*record) { q.End = time.Now() })

	// A stopping egress node ends no reply that takes under half of its time.
	longest := min(time.Minute, m.stopTimeout()/4)
	chain := ""
	for range (longest/10 + mathrand.N(longest*9/10)) / tokenStep {
		token := rand.Text()
		chain = hash(chain + token)
		fmt.Fprintln(w, "data:", token, chain)
		if http.NewResponseController(w).Flush() != nil || timers.Sleep(r.Context(), tokenStep) != nil {
			return
		}
	}
	m.sent.Store(replyKey{asked.Agent, q.Reply, chain}, true)
	fmt.Fprintln(w, "data: [DONE]")
}

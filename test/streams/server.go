package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/node/network"
)

const (
	authorityFile = "mock.pem"
	// words is the length of each answer.
	words = 50
)

// A server is the outside world.
type server struct {
	http *http.Server
	mux  *http.ServeMux
	// allowed is how many of its turns each agent may finish. The next stays open.
	allowed atomic.Int64

	mu    sync.Mutex
	asked map[string]int
}

// serve listens at the address, and writes its certificate to dir.
func serve(address, netns, dir string) (*server, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "mock"}, IPAddresses: []net.IP{at.Addr().AsSlice()}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(dir, authorityFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600); err != nil {
		return nil, err
	}
	var ns *os.File
	if netns != "" {
		if ns, err = os.Open(netns); err != nil {
			return nil, err
		}
		defer ns.Close()
	}
	var l net.Listener
	if err := network.Enter(ns, func() (err error) { l, err = net.Listen("tcp", address); return err }); err != nil {
		return nil, err
	}
	s := &server{mux: http.NewServeMux(), asked: map[string]int{}}
	s.mux.HandleFunc("POST /v1/chat/completions", s.answerAsOpenAI)
	s.mux.HandleFunc("POST /v1/messages", s.answerAsAnthropic)
	s.http = &http.Server{
		Handler: s.mux, ReadHeaderTimeout: time.Minute, ErrorLog: rpc.DebugLog(),
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}}},
	}
	go s.http.ServeTLS(l, "", "") //nolint:errcheck // It ends with close.
	return s, nil
}

func (s *server) close() { s.http.Close() }

// answer streams the words of an answer. Half way it waits until the turn may finish, and pings as the real services do.
func (s *server) answer(w http.ResponseWriter, r *http.Request, word func(string)) {
	var request struct{ Messages []struct{ Content string } }
	if json.NewDecoder(r.Body).Decode(&request) != nil || len(request.Messages) != 1 {
		return
	}
	question := request.Messages[0].Content
	s.mu.Lock()
	s.asked[question]++
	s.mu.Unlock()
	var turn int64
	_, _ = fmt.Sscan(filepath.Base(question), &turn) // The agents have made it.
	pause := func() {
		_ = http.NewResponseController(w).Flush() // The agent tells of a failure.
		time.Sleep(10 * time.Millisecond)
	}
	for i := range words {
		for i == words/2 && turn >= s.allowed.Load() && r.Context().Err() == nil {
			fmt.Fprint(w, ": ping\n\n")
			pause()
		}
		word(fmt.Sprintf("%s:%d ", question, i))
		pause()
	}
}

func (s *server) answerAsOpenAI(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	s.answer(w, r, func(word string) {
		fmt.Fprintf(w, `data: {"id":"c","object":"chat.completion.chunk","created":1,"model":"mock","choices":[{"index":0,"delta":{"content":%q}}]}`+"\n\n", word)
	})
	fmt.Fprint(w, "data: [DONE]\n\n")
}

func (s *server) answerAsAnthropic(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	event := func(kind, fields string) { fmt.Fprintf(w, "event: %s\ndata: {\"type\":%[1]q%s}\n\n", kind, fields) }
	event("message_start", `,"message":{"id":"m","type":"message","role":"assistant","model":"mock","content":[],"usage":{"input_tokens":1,"output_tokens":0}}`)
	event("content_block_start", `,"index":0,"content_block":{"type":"text","text":""}`)
	s.answer(w, r, func(word string) {
		event("content_block_delta", fmt.Sprintf(`,"index":0,"delta":{"type":"text_delta","text":%q}`, word))
	})
	event("content_block_stop", `,"index":0`)
	event("message_delta", `,"delta":{"stop_reason":"end_turn"},"usage":{"output_tokens":1}`)
	event("message_stop", "")
}

// questions returns how many were asked, and how many of those more than once.
func (s *server) questions() (asked, repeated int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, times := range s.asked {
		repeated += min(times-1, 1)
	}
	return len(s.asked), repeated
}

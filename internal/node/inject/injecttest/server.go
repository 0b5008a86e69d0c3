// Package injecttest is an HTTPS server that notes what it is sent, for tests of secrets.
package injecttest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
)

// Header is the one that a Server notes.
const Header = "Authorization"

// A Server answers a request with its protocol, and never repeats a header. Add more paths to its ServeMux.
type Server struct {
	*http.ServeMux
	// Certificate is its own authority. File has it in PEM.
	Certificate tls.Certificate
	File        string
	// Go lets one reply of /stream go on after its first line.
	Go chan struct{}

	mu   sync.Mutex
	seen map[string][]string
}

// NewCertificate returns one that is its own authority.
func NewCertificate(t testing.TB, names ...string) tls.Certificate {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, DNSNames: names, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	check(t, err)
	leaf, err := x509.ParseCertificate(der)
	check(t, err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}
}

// New returns a server for api.example, git.example and other.example that does not listen yet.
func New(t testing.TB) *Server {
	t.Helper()
	s := &Server{
		ServeMux: http.NewServeMux(), Certificate: NewCertificate(t, "api.example", "git.example", "other.example"),
		File: filepath.Join(t.TempDir(), "server.pem"), Go: make(chan struct{}), seen: map[string][]string{},
	}
	check(t, os.WriteFile(s.File, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate.Leaf.Raw}), 0o600))
	s.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto) })
	s.HandleFunc("/redirect", func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, r.URL.Query().Get("to"), http.StatusFound)
	})
	s.HandleFunc("/stream", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintln(w, "first")
		_ = http.NewResponseController(w).Flush() // The client's wait shows a failure.
		select {
		case <-s.Go:
			fmt.Fprintln(w, "last")
		case <-r.Context().Done():
		}
	})
	s.HandleFunc("/socket", func(w http.ResponseWriter, r *http.Request) {
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer conn.Close()
		for {
			if kind, message, err := conn.ReadMessage(); err != nil || conn.WriteMessage(kind, message) != nil {
				return
			}
		}
	})
	return s
}

// Serve answers on a listener until the test ends: with TLS under a certificate, unless that is nil.
func (s *Server) Serve(t testing.TB, l net.Listener, certificate *tls.Certificate) {
	server := &http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		s.seen[r.Host+r.URL.Path] = append(s.seen[r.Host+r.URL.Path], r.Header.Get(Header))
		s.mu.Unlock()
		s.ServeHTTP(w, r)
	})}
	t.Cleanup(func() { server.Close() })
	if certificate == nil {
		go server.Serve(l) //nolint:errcheck // It ends with the test.
		return
	}
	server.TLSConfig = &tls.Config{Certificates: []tls.Certificate{*certificate}, MinVersion: tls.VersionTLS12}
	go server.ServeTLS(l, "", "") //nolint:errcheck // It ends with the test.
}

// Take returns the Header of each request for a host and path, such as api.example/a, since the last Take of that.
func (s *Server) Take(at string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.seen, at)
	return s.seen[at]
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

package pki_test

import (
	"cmp"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

// shake connects a client to a server and returns whom the server saw.
func shake(t *testing.T, client, server *tls.Config) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialed := make(chan error)
	go func() {
		conn, err := tls.Dial("tcp", l.Addr().String(), client)
		if dialed <- err; err == nil {
			conn.Close()
		}
	}()
	raw, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	conn := tls.Server(raw, server)
	err = conn.Handshake()
	state := conn.ConnectionState()
	role, node := pki.Peer(&state)
	return string(role) + "/" + node, cmp.Or(err, <-dialed)
}

func TestBothEndsCheckRoleAndAuthority(t *testing.T) {
	issue, foreign := pkitest.Issuer(t), pkitest.Issuer(t)
	controller, worker := issue(pki.Controller, "c"), issue(pki.Worker, "w")
	server := controller.ServerTLS(pki.Worker)
	if seen, err := shake(t, worker.ClientTLS(pki.Controller), server); err != nil || seen != "worker/w" {
		t.Fatalf("saw %q, %v", seen, err)
	}
	anonymous := &tls.Config{RootCAs: worker.Pool()}
	if seen, err := shake(t, anonymous, controller.PublicTLS()); err != nil || seen != "/" {
		t.Errorf("a public server saw %q, %v", seen, err)
	}
	stranger := foreign(pki.Worker, "w").ClientTLS(pki.Controller)
	stranger.RootCAs = worker.Pool()
	for name, pair := range map[string][2]*tls.Config{
		"client without certificate": {anonymous, server},
		"client of another role":     {issue(pki.Gateway, "g").ClientTLS(pki.Controller), server},
		"client of another cluster":  {stranger, server},
		"server of another role":     {worker.ClientTLS(pki.Store), server},
		"server of another cluster":  {worker.ClientTLS(pki.Controller), foreign(pki.Controller, "c").PublicTLS()},
		"server that allows nobody":  {worker.ClientTLS(pki.Controller), controller.ServerTLS()},
	} {
		if _, err := shake(t, pair[0], pair[1]); err == nil {
			t.Errorf("a %s was accepted", name)
		}
	}
}

func TestIssueAndParse(t *testing.T) {
	first, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	authority, err := pki.ParseAuthority(first.PEM())
	if err != nil {
		t.Fatal(err)
	}
	id, err := authority.Issue(pki.Store, "s", "store.example", "::1")
	if err != nil {
		t.Fatal(err)
	}
	if again, err := pki.Parse(id.PEM()); err != nil || again.Role != pki.Store || again.Node != "s" {
		t.Errorf("parsed %+v, %v", again, err)
	}
	if _, err := pki.ParseAuthority(id.PEM()); err == nil {
		t.Error("a node's identity passed for the authority")
	}
	for _, bad := range [][3]string{{"king", "a", "h"}, {"worker", "../a", "h"}, {"worker", "a", "Controller.STET"}, {"worker", "a", "*.stet"}, {"worker", "a", "h:80"}} {
		if _, err := authority.Issue(pki.Role(bad[0]), bad[1], bad[2]); err == nil {
			t.Errorf("issued %q", bad)
		}
	}
}

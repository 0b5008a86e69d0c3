package tunnel

import (
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

func TestATunnelToARevokedNodeIsClosed(t *testing.T) {
	issue := pkitest.Issuer(t)
	l, err := tls.Listen("tcp", "127.0.0.1:0", issue(pki.Worker, "w").ServerTLS(pki.Gateway))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		if conn, err := l.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	gateway := issue(pki.Gateway, "g")
	conn, err := dial(t.Context(), gateway.ClientTLS(pki.Worker), l.Addr().String(), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for _, node := range []string{"another", "w"} {
		_, list := pki.Revocation(pki.Worker, node)
		gateway.Revoke(list)
		if _, err := conn.Write([]byte("secret")); (err != nil) != (node == "w") {
			t.Errorf("with %s revoked, a write gives %v", node, err)
		}
	}
}

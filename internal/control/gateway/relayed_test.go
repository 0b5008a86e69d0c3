package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/rpc"
)

func TestAControllersReplyThatBreaksOffResetsAClientOfHTTP10(t *testing.T) {
	issue, begun := pkitest.Issuer(t), make(chan struct{})
	controller := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "a part")
		w.(http.Flusher).Flush()
		<-begun
		panic(http.ErrAbortHandler)
	}))
	controller.TLS, controller.EnableHTTP2 = issue(pki.Controller, "c").PublicTLS(), true
	controller.StartTLS()
	defer controller.Close()
	relayed, err := rpc.NewControllers(anonymous{issue(pki.Gateway, "g")}, []string{controller.Listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer relayed.Close()
	server := front(t, "")
	hosts := &e2bHosts{gateway: server.Config.Handler.(*gateway)}
	hosts.relayed, hosts.origins.scheme, server.Config.Handler = relayed, "https", http.HandlerFunc(hosts.toController)
	server.Start()

	conn, in := dial(t, server)
	fmt.Fprint(conn, "GET /files HTTP/1.0\r\n\r\n")
	status, _ := in.ReadString('\n')
	close(begun)
	if rest, err := io.ReadAll(in); err == nil {
		t.Errorf("%q and %q have ended in good order", status, rest)
	}
}

package fair

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

type connFrom struct {
	net.Conn
	host   byte
	closed bool
}

func (c *connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }
func (c *connFrom) Close() error         { c.closed = true; return nil }

func TestAHostHasOnlyItsShareOfAServersConnections(t *testing.T) {
	note := Connections(4)
	connect := func(host byte, want bool) *connFrom {
		t.Helper()
		c := &connFrom{host: host}
		if note(c, http.StateNew); c.closed == want {
			t.Errorf("a connection of host %d is closed: %v", host, c.closed)
		}
		return c
	}
	first, second := connect(1, true), connect(1, true)
	note(connect(1, false), http.StateClosed)
	connect(1, false)
	connect(2, true)
	note(first, http.StateClosed)
	note(second, http.StateHijacked)
	connect(1, true)
	connect(1, true)
}

func TestAConnectionThatEndsFreesItsPlace(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		note, closed := Connections(1), make(chan struct{}, 1)
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.EnableHTTP2, server.Config.ConnState = http2, func(c net.Conn, state http.ConnState) {
			if note(c, state); state == http.StateClosed {
				closed <- struct{}{}
			}
		}
		server.StartTLS()
		for range 3 {
			client := server.Client().Transport.(*http.Transport).Clone()
			res, err := (&http.Client{Transport: client}).Get(server.URL)
			if err != nil {
				t.Fatal(err)
			}
			if res.Body.Close(); (res.ProtoMajor == 2) != http2 {
				t.Errorf("it speaks %s", res.Proto)
			}
			server.CloseClientConnections()
			<-closed
		}
		server.Close()
	}
}

package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// serveBy starts the server that users meet, for an actor at an address. It returns its own address, and what its clients trust.
func serveBy(t *testing.T, scheme, actor string) (_ *gateway, address string, trust *tls.Config) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	var public *tls.Config
	if scheme == "https" {
		public = &tls.Config{Certificates: certified.TLS.Certificates}
	}
	server := front(t, actor)
	g, l := server.Config.Handler.(*gateway), server.Listener.(clientListener).Listener
	g.ctx, g.reset = context.WithCancelCause(g.ctx)
	go func() { _ = g.serveUsers(t.Context(), l, public, 1) }()
	return g, l.Addr().String(), certified.Client().Transport.(*http.Transport).TLSClientConfig
}

func TestAWebSocketCarriesMessagesAndItsClosingCode(t *testing.T) {
	const farewell = 4321
	actor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := (&websocket.Upgrader{EnableCompression: true, Subprotocols: []string{"echo"}}).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer conn.Close()
		for kind, message, err := conn.ReadMessage(); err == nil; kind, message, err = conn.ReadMessage() {
			_ = conn.WriteMessage(kind, message)
		}
	}))
	defer actor.Close()
	for _, scheme := range []string{"http", "https"} {
		_, address, trust := serveBy(t, scheme, actor.Listener.Addr().String())
		dialer := websocket.Dialer{TLSClientConfig: trust, EnableCompression: true, Subprotocols: []string{"echo"}}
		conn, _, err := dialer.Dial(published.URL(strings.Replace(scheme, "http", "ws", 1)+"://"+address), nil) //nolint:bodyclose // It has none.
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for _, size := range []int{0, 1, 4 * tunnel.Window} {
			sent := make([]byte, size)
			_, _ = rand.Read(sent)
			_ = conn.WriteMessage(websocket.BinaryMessage, sent)
			if _, got, err := conn.ReadMessage(); err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("by %s, the echo of %d bytes differs: %v", scheme, size, err)
			}
		}
		_ = conn.WriteMessage(websocket.CloseMessage, websocket.FormatCloseMessage(farewell, ""))
		if _, _, err := conn.ReadMessage(); !websocket.IsCloseError(err, farewell) || conn.Subprotocol() != "echo" {
			t.Errorf("by %s, protocol %q has ended with %v", scheme, conn.Subprotocol(), err)
		}
	}
}

func TestACallOfGRPCEndsWithItsStatusWhicheverSideEndsFirst(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	actor := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		for message := new(wrapperspb.BytesValue); stream.RecvMsg(message) == nil && len(message.Value) > 0; {
			_ = stream.SendMsg(message)
		}
		return status.Error(codes.Aborted, "enough")
	}))
	go func() { _ = actor.Serve(l) }()
	defer actor.Stop()
	for _, scheme := range []string{"http", "https"} {
		_, address, trust := serveBy(t, scheme, l.Addr().String())
		security := map[string]credentials.TransportCredentials{"http": insecure.NewCredentials(), "https": credentials.NewTLS(trust)}[scheme]
		conn, err := grpc.NewClient(address, grpc.WithNoProxy(), grpc.WithTransportCredentials(security))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for first, end := range map[string]func(grpc.ClientStream) error{
			"client": grpc.ClientStream.CloseSend,
			"server": func(s grpc.ClientStream) error { return s.SendMsg(new(wrapperspb.BytesValue)) },
		} {
			stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, published.URL("")+"/test.Echo/Echo")
			if err != nil {
				t.Fatal(err)
			}
			sent, got := wrapperspb.Bytes(make([]byte, 4*tunnel.Window)), new(wrapperspb.BytesValue)
			_, _ = rand.Read(sent.Value)
			_ = stream.SendMsg(sent)
			if err := stream.RecvMsg(got); err != nil || !bytes.Equal(got.Value, sent.Value) {
				t.Fatalf("by %s, the echo differs: %v", scheme, err)
			}
			_ = end(stream)
			if err := stream.RecvMsg(got); status.Code(err) != codes.Aborted {
				t.Errorf("by %s, a call that the %s has ended gives %v", scheme, first, err)
			}
		}
	}
}

package record

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/test/check/history"
)

// The shape of a conversation, as witness/turns.py has it. A reply outlasts some cuts, so that it can outlive a failover by default.
const turns, pieces, messageSize, pieceStep = 3, 40, 1024, 100 * time.Millisecond

var anyTLS = sync.OnceValue(func() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates}
})

// answerTurns is the outside service's side of a conversation.
func (r *Recorder) answerTurns(ctx context.Context, raw net.Conn, start time.Duration) {
	conn, s := tls.Server(raw, anyTLS()), history.Stream{Span: history.Span{Start: start}, Outbound: true}
	var name, complaint string
	var said []byte
	var err error
	message := make([]byte, messageSize+sha256.Size)
	add := func() []byte {
		sum := sha256.Sum256(append(said, message[:messageSize]...))
		said = sum[:]
		return said
	}
	for ; err == nil && s.Bad == "" && s.Blocks < turns*(1+pieces); s.Blocks++ {
		_ = conn.SetDeadline(time.Now().Add(callTimeout)) // The next call shows any failure.
		if s.Blocks%(1+pieces) > 0 {
			Sleep(ctx, pieceStep)
			_, _ = rand.Read(message)
			_, err = conn.Write(append(message[:messageSize], add()...))
		} else if _, err = io.ReadFull(conn, message); err == nil {
			s.Heard = r.Now()
			if _, _ = fmt.Sscan(string(message), &name, &complaint); complaint != "-" { // A failure leaves it empty.
				s.Bad = "its program has found under TLS: " + complaint
			} else if !bytes.Equal(add(), message[messageSize:]) {
				s.Bad = "the two ends remember different bytes under TLS"
			}
		}
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "local error" {
		s.Bad = failure.Error()
	}
	if err != nil || s.Bad != "" {
		tunnel.Abort(raw) // Giving up is no orderly end.
	}
	r.noteStream(ctx, name, s, err)
}

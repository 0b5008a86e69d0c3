package front

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"mime"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

const (
	// A message of over bulky bytes counts against its tenant's share of bytes for as long as a call holds it.
	bulky = 256 << 10
	// roomWait is how long a request's message waits, unread, for that share.
	roomWait = 30 * time.Second
	// headSize is that of the flags and the size which go before each message of a stream.
	headSize = 5
)

var (
	errTooBulky = connect.NewError(connect.CodeResourceExhausted, errors.New("this tenant's calls hold too many large messages: wait for some to end"))
	// An answer cannot wait without its memory, so its client is told to ask again.
	errAnswerLater = connect.NewError(connect.CodeUnavailable, errors.New("this tenant has too many large answers that it has not read: read those, and ask again"))
)

// A bulkBody is the body of a call whose handler gathers whole messages. It takes room for each before that is read.
// A handler keeps its first message to its end, and any other until it reads the next.
type bulkBody struct {
	io.ReadCloser
	// ctx ends with the call.
	ctx     context.Context
	bytes   *fair.Places
	owner   fair.Owner
	waiting *atomic.Bool

	// A body that is no stream is one message.
	stream bool
	head   []byte
	// size bounds the present message, of which got bytes have been read. later says that it is not the first.
	size, got int
	later     bool
	free      func()
}

// bulkBodyOf returns the body of r, which is unchanged if it has no messages, as an upload of a file has none.
func bulkBodyOf(r *http.Request, bytes *fair.Places, tenant string, waiting *atomic.Bool) io.ReadCloser {
	b := &bulkBody{ReadCloser: r.Body, ctx: r.Context(), bytes: bytes, owner: fair.Lone(tenant), waiting: waiting}
	switch kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); {
	case r.URL.Path == rpc.ContentPath, r.URL.Path == address.FilesPath: // A file can be of any type.
		return r.Body
	case strings.HasPrefix(kind, "application/connect+"), strings.HasPrefix(kind, "application/grpc"):
		b.stream = true
	case kind == "application/json", kind == "application/proto":
		b.size = int(min(uint64(r.ContentLength), rpc.MaxMessage)) // An unknown length is negative.
	default:
		return r.Body
	}
	return b
}

func (b *bulkBody) Read(p []byte) (int, error) {
	if b.stream && b.got == b.size {
		return b.readHead(p)
	}
	if b.free == nil && b.size > bulky {
		if b.got < bulky { // It may end sooner, if its length is unknown.
			p = p[:min(len(p), bulky-b.got)]
		} else if err := b.takeRoom(); err != nil {
			return 0, err
		}
	}
	if b.stream {
		p = p[:min(len(p), b.size-b.got)]
	}
	n, err := b.ReadCloser.Read(p)
	b.got += n
	return n, err
}

func (b *bulkBody) readHead(p []byte) (int, error) {
	if len(b.head) == headSize {
		if b.later && b.free != nil {
			b.free()
		}
		b.head, b.later, b.free = b.head[:0], true, nil
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), headSize-len(b.head))])
	if b.head = append(b.head, p[:n]...); len(b.head) == headSize {
		b.size, b.got = int(binary.BigEndian.Uint32(b.head[1:])), 0
	}
	return n, err
}

func (b *bulkBody) takeRoom() error {
	b.waiting.Store(true)
	defer b.waiting.Store(false)
	ctx, cancel := context.WithTimeoutCause(b.ctx, roomWait, errTooBulky)
	defer cancel()
	free, err := b.bytes.AwaitMany(ctx, b.owner, min(b.size, rpc.MaxMessage))
	if err != nil {
		return context.Cause(ctx)
	}
	stop := context.AfterFunc(b.ctx, free)
	b.free = func() { stop(); free() }
	return nil
}

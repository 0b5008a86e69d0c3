package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Go's server of HTTP/2 ends a reply only when its handler returns, and then refuses the rest of the request.
// An actor may end its reply and read on, so the gateway adds that frame itself, as it adds the last chunk in HTTP/1.

const frameHeader = 9

// A frameWriter passes on all that the server writes to one client of HTTP/2, and can add frames between the server's. Goroutines may share it.
type frameWriter struct {
	out io.Writer

	writing sync.Mutex // Guards the next three, and is taken before mu.
	// header has the start of a frame, and left counts the bytes to come of the one before.
	header []byte
	left   int
	// continued says that only a CONTINUATION may follow.
	continued bool

	mu      sync.Mutex
	replies map[uint32]*framedReply
}

// A framedReply is what has left of a reply. Its last frame, once set, follows as soon as that is its header and size bytes.
type framedReply struct {
	begun      bool
	sent, size int64
	last       []byte
}

func (f *frameWriter) Write(p []byte) (int, error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	n, err := f.out.Write(p)
	for rest := p[:n]; len(rest) > 0; {
		skipped := min(f.left, len(rest))
		f.left, rest = f.left-skipped, rest[skipped:]
		taken := min(frameHeader-len(f.header), len(rest))
		if f.header, rest = append(f.header, rest[:taken]...), rest[taken:]; len(f.header) == frameHeader {
			f.count()
		}
	}
	f.addDue()
	return n, err
}

// count takes the frame whose header is whole.
func (f *frameWriter) count() {
	kind, flags, stream := http2.FrameType(f.header[3]), http2.Flags(f.header[4]), binary.BigEndian.Uint32(f.header[5:])
	f.left, f.header = int(binary.BigEndian.Uint32(f.header)>>8), f.header[:0]
	f.continued = (kind == http2.FrameHeaders || kind == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch r := f.replies[stream]; {
	case r == nil:
	case kind == http2.FrameRSTStream, kind <= http2.FrameHeaders && flags.Has(http2.FlagDataEndStream):
		delete(f.replies, stream)
	case kind == http2.FrameHeaders:
		r.begun = true
	case kind == http2.FrameData:
		r.sent += int64(f.left)
	}
}

// addDue writes the last frames that may follow now. Precondition: writing is held.
func (f *frameWriter) addDue() {
	if f.left > 0 || len(f.header) > 0 || f.continued {
		return
	}
	var due []byte
	f.mu.Lock()
	for stream, r := range f.replies {
		if r.last != nil && r.begun && r.sent == r.size {
			due = append(due, r.last...)
			delete(f.replies, stream)
		}
	}
	f.mu.Unlock()
	if due != nil {
		_, _ = f.out.Write(due) // The server meets the failure too.
	}
}

// follow must come before any of w's body. End ends that after so many bytes, unless ctx has ended, and reports whether it can.
// The handler must then abort, so that the server sends no second end.
func (f *frameWriter) follow(ctx context.Context, w http.ResponseWriter) (end func(size int64, trailer http.Header) bool) {
	stream, r := streamOf(w), new(framedReply)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.replies[stream] = r
	context.AfterFunc(ctx, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.replies, stream)
	})
	return func(size int64, trailer http.Header) bool {
		last := lastFrame(stream, trailer)
		f.writing.Lock()
		defer f.writing.Unlock()
		f.mu.Lock()
		r.size, r.last = size, last
		f.mu.Unlock()
		f.addDue()
		return last != nil
	}
}

// streamOf returns the ID of a reply's stream, which the server does not export, or else 0.
func streamOf(w http.ResponseWriter) uint32 {
	if outer, ok := w.(interface{ Unwrap() http.ResponseWriter }); ok {
		return streamOf(outer.Unwrap())
	}
	v := reflect.ValueOf(w)
	for _, name := range []string{"rws", "stream", "id"} {
		if v = reflect.Indirect(v); v.Kind() != reflect.Struct {
			return 0
		}
		v = v.FieldByName(name)
	}
	if !v.CanUint() {
		return 0
	}
	return uint32(v.Uint())
}

// lastFrame returns nil for stream 0, and for a trailer that needs several.
func lastFrame(stream uint32, trailer http.Header) []byte {
	const longest = 16 << 10
	var block, frame bytes.Buffer
	fields, framer := hpack.NewEncoder(&block), http2.NewFramer(&frame, nil)
	for name, values := range trailer {
		for _, value := range values { // A sensitive field leaves the connection's table alone.
			_ = fields.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: value, Sensitive: true}) // A buffer takes all.
		}
	}
	if block.Len() == 0 {
		_ = framer.WriteData(stream, true, nil) // It writes nothing if it fails.
	} else if block.Len() <= longest {
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}) // Likewise.
	}
	return frame.Bytes()
}

// followFrames returns the writer for a connection over s that has turned out to carry HTTP/2.
func (s *clientSocket) followFrames(out io.Writer) *frameWriter {
	f := &frameWriter{out: out, replies: map[uint32]*framedReply{}}
	s.frames.Store(f)
	return f
}

// A framedTLS connection is written through a frameWriter.
type framedTLS struct {
	*tls.Conn
	frames *frameWriter
}

func (c framedTLS) Write(p []byte) (int, error) { return c.frames.Write(p) }

// followFramesUnderTLS has a server with a TLSConfig use frameWriters. Net/http's own copy of this server takes only a bare *tls.Conn.
//
//nolint:staticcheck // So the deprecated one is needed.
func followFramesUnderTLS(server *http.Server) error {
	h2 := new(http2.Server)
	if err := http2.ConfigureServer(server, h2); err != nil {
		return err
	}
	server.TLSNextProto[http2.NextProtoTLS] = func(server *http.Server, conn *tls.Conn, h http.Handler) {
		ctx := h.(interface{ BaseContext() context.Context }).BaseContext()
		h2.ServeConn(framedTLS{conn, socketOf(conn).followFrames(conn)}, &http2.ServeConnOpts{Context: ctx, Handler: h, BaseConfig: server})
	}
	return nil
}

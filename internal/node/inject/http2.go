package inject

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// frameAltSvc does what that header does. See RFC 7838.
const frameAltSvc http2.FrameType = 0xa

// An http2Proxy passes frames on as they come, and changes only blocks of headers. So streams, windows, pings and GOAWAY
// are between the actor and its server, and nothing is held here for a reader that has stalled.
type http2Proxy struct {
	*session
	up, down *framed
	// writing is held while a frame or a block is written to the actor.
	writing sync.Mutex
	// greeted is closed once the server's settings have been passed on, which must come first, or never will be.
	greeted chan struct{}

	// The rest is for the filter of requests. Opened is the highest stream that the actor has begun, and sent the highest that the server knows.
	opened, sent uint32
	// owed is how much of the connection's window Stet's own answers have used, without the server's knowledge.
	owed uint32
}

func newHTTP2Proxy(s *session, up, down *direction) *http2Proxy {
	return &http2Proxy{session: s, up: newFramed(up, maxRequestHead), down: newFramed(down, maxReplyHead), greeted: make(chan struct{})}
}

// requests is the filter for what the actor sends.
func (p *http2Proxy) requests(ctx context.Context) error {
	preface, err := p.up.in.Peek(len(http2.ClientPreface))
	if err != nil {
		return err
	} else if string(preface) != http2.ClientPreface {
		return errBadFrame
	}
	for err = p.up.pass(int64(len(preface))); err == nil; {
		var h http2.FrameHeader
		if h, err = p.up.peekFrame(); err == nil {
			err = p.passActors(ctx, h)
		}
	}
	return err
}

func (p *http2Proxy) passActors(ctx context.Context, h http2.FrameHeader) error {
	refused := h.StreamID%2 == 1 && p.sent < h.StreamID && h.StreamID <= p.opened // The server takes an earlier one for closed.
	switch {
	case h.Type == http2.FrameHeaders:
		return p.passRequest(ctx, h)
	case h.Type == http2.FrameContinuation || h.Type == http2.FramePushPromise:
		return errBadFrame
	case h.Type == http2.FrameSettings:
		return p.up.passSettings(h)
	case h.Type == http2.FrameWindowUpdate && h.StreamID == 0 && h.Length == 4 && p.owed > 0:
		return p.repay(h)
	case !refused:
		return p.up.passFrame(h)
	}
	if err := p.up.dropFrame(h); err != nil || h.Type != http2.FrameData || h.Length == 0 {
		return err
	}
	return p.tellActor(func() error { return p.down.framer.WriteWindowUpdate(0, h.Length) })
}

// repay keeps back from the server the credit that the actor gives for Stet's own answers.
func (p *http2Proxy) repay(h http2.FrameHeader) error {
	payload, err := p.up.readPayload(h)
	if err != nil {
		return err
	}
	credit := binary.BigEndian.Uint32(payload) &^ (1 << 31)
	kept := min(credit, p.owed)
	if p.owed -= kept; kept == credit {
		return nil
	}
	return p.up.framer.WriteWindowUpdate(0, credit-kept)
}

func (p *http2Proxy) passRequest(ctx context.Context, h http2.FrameHeader) error {
	b, err := p.up.readBlock(h)
	switch {
	case err != nil:
		return err
	case h.StreamID%2 == 0, h.StreamID <= p.opened && slices.ContainsFunc(b.fields, isOddField):
		return errBadFrame
	case h.StreamID <= p.sent: // These are trailers.
		return p.up.writeBlock(b)
	case h.StreamID <= p.opened:
		return nil
	}
	p.opened = h.StreamID
	if err := p.up.out.Flush(); err != nil { // The leader may have to be asked.
		return err
	}
	added, refused := p.decideOn(ctx, b)
	if refused != nil {
		return p.answer(b, refused)
	}
	b.fields = slices.DeleteFunc(b.fields, func(f hpack.HeaderField) bool { return added.replace(f.Name) })
	for _, header := range added {
		b.fields = append(b.fields, hpack.HeaderField{Name: strings.ToLower(header.Header), Value: header.Value, Sensitive: true})
	}
	p.sent = h.StreamID
	return p.up.writeBlock(b)
}

// isOddField reports whether a field could break a line or a body apart, where a server passes the request on in HTTP/1.
func isOddField(f hpack.HeaderField) bool {
	if f.IsPseudo() && strings.ContainsAny(f.Value, " \t") {
		return true
	}
	name := strings.TrimPrefix(f.Name, ":")
	return !httpguts.ValidHeaderFieldName(name) || name != strings.ToLower(name) || name == "transfer-encoding" || !httpguts.ValidHeaderFieldValue(f.Value)
}

func (b *block) values(name string) (values []string) {
	for _, f := range b.fields {
		if f.Name == name {
			values = append(values, f.Value)
		}
	}
	return values
}

func (p *http2Proxy) decideOn(ctx context.Context, b *block) (headers, *refusal) {
	methods, authorities := b.values(":method"), append(b.values(":authority"), b.values("host")...)
	if len(methods) != 1 || slices.ContainsFunc(b.fields, isOddField) {
		return nil, malformed("an invalid header")
	}
	elsewhere := slices.ContainsFunc(b.values(":path"), func(path string) bool { return !strings.HasPrefix(path, "/") && path != "*" }) ||
		slices.ContainsFunc(b.values(":scheme"), func(scheme string) bool { return scheme != "https" && scheme != "http" })
	if elsewhere {
		authorities = nil
	}
	if methods[0] == http.MethodConnect && slices.Equal(b.values(":protocol"), []string{"websocket"}) { // It is HTTP/2's form of that upgrade.
		return p.decide(ctx, http.MethodGet, authorities...)
	}
	return p.decide(ctx, methods[0], authorities...)
}

// answer refuses one stream. The others go on.
func (p *http2Proxy) answer(request *block, r *refusal) error {
	id, body := request.StreamID, []byte(r.text)
	if slices.Contains(request.values(":method"), http.MethodHead) {
		body = nil
	}
	p.owed += uint32(len(body))
	return p.tellActor(func() error {
		err := p.down.writeBlock(&block{FrameHeader: http2.FrameHeader{Type: http2.FrameHeaders, StreamID: id}, fields: []hpack.HeaderField{
			{Name: ":status", Value: fmt.Sprint(r.status)}, {Name: "content-type", Value: "text/plain; charset=utf-8"}, {Name: "content-length", Value: fmt.Sprint(len(r.text))},
		}})
		if err = errors.Join(err, p.down.framer.WriteData(id, true, body)); err != nil || request.Flags.Has(http2.FlagHeadersEndStream) {
			return err
		}
		return p.down.framer.WriteRSTStream(id, http2.ErrCodeNo)
	})
}

// tellActor writes frames of Stet's own between the server's.
func (p *http2Proxy) tellActor(write func() error) error {
	if err := p.up.out.Flush(); err != nil { // A server may wait for the actor's preface.
		return err
	}
	<-p.greeted
	p.writing.Lock()
	defer p.writing.Unlock()
	return errors.Join(write(), p.down.out.Flush())
}

// replies is the filter for what the server sends.
func (p *http2Proxy) replies() error {
	greet := sync.OnceFunc(func() { close(p.greeted) })
	defer greet()
	h, err := p.down.peekFrame()
	if err == nil && h.Type != http2.FrameSettings {
		return errNotAReply
	}
	for err == nil {
		if err = p.passServers(h); err == nil {
			greet()
			h, err = p.down.peekFrame()
		}
	}
	return err
}

func (p *http2Proxy) passServers(h http2.FrameHeader) error {
	p.writing.Lock()
	defer p.writing.Unlock()
	switch h.Type {
	case http2.FrameHeaders, http2.FramePushPromise:
		b, err := p.down.readBlock(h)
		if err != nil {
			return err
		}
		b.fields = slices.DeleteFunc(b.fields, func(f hpack.HeaderField) bool { return f.Name == altSvc })
		return p.down.writeBlock(b)
	case http2.FrameSettings:
		return p.down.passSettings(h)
	case frameAltSvc:
		return p.down.dropFrame(h)
	default:
		return p.down.passFrame(h)
	}
}

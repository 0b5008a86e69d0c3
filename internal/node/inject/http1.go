package inject

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// maxPipelined is how many requests may wait for their replies before the next is held back.
const maxPipelined = 256

var (
	requestLine = regexp.MustCompile(`^(\S+) ([^\x00-\x20\x7f]+) HTTP/1\.([01])$`)
	// absoluteTarget has the authority as its group.
	absoluteTarget = regexp.MustCompile(`(?i)^https?://([^/?#]*)`)
	statusLine     = regexp.MustCompile(`^HTTP/1\.[01] +(\d{3})\b`)

	errNotAReply = errors.New("the server does not answer in HTTP")
)

// An http1Proxy carries a connection for which neither side has chosen HTTP/2.
//
// If the server speaks first, or the actor begins with no request, that is another protocol. It then passes as it is, and gets no secret.
// Otherwise only HTTP passes: a server of another protocol would quote the secret's line in its complaint.
type http1Proxy struct {
	*session
	up, down *direction
	// deciding sets isHTTP.
	deciding sync.Once
	isHTTP   bool
	// waiting has the requests whose replies have not begun. Over is closed once no further reply is read as one.
	waiting chan *exchange
	over    chan struct{}
}

// An exchange is a request that has been passed on.
type exchange struct {
	method   string
	upgrades bool
	body     lookalike
	// answered is closed once the last reply to it has been passed on. Switched then says whether that was 101.
	answered chan struct{}
	switched bool
}

func newHTTP1Proxy(s *session, up, down *direction) *http1Proxy {
	return &http1Proxy{session: s, up: up, down: down, waiting: make(chan *exchange, maxPipelined), over: make(chan struct{})}
}

// speaksHTTP returns the guess of its first caller.
func (p *http1Proxy) speaksHTTP(guess bool) bool {
	p.deciding.Do(func() { p.isHTTP = guess })
	return p.isHTTP
}

// requests is the filter for what the actor sends.
func (p *http1Proxy) requests(ctx context.Context) error {
	seems, err := seemsRequest(p.up.in)
	if err != nil {
		return err
	} else if !p.speaksHTTP(seems) {
		return p.up.passRest()
	}
	for last := (*exchange)(nil); ; {
		head, refused, err := p.readRequest(ctx)
		if err != nil {
			return err
		} else if refused != nil {
			return p.answer(last, head.method, refused)
		} else if last != nil && last.body.found.Load() {
			return p.answer(last, head.method, refuse(http.StatusMisdirectedRequest, "the last request's body looks like a request: use a new connection"))
		}
		last = &exchange{method: head.method, upgrades: len(head.fields.values("Upgrade")) > 0, answered: make(chan struct{})}
		if err := p.send(last, head); err != nil {
			return err
		}
		if _, err := p.up.in.Peek(1); err != nil {
			return err
		}
		if last.upgrades && (!p.await(last) || last.switched) {
			return p.up.passRest()
		}
	}
}

// seemsRequest looks at as few bytes as it takes to tell, since another protocol may have said all for now.
func seemsRequest(in *bufio.Reader) (bool, error) {
	if _, err := in.Peek(1); err != nil {
		return false, err
	}
	arrived, _ := in.Peek(in.Buffered())
	inMethod, first := true, 1
	if rest := bytes.TrimLeft(arrived, "\r\n"); len(rest) > 0 { // Servers ignore empty lines before a request.
		first += len(arrived) - len(rest)
	}
	for n := first; n <= in.Size(); n++ {
		start, err := in.Peek(n)
		if err != nil {
			return false, nil // The filter meets that error behind these bytes.
		}
		switch c := start[n-1]; {
		case c == '\n':
			return strings.Contains(string(start), " HTTP/1."), nil
		case c == ' ' && n > first:
			inMethod = false
		case inMethod && !httpguts.IsTokenRune(rune(c)), c < ' ' && c != '\r':
			return false, nil
		}
	}
	return !inMethod, nil
}

// A requestHead is one that may be passed on.
type requestHead struct {
	line, method string
	fields       fields
	length       int64
}

// readRequest returns the next head, with the rules' headers.
func (p *http1Proxy) readRequest(ctx context.Context) (head requestHead, _ *refusal, err error) {
	room := maxRequestHead
	if err = skipEmptyLines(p.up.in); err == nil {
		head.line, err = readLine(p.up.in, &room)
	}
	parts := requestLine.FindStringSubmatch(head.line)
	if err == nil && (parts == nil || !httpguts.ValidHeaderFieldName(parts[1])) {
		return head, malformed("such a first line"), nil
	} else if err == nil {
		head.fields, err = readFields(p.up.in, room)
	}
	if errors.Is(err, errLongHead) {
		return head, refuse(http.StatusRequestHeaderFieldsTooLarge, "the headers are too long: use at most %d KiB", maxRequestHead>>10), nil
	} else if err != nil {
		return head, nil, err
	}
	head.method = parts[1]
	if refused := head.frame(parts[3] == "1"); refused != nil {
		return head, refused, nil
	}
	if err := p.up.out.Flush(); err != nil { // The leader may have to be asked.
		return head, nil, err
	}
	added, refused := p.decide(ctx, head.method, head.authority(parts[2]))
	head.fields = slices.DeleteFunc(head.fields, func(f field) bool { return added.replace(f.name()) })
	for _, h := range added {
		head.fields = append(head.fields, field(h.Header+": "+h.Value))
	}
	return head, refused, nil
}

// frame finds the length of the body, unless there is any doubt about it.
func (h *requestHead) frame(mayChunk bool) *refusal {
	length, valid := h.fields.contentLength(0)
	switch codings := h.fields.values("Transfer-Encoding"); {
	case slices.ContainsFunc(h.fields, field.isOdd):
		return malformed("an invalid header")
	case len(h.fields.values("Host")) > 1:
		return malformed("two hosts")
	case !valid:
		return malformed("an invalid Content-Length")
	case len(codings) == 0:
		h.length = length
	case len(codings) == 1 && strings.EqualFold(codings[0], "chunked") && mayChunk && len(h.fields.values("Content-Length")) == 0:
		h.length = chunked
	default:
		return malformed("that Transfer-Encoding")
	}
	return nil
}

// authority returns the one that the request asks for, or "". That of an absolute target replaces the Host.
func (h *requestHead) authority(target string) string {
	host := slices.IndexFunc(h.fields, func(f field) bool { return strings.EqualFold(f.name(), "Host") })
	if parts := absoluteTarget.FindStringSubmatch(target); parts != nil {
		if host >= 0 && h.fields[host].value() != parts[1] {
			h.fields[host] = field("Host: " + parts[1])
		}
		return parts[1]
	} else if host < 0 || target[0] != '/' && target != "*" {
		return ""
	}
	return h.fields[host].value()
}

func (p *http1Proxy) send(e *exchange, head requestHead) error {
	select {
	case p.waiting <- e:
	case <-p.over:
	}
	if err := writeHead(p.up.out, head.line, head.fields); err != nil {
		return err
	}
	p.up.body = &e.body
	defer func() { p.up.body = nil }()
	return p.up.passBody(head.length)
}

// await reports whether the reply to a request has been passed on, once it has or never will be.
func (p *http1Proxy) await(e *exchange) bool {
	_ = p.up.out.Flush() // The next write or read fails too.
	select {
	case <-e.answered:
	case <-p.over:
	}
	return chans.IsClosed(e.answered)
}

// answer refuses a request after the reply to the last one, if there was any. Nothing more is passed on, since its body's end may be in doubt.
func (p *http1Proxy) answer(last *exchange, method string, r *refusal) error {
	if last != nil && !p.await(last) {
		return p.up.dropRest()
	}
	err := writeHead(p.down.out, fmt.Sprint("HTTP/1.1 ", r.status, " ", http.StatusText(r.status)), fields{
		"Content-Type: text/plain; charset=utf-8", field(fmt.Sprint("Content-Length: ", len(r.text))), "Connection: close",
	})
	if err == nil && method != http.MethodHead {
		_, err = io.WriteString(p.down.out, r.text)
	}
	if errors.Join(err, p.down.out.Flush(), p.down.to.CloseWrite(), p.near.CloseWrite()) != nil {
		return tunnel.ErrUnwritable
	}
	return p.up.dropRest()
}

// replies is the filter for what the server sends.
func (p *http1Proxy) replies() error {
	stop := sync.OnceFunc(func() { close(p.over) })
	defer stop()
	if _, err := p.down.in.Peek(1); err != nil {
		return err
	} else if !p.speaksHTTP(false) {
		return p.down.passRest()
	}
	for {
		if err := skipEmptyLines(p.down.in); err != nil {
			return err
		}
		e := &exchange{answered: make(chan struct{})} // A server may say 408 unasked.
		select {
		case e = <-p.waiting:
		default:
		}
		length, err := p.passReplyHeads(e)
		if err != nil {
			return err
		} else if length == untilClose && !e.switched {
			stop()
		}
		if err := p.down.passBody(length); err != nil {
			return err
		}
		if close(e.answered); e.switched {
			stop()
			return p.down.passRest()
		}
	}
}

// passReplyHeads passes interim replies and the last one's head, and returns the length of its body.
func (p *http1Proxy) passReplyHeads(e *exchange) (length int64, _ error) {
	for {
		room := maxReplyHead
		line, err := readLine(p.down.in, &room)
		parts := statusLine.FindStringSubmatch(line)
		if err != nil {
			return 0, err
		} else if parts == nil {
			return 0, errNotAReply
		}
		head, err := readFields(p.down.in, room)
		if err != nil {
			return 0, err
		}
		status, _ := strconv.Atoi(parts[1]) // It is three digits.
		e.switched = status == http.StatusSwitchingProtocols
		length, valid := replyLength(e.method, status, head)
		if !valid || e.switched && !e.upgrades {
			return 0, errNotAReply
		}
		if status >= http.StatusOK && e.body.found.Load() {
			head = slices.DeleteFunc(head, func(f field) bool { return strings.EqualFold(f.name(), "Connection") })
			head = append(head, "Connection: close")
		}
		err = writeHead(p.down.out, line, slices.DeleteFunc(head, func(f field) bool { return strings.EqualFold(f.name(), altSvc) }))
		if err != nil || status >= http.StatusOK || e.switched {
			return length, err
		}
	}
}

func replyLength(method string, status int, head fields) (length int64, valid bool) {
	switch codings := head.values("Transfer-Encoding"); {
	case method == http.MethodHead || status < http.StatusOK || status == http.StatusNoContent || status == http.StatusNotModified:
		return 0, true
	case httpguts.HeaderValuesContainsToken(codings, "chunked"):
		return chunked, true
	case len(codings) > 0:
		return untilClose, true
	}
	return head.contentLength(untilClose)
}

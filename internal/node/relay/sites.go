package relay

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"unicode"

	"github.com/stet-run/stet/internal/base/spec"
)

// One address may serve many sites, as a CDN's does. So where only a host name has opened an address, the egress node reads which site
// the actor asks for. It holds no byte back: a server can do nothing with a greeting or a request whose last bytes are refused.
// See journal/bugs/allowed-address-never-closes.md.

// longestLine bounds the first line of a request, and longestHead that with its headers, or a ClientHello. Common servers take less.
const longestLine, longestHead = 64 << 10, 256 << 10

// http2Preface is the first line of HTTP/2, whose requests are not read.
const http2Preface = "PRI * HTTP/2.0\r\n"

var (
	// helloStart begins a TLS record of the handshake.
	helloStart = []byte{0x16, 0x03}
	// requestStart matches a method and the beginning of a path or a URL, and requestLine any line that a server might take for a request.
	requestStart = regexp.MustCompile(`^[!-~]+\s+(/|\w+://)`)
	requestLine  = regexp.MustCompile(`(?i)^[!-~]+\s.*HTTP/`)
)

// A siteCheck follows the output of one connection. Its methods take turns.
type siteCheck struct {
	allowed spec.Outbound
	// checked is the offset after pending, which the parser has yet to read.
	checked uint64
	pending []byte
	// The parser is a coroutine. It calls starved when it has read all, and leaves refusal when it ends.
	resume  func() (struct{}, bool)
	stop    func()
	starved func(struct{}) bool
	refusal error
}

// newSiteCheck returns nil, which refuses nothing, if there are no hosts. Close must follow.
func newSiteCheck(hosts []string) *siteCheck {
	if len(hosts) == 0 {
		return nil
	}
	c := &siteCheck{allowed: spec.Outbound{Hosts: hosts}}
	c.resume, c.stop = iter.Pull(func(starved func(struct{}) bool) {
		c.starved = starved
		c.refusal = c.parse()
	})
	return c
}

// check returns why the output at an offset must not leave, or nil. It may be given the same bytes again.
func (c *siteCheck) check(offset uint64, p []byte) error {
	if c == nil {
		return nil
	}
	if end := offset + uint64(len(p)); end > c.checked {
		c.pending, c.checked = p[c.checked-offset:], end
		c.resume()
		c.pending = nil
	}
	return c.refusal
}

func (c *siteCheck) close() {
	if c != nil {
		c.stop()
	}
}

// Read is for the parser.
func (c *siteCheck) Read(p []byte) (int, error) {
	for len(c.pending) == 0 {
		if !c.starved(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
	n := copy(p, c.pending)
	c.pending = c.pending[n:]
	return n, nil
}

// parse returns nil once the rest of the output is encrypted, or of a protocol that names no site.
func (c *siteCheck) parse() error {
	limited := &io.LimitedReader{R: c}
	for output := bufio.NewReaderSize(limited, longestLine); ; {
		limited.N = longestHead
		line, err := peekLine(output)
		switch {
		case bytes.HasPrefix(line, helloStart):
			return c.parseHello(output)
		case errors.Is(err, bufio.ErrBufferFull) && requestStart.Match(line):
			return errors.New("a request's first line is too long")
		case !requestLine.Match(line), string(line) == http2Preface:
			return nil
		}
		request, err := http.ReadRequest(output)
		if err == nil {
			err = c.allow((&url.URL{Host: request.Host}).Hostname())
		}
		if limited.N = math.MaxInt64; err == nil {
			_, err = io.Copy(io.Discard, request.Body)
		}
		if err != nil {
			return err
		}
	}
}

// peekLine skips the white space that servers allow before a request. It returns the line that follows, or the start of a TLS handshake.
func peekLine(r *bufio.Reader) (line []byte, err error) {
	for err == nil && !bytes.HasPrefix(line, helloStart) && !bytes.HasSuffix(line, []byte("\n")) {
		if line, err = r.Peek(len(line) + 1); len(line) == 1 && unicode.IsSpace(rune(line[0])) {
			_, err = r.Discard(1)
			line = nil
		}
	}
	return line, err
}

// parseHello has package tls read the ClientHello, and goes no further with the handshake.
func (c *siteCheck) parseHello(output io.Reader) error {
	var name *string
	err := tls.Server(listenOnly{Reader: output}, &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		name = &hello.ServerName
		return nil, io.EOF
	}}).HandshakeContext(context.Background())
	if name == nil {
		return err
	}
	return c.allow(*name)
}

// allow lets an empty name or an address pass, as those choose no site.
func (c *siteCheck) allow(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || name == "" || c.allowed.Names(strings.ToLower(strings.TrimSuffix(name, "."))) {
		return nil
	}
	return fmt.Errorf("its outbound rules do not allow the site %.300q", name)
}

// listenOnly is as much of a connection as a server uses until it has read a ClientHello.
type listenOnly struct {
	io.Reader
	net.Conn
}

func (l listenOnly) Read(p []byte) (int, error) { return l.Reader.Read(p) }

func (listenOnly) Write(p []byte) (int, error) { return len(p), nil }

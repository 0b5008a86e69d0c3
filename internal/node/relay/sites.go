package relay

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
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
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/stet-run/stet/internal/base/spec"
)

// One address may serve many sites, as a CDN's does. So where only a host name has opened an address, the egress node reads which site
// the actor asks for. It holds no byte back: a server can do nothing with a greeting or a request whose last bytes are refused.
// It reads the other connections too, and refuses nothing there, since later rules may narrow them. A worker names the sites in each call.
// See journal/bugs/allowed-address-never-closes.md.

// longestLine bounds the first line of a request, and longestHead that with its headers, or a ClientHello. Common servers take less.
const longestLine, longestHead = 64 << 10, 256 << 10

// http2Preface is the first line of HTTP/2, whose requests are not read. With postgresTLS a client of PostgreSQL asks to go on in TLS.
const http2Preface, postgresTLS = "PRI * HTTP/2.0\r\n", "\x00\x00\x00\x08\x04\xd2\x16\x2f"

var (
	// requestStart matches a request's method and target. Its groups are the target, and the host that a CONNECT or a URL has there.
	requestStart = regexp.MustCompile(`(?i)^(?:CONNECT\s+((\S+))|[\w!#$%&'*+.^|~-]+\s+([/*]\S*|\w+://([^/?#\s]*)\S*))`)
	httpVersion  = regexp.MustCompile(`(?i)\sHTTP/`)
)

// maxAsked bounds the sites that are remembered of one connection, and longestName is DNS's bound on each.
const maxAsked, longestName = 64, 253

// A siteCheck follows the output of one connection. Goroutines may share it.
type siteCheck struct {
	mu sync.Mutex
	// allowed has no hosts while any site may be asked for. Asked has those that have been, or else is longer than maxAsked.
	allowed spec.Outbound
	asked   []string
	// checked is the offset after pending, which the parser has yet to read.
	checked uint64
	pending []byte
	// The parser is a coroutine. It calls starved when it has read all, and leaves refusal when it ends.
	resume  func() (struct{}, bool)
	stop    func()
	starved func(struct{}) bool
	refusal error
}

// newSiteCheck returns one that refuses nothing while there are no hosts. Close must follow.
func newSiteCheck(hosts []string) *siteCheck {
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
	c.mu.Lock()
	defer c.mu.Unlock()
	if end := offset + uint64(len(p)); end > c.checked {
		c.pending, c.checked = p[c.checked-offset:], end
		c.resume()
		c.pending = nil
	}
	if !c.allowed.ByName() {
		return nil
	}
	return c.refusal
}

// narrow makes hosts the only ones, unless there are none, and returns why the connection must then end, or nil.
func (c *siteCheck) narrow(hosts []string) error {
	if c == nil || len(hosts) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	keepsAll := c.allowed.ByName() && !slices.ContainsFunc(c.allowed.Hosts, func(host string) bool { return !slices.Contains(hosts, host) })
	if c.allowed.Hosts = hosts; keepsAll {
		return nil
	}
	if len(c.asked) > maxAsked {
		c.refusal = errors.New("it has asked for too many sites to tell whether its new rules allow them")
	}
	for _, name := range c.asked {
		c.refusal = cmp.Or(c.refusal, c.allow(name))
	}
	return c.refusal
}

func (c *siteCheck) close() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	refusal := c.refusal
	c.stop()
	c.refusal = refusal // The parser's end is none.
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
		case string(line) == postgresTLS:
			_, _ = output.Discard(len(line)) // It is in the buffer.
			continue
		case beginsRecord(line):
			return c.parseHello(output)
		case !requestStart.Match(line), string(line) == http2Preface:
			return nil
		case errors.Is(err, bufio.ErrBufferFull):
			return errors.New("a request's first line is too long")
		case !httpVersion.Match(line):
			return nil
		}
		body, err := c.parseRequest(output, line)
		if limited.N = math.MaxInt64; err == nil {
			_, err = io.Copy(io.Discard, body)
		}
		if err != nil {
			return err
		}
	}
}

// peekLine skips the white space that servers allow before a request. It returns the line that follows, or the start of TLS.
func peekLine(r *bufio.Reader) (line []byte, err error) {
	for err == nil && !beginsRecord(line) && string(line) != postgresTLS && !bytes.HasSuffix(line, []byte("\n")) {
		if line, err = r.Peek(len(line) + 1); len(line) == 1 && unicode.IsSpace(rune(line[0])) {
			_, err = r.Discard(1)
			line = nil
		}
	}
	return line, err
}

// beginsRecord reports whether some server may take p for the start of a TLS record. An alert can come before the ClientHello.
func beginsRecord(p []byte) bool { return len(p) >= 2 && p[0] >= 0x14 && p[0] <= 0x17 && p[1] < 0x10 }

// beginsHandshake reports whether the header of a record and the byte after it are as only TLS has them. A length in
// little-endian order, such as MongoDB's 790, can have the same first two bytes.
func beginsHandshake(p []byte) bool {
	const changeCipher, alert, handshake, clientHello = 0x14, 0x15, 0x16, 1
	if len(p) < 6 || p[1] != 3 {
		return false
	}
	switch length := binary.BigEndian.Uint16(p[3:]); {
	case length == 0: // Some servers skip an empty record.
		return changeCipher <= p[5] && p[5] <= handshake
	case p[0] == changeCipher:
		return length == 1 && p[5] == 1
	case p[0] == alert:
		return length == 2 && p[5] == 1 // Only a warning lets a handshake follow.
	}
	return p[0] == handshake && p[5] == clientHello
}

// parseRequest checks the head of the request whose line has been peeked at.
func (c *siteCheck) parseRequest(output *bufio.Reader, line []byte) (body io.Reader, _ error) {
	parts := requestStart.FindSubmatch(line)
	if err := c.allow(string(parts[2]) + string(parts[4])); err != nil {
		return nil, err
	}
	// The target is overwritten in the buffer. Package http would refuse some that servers take, and hide the Host header behind a URL's host.
	for _, target := range [][]byte{parts[1], parts[3]} {
		copy(target, strings.Repeat("/", len(target)))
	}
	request, err := http.ReadRequest(output)
	if err != nil {
		return nil, err
	}
	return request.Body, c.allow(request.Host)
}

// parseHello has package tls read the ClientHello, and goes no further with the handshake. Unless the output is surely TLS, it may be another protocol's.
func (c *siteCheck) parseHello(output *bufio.Reader) error {
	start, _ := output.Peek(6) // It fails only as the connection ends.
	surely := beginsHandshake(start)
	var name *string
	err := tls.Server(listenOnly{Reader: output}, &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		name = &hello.ServerName
		return nil, io.EOF
	}}).HandshakeContext(context.Background())
	switch {
	case name != nil:
		return c.allow(*name)
	case surely:
		return err
	}
	return nil
}

// allow takes a host, which may have a port. An empty one or an address passes, as those choose no site.
func (c *siteCheck) allow(host string) error {
	name := strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
	if _, err := netip.ParseAddr(name); err == nil || name == "" {
		return nil
	} else if len(name) > longestName {
		return errors.New("a site's name is too long")
	}
	if len(c.asked) <= maxAsked && !slices.Contains(c.asked, name) {
		c.asked = append(c.asked, strings.Clone(name))
	}
	if !c.allowed.ByName() || c.allowed.Names(name) {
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

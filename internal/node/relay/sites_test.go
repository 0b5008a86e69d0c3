package relay

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
)

func helloFor(t *testing.T, name string) string {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: name, InsecureSkipVerify: true}).HandshakeContext(t.Context()) //nolint:errcheck,gosec // Nothing answers.
	hello := make([]byte, 1<<14)
	n, err := far.Read(hello)
	if err != nil {
		t.Fatal(err)
	}
	return string(hello[:n])
}

// inRecords gives each byte of a handshake a record of its own.
func inRecords(hello string) string {
	var records strings.Builder
	for _, b := range []byte(hello[5:]) {
		records.Write([]byte{0x16, 3, 1, 0, 1, b})
	}
	return records.String()
}

func TestOnlyTheAllowedSitesAreAskedFor(t *testing.T) {
	get := func(host string) string { return "GET / HTTP/1.1\r\nHost: " + host + "\r\n\r\n" }
	good, bad := get("api.example"), get("other.example")
	const post = "POST / HTTP/1.1\r\nHost: api.example\r\n"
	for name, c := range map[string]struct {
		output  string
		allowed bool
	}{
		"TLS":                  {helloFor(t, "API.example") + bad, true},
		"TLS under a wildcard": {helloFor(t, "a.b.example.org"), true},
		"TLS to the address":   {helloFor(t, "198.51.100.2"), true},
		"TLS in small records": {inRecords(helloFor(t, "api.example")), true},
		"HTTP":                 {good + get("API.example.:8080") + get("198.51.100.2:80") + "GET / HTTP/1.0\n\n", true},
		"a request in a body":  {post + "Content-Length: 39\r\n\r\n" + bad + good, true},
		"a large body":         {post + "Transfer-Encoding: chunked\r\n\r\n80000\r\n" + strings.Repeat("x", 0x80000) + "\r\n0\r\n\r\n" + good, true},
		"a WebSocket":          {good + "\x81\x85abcdefghi\n" + bad, true},
		"HTTP/2":               {"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", true},
		"a binary protocol that carries a request": {"\x05\x01\x00" + bad, true},
		"PostgreSQL":                        {postgresTLS + helloFor(t, "api.example"), true},
		"a length that looks like a record": {"\x16\x01\x00\x00\x07" + strings.Repeat("\x00", 273), true},
		"MongoDB's 790 bytes":               {"\x16\x03\x00\x00\x01\x00\x00\x00" + strings.Repeat("x", 782), true},
		"MongoDB's 788 bytes":               {"\x14\x03\x00\x00\x01\x00\x00\x00" + strings.Repeat("x", 780), true},
		"a logged request":                  {`<14>Jan 10 web "GET / HTTP/1.1" 200` + "\n", true},
		"a path that is not escaped":        {"GET /100% HTTP/1.1\r\nHost: api.example\r\n\r\n" + good, true},
		"a URL":                             {"GET http://api.example:80/a HTTP/1.1\r\nHost: api.example\r\n\r\n", true},
		"SSH":                               {"SSH-2.0-OpenSSH_9.2\r\n" + bad, true},
		"bytes without a line's end":        {strings.Repeat("x", 2*longestHead), true},

		"TLS to another":                  {helloFor(t, "other.example"), false},
		"TLS to another in small records": {inRecords(helloFor(t, "other.example")), false},
		"TLS to the wildcard's own name":  {helloFor(t, "example.org"), false},
		"TLS after an alert":              {"\x15\x03\x01\x00\x02\x01\x5a" + helloFor(t, "other.example"), false},
		"TLS after an empty record":       {"\x16\x03\x01\x00\x00" + helloFor(t, "other.example"), false},
		"TLS of no version":               {"\x16\x00" + helloFor(t, "other.example")[2:], false},
		"PostgreSQL to another":           {postgresTLS + helloFor(t, "other.example"), false},
		"in the header beside a URL":      {"GET http://api.example/" + bad[len("GET /"):], false},
		"HTTP to another":                 {bad, false},
		"after empty lines":               {"\r\n\n" + bad, false},
		"in a later request":              {good + post + "Content-Length: 2\r\n\r\nhi" + bad, false},
		"in a URL":                        {"GET http://other.example/ HTTP/1.1\r\nHost: api.example\r\n\r\n", false},
		"in a second header":              {post + "Host: other.example\r\n\r\n", false},
		"through a proxy":                 {"CONNECT other.example:443 HTTP/1.1\r\n\r\n", false},
		"after a long path":               {"GET /" + strings.Repeat("x", longestLine) + bad[len("GET /"):], false},
	} {
		for _, size := range []int{1, 1000, len(c.output)} {
			check, offset := newSiteCheck([]string{"api.example", "*.example.org"}), uint64(0)
			var refusal error
			for p := range slices.Chunk([]byte(c.output), size) {
				_ = check.check(offset, p[:len(p)/2]) // A delivery that breaks off is repeated.
				if refusal = check.check(offset, p); refusal != nil {
					break
				}
				offset += uint64(len(p))
			}
			if check.close(); (refusal == nil) != c.allowed {
				t.Errorf("%s, in pieces of %d: %v", name, size, refusal)
			}
		}
	}
}

func TestNarrowerSitesEndTheConnectionsThatHaveAskedForOthers(t *testing.T) {
	const get = "GET / HTTP/1.1\r\nHost: %s\r\n\r\n"
	for _, before := range [][]string{nil, {"api.example", "other.example"}} {
		for output, stays := range map[string]bool{
			"": true, "SSH-2.0\r\n": true, helloFor(t, "api.example"): true, fmt.Sprintf(get, "api.example"): true,
			helloFor(t, "other.example"): false, fmt.Sprintf(get+get, "other.example", "api.example"): false,
		} {
			c := newSiteCheck(before)
			check(t, errors.Join(c.check(0, []byte(output)), c.narrow(nil), c.narrow(before)))
			if err := c.narrow([]string{"api.example"}); (err == nil) != stays {
				t.Errorf("%.40q under %q: %v", output, before, err)
			}
			if more := fmt.Sprintf(get, "other.example"); output == "" && c.check(0, []byte(more)) == nil {
				t.Errorf("under %q, an open connection may go on to ask for a forbidden site", before)
			}
			c.close()
		}
	}
}

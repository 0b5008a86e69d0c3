package inject

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// An end is the test's side of a connection, as the actor or as the server.
type end struct {
	*tls.Conn
	wire *wire
}

// connect returns both ends after their handshakes, with the injector between them or without.
func (r *rig) connect(injected bool, protocols ...string) (actor, server end) {
	l, dial := listen(r.t), new(net.Dialer).DialContext
	if r.address = l.Addr().String(); injected {
		dial = r.dial
	}
	near, err := dial(r.t.Context(), "tcp4", r.address)
	check(r.t, err)
	far, err := l.Accept()
	check(r.t, err)
	actor.wire, server.wire = &wire{Socket: tunnel.NewSocket(near.(*net.TCPConn))}, &wire{Socket: tunnel.NewSocket(far.(*net.TCPConn))}
	actor.Conn = tls.Client(actor.wire, &tls.Config{RootCAs: r.trusted, ServerName: "api.example", NextProtos: protocols})
	server.Conn = tls.Server(server.wire, &tls.Config{Certificates: []tls.Certificate{r.server.Certificate}, NextProtos: protocols})
	r.t.Cleanup(func() { tunnel.Abort(near); tunnel.Abort(far) })
	shaken := make(chan error)
	go func() { shaken <- server.HandshakeContext(r.t.Context()) }()
	check(r.t, errors.Join(actor.HandshakeContext(r.t.Context()), <-shaken))
	return actor, server
}

// say writes a text in pieces of any size, without waiting for its reader.
func (e end) say(random *rand.Rand, text string) (done chan error) {
	var pieces []string
	for text != "" {
		n := min(len(text), 1+random.IntN(1<<random.IntN(16)))
		pieces, text = append(pieces, text[:n]), text[n:]
	}
	done = make(chan error, 1)
	go func() {
		var err error
		for _, piece := range pieces {
			_, failure := io.WriteString(e, piece)
			err = cmp.Or(err, failure)
		}
		done <- err
	}()
	return done
}

var endings = []string{"close_notify", "a bare end", "a reset"}

func (e end) finish(how string) {
	switch how {
	case endings[0]:
		_ = e.CloseWrite() // Its peer tells what has come.
		fallthrough
	case endings[1]:
		_ = e.wire.CloseWrite()
	default:
		tunnel.Abort(e.wire)
	}
}

func (e end) ending() string {
	switch rest, err := io.ReadAll(e); {
	case len(rest) > 0:
		return fmt.Sprintf("%.100q", rest)
	case err != nil:
		return endings[2]
	case e.wire.ended:
		return endings[1]
	}
	return endings[0]
}

// endBoth has either end finish first, and returns what each sees.
func endBoth(random *rand.Rand, ends ...end) (seen []string) {
	random.Shuffle(2, func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
	for i := 0; i < 2 && !slices.Contains(seen, endings[2]); i++ {
		ends[i].finish(endings[random.IntN(len(endings))])
		seen = append(seen, ends[1-i].ending())
	}
	return seen
}

func pick(random *rand.Rand, from ...string) string { return from[random.IntN(len(from))] }

func filler(random *rand.Rand) string {
	return strings.Repeat(pick(random, "x", "GET / HTTP/1.1\r\n", "\r\n0\r\n"), random.IntN(1<<random.IntN(13)))
}

// body returns the last headers of a message, and all that follows.
func body(random *rand.Rand) (headers, rest string) {
	if text := filler(random); random.IntN(2) == 0 {
		return fmt.Sprintf("content-length: %d\r\n", len(text)), text
	}
	for range random.IntN(4) {
		text := "c" + filler(random)
		rest += fmt.Sprintf("%x\r\n%s\r\n", len(text), text)
	}
	return "Transfer-Encoding: chunked\r\n", rest + "0\r\n" + pick(random, "", "Checksum: 1\r\n") + "\r\n"
}

func oddHeaders(random *rand.Rand) (headers string) {
	for range random.IntN(5) {
		headers += pick(random, "X-Forwarded-For: 1.2.3.4", "x-lower:no space", "Te: trailers", "Connection: keep-alive, X-Hop", "X-Hop: é", "Twice: 1", "Empty:") + "\r\n"
	}
	return headers
}

// http1Dialogue returns what each end reads. Without the injector, the actor sends the secret itself.
func http1Dialogue(r *rig, seed uint64, injected bool) (record []string) {
	random, pieces := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	actor, server := r.connect(injected)
	pass := func(from, to end, text string, length int) {
		done, got := from.say(pieces, text), make([]byte, length)
		_, err := io.ReadFull(to, got)
		check(r.t, errors.Join(err, <-done))
		record = append(record, string(got))
	}
	request := func(method, headers, rest string) (text string, length int) {
		target := pick(random, "/", "/a%2Fb/auth0|7", "//a/../b?x=1;y&z=100%", "/é{}", "https://api.example/c", "/"+strings.Repeat("long", 5000))
		head, secret := method+" "+target+" HTTP/1.1\r\nhost: api.example\r\n"+oddHeaders(random)+headers, "Authorization: "+key+"\r\n"
		if text, length = head+secret+"\r\n"+rest, len(head+secret+"\r\n"+rest); injected {
			text = head + pick(pieces, "", "authorization: unused\r\n") + "\r\n" + rest
		}
		return text, length
	}
	for range 1 + random.IntN(4) {
		requests, length, replies := "", 0, ""
		for range 1 + random.IntN(3) { // They are pipelined.
			method := pick(random, "GET", "HEAD", "POST", "PURGE")
			headers, rest := body(random)
			text, n := request(method, headers, strings.ReplaceAll(rest, "HTTP/", "HTTX/")) // A lookalike would end the connection.
			status := pick(random, "200 OK", "200 Fine by me", "304 Not Modified", "500")
			if headers, rest = body(random); method == "HEAD" || status[:3] == "304" {
				rest = ""
			}
			requests, length = requests+text, length+n
			replies += pick(random, "", "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n") + "HTTP/1.1 " + status + "\r\n" + oddHeaders(random) + headers + "\r\n" + rest
		}
		pass(actor, server, requests, length)
		pass(server, actor, replies, len(replies))
	}
	switch random.IntN(4) {
	case 0:
		text, length := request("GET", "Upgrade: tcp\r\nConnection: Upgrade\r\n", "")
		pass(actor, server, text, length)
		text = "HTTP/1.1 101 UPGRADED\r\n\r\n" + filler(random)
		pass(server, actor, text, len(text))
		text = "GET / HTTP/1.1\r\nHost: api.example\r\n\r\n"
		pass(actor, server, text, len(text))
	case 1:
		text, length := request("PUT", "Content-Length: 1000000\r\n", "only a part")
		pass(actor, server, text, length)
		text = "HTTP/1.1 200 OK\r\n\r\nwithout a length" + filler(random)
		pass(server, actor, text, len(text))
	}
	return append(record, endBoth(random, actor, server)...)
}

// A framer is an end in HTTP/2.
type framer struct {
	*http2.Framer
	encoder *hpack.Encoder
	encoded bytes.Buffer
}

func newFramer(e end) *framer {
	f := &framer{Framer: http2.NewFramer(e, e)}
	f.encoder, f.ReadMetaHeaders = hpack.NewEncoder(&f.encoded), hpack.NewDecoder(firstTableSize, nil)
	return f
}

// writeHeaders takes names and values in turn.
func (f *framer) writeHeaders(id uint32, last bool, fields ...string) error {
	const firstPart = 1000
	f.encoded.Reset()
	for field := range slices.Chunk(fields, 2) {
		_ = f.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // A buffer takes all.
	}
	first := f.encoded.Next(firstPart)
	err := f.WriteHeaders(http2.HeadersFrameParam{
		StreamID: id, BlockFragment: first, EndStream: last, EndHeaders: f.encoded.Len() == 0, PadLength: uint8(id % 3), Priority: http2.PriorityParam{Weight: uint8(id % 5)},
	})
	for err == nil && f.encoded.Len() > 0 {
		part := f.encoded.Next(recordSize)
		err = f.WriteContinuation(id, f.encoded.Len() == 0, part)
	}
	return err
}

func (f *framer) read(t testing.TB) string {
	frame, err := f.ReadFrame()
	check(t, err)
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		text := fmt.Sprint("HEADERS ", frame.StreamID, " ", frame.StreamEnded(), " ", frame.Priority.Weight)
		for _, field := range frame.Fields {
			text += " " + field.Name + "=" + field.Value
		}
		return text
	case *http2.DataFrame:
		return fmt.Sprint("DATA ", frame.StreamID, " ", frame.StreamEnded(), " ", string(frame.Data()))
	case *http2.WindowUpdateFrame:
		return fmt.Sprint("WINDOW_UPDATE ", frame.StreamID, " ", frame.Increment)
	case *http2.RSTStreamFrame:
		return fmt.Sprint("RST_STREAM ", frame.StreamID, " ", frame.ErrCode)
	case *http2.GoAwayFrame:
		return fmt.Sprint("GOAWAY ", frame.LastStreamID, " ", frame.ErrCode)
	}
	return frame.Header().String()
}

// connectHTTP2 returns once the prefaces have passed.
func (r *rig) connectHTTP2(injected bool) (actor, server end, actors, servers *framer) {
	actor, server = r.connect(injected, protoHTTP2)
	actors, servers = newFramer(actor), newFramer(server)
	_, writeErr := io.WriteString(actor, http2.ClientPreface)
	_, readErr := io.ReadFull(server, make([]byte, len(http2.ClientPreface)))
	check(r.t, errors.Join(writeErr, readErr, actors.WriteSettings(), servers.WriteSettings()))
	actors.read(r.t)
	servers.read(r.t)
	return actor, server, actors, servers
}

func requestFields(method, authority string, more ...string) []string {
	return append([]string{":method", method, ":scheme", "https", ":authority", authority, ":path", "/a%2Fb|c"}, more...)
}

func http2Dialogue(r *rig, seed uint64, injected bool) (record []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	actor, server, actors, servers := r.connectHTTP2(injected)
	secret := key
	if injected {
		secret = "unused"
	}
	for id, steps := uint32(1), 0; steps < 30; steps++ {
		from, to, last, value := actors, servers, random.IntN(2) == 0, strings.Repeat("~", random.IntN(1<<random.IntN(16)))
		if steps > 0 && random.IntN(2) == 0 {
			from, to = servers, actors
		}
		written, choice := make(chan error, 1), min(random.IntN(8), steps*8)
		if choice == 0 && from == actors {
			id += 2
		}
		go func() {
			switch {
			case choice == 0 && from == actors:
				written <- from.writeHeaders(id, last, requestFields("POST", "api.example:443", "x-forwarded-for", value, "te", "trailers", "authorization", secret)...)
			case choice == 0:
				written <- from.writeHeaders(id, last, ":status", "200", "grpc-status", "5", "x", value)
			case choice == 1:
				written <- from.writeHeaders(id, true, "checksum", value)
			case choice == 2:
				written <- from.WritePing(last, [8]byte{})
			case choice == 3:
				written <- from.WriteWindowUpdate(id*uint32(steps%2), uint32(len(value)+1))
			case choice == 4:
				written <- from.WriteRSTStream(id, http2.ErrCodeRefusedStream)
			case choice == 5:
				written <- from.WriteGoAway(id, http2.ErrCodeNo, nil)
			default:
				written <- from.WriteData(id, last, []byte(value))
			}
		}()
		record = append(record, to.read(r.t))
		check(r.t, <-written)
	}
	return append(record, endBoth(random, actor, server)...)
}

func TestARuleChangesNothingButItsHeader(t *testing.T) {
	for name, dialogue := range map[string]func(*rig, uint64, bool) []string{"HTTP/1.1": http1Dialogue, "HTTP/2": http2Dialogue} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for seed := range uint64(60) {
				want, got := dialogue(r, seed, false), dialogue(r, seed, true)
				for i := range max(len(want), len(got)) {
					if i >= min(len(want), len(got)) || got[i] != want[i] {
						t.Fatalf("seed %d, step %d: got %.400q, want %.400q", seed, i, got[min(i, len(got)):], want[min(i, len(want)):])
					}
				}
			}
		})
	}
}

func TestARefusedStreamLeavesTheOthersAndTheWindowsAsTheyWere(t *testing.T) {
	const answer = "stet: this connection serves only api.example\n"
	r := newRig(t)
	_, _, actors, servers := r.connectHTTP2(true)
	check(t, errors.Join(
		actors.writeHeaders(15, false, requestFields("POST", "other.example")...), actors.WriteData(15, false, []byte("upload")), actors.writeHeaders(15, true, "a", "b"),
		actors.WriteWindowUpdate(0, uint32(len(answer))+100), actors.writeHeaders(45, true, requestFields("GET", "api.example")...)))
	got := []string{actors.read(t), actors.read(t), actors.read(t), actors.read(t), servers.read(t), servers.read(t)}
	check(t, servers.writeHeaders(45, true, ":status", "200", altSvc, `h3=":443"`))
	want := []string{
		fmt.Sprint("HEADERS 15 false 0 :status=421 content-type=text/plain; charset=utf-8 content-length=", len(answer)), "DATA 15 true " + answer,
		"RST_STREAM 15 NO_ERROR", "WINDOW_UPDATE 0 6",
		"WINDOW_UPDATE 0 100", "HEADERS 45 true 0 :method=GET :scheme=https :authority=api.example :path=/a%2Fb|c authorization=" + key,
		"HEADERS 45 true 0 :status=200",
	}
	if got = append(got, actors.read(t)); !slices.Equal(got, want) {
		t.Errorf("got %q,\nwant %q", got, want)
	}
}

func TestNoOddRequestOfHTTP2GetsTheSecret(t *testing.T) {
	r := newRig(t)
	_, _, actors, _ := r.connectHTTP2(true)
	for i, fields := range [][]string{
		requestFields("TRACE", "api.example"), requestFields("CONNECT", "api.example"), requestFields("GET", "api.example", "host", "other.example"),
		requestFields("GET", "api.example", ":authority", "other.example"), requestFields("GET", "api.example", ":method", "TRACE"),
		requestFields("GET", "api.example", ":path", "https://other.example/"), requestFields("GET", "api.example", "a", "b\r\n\r\n"),
		requestFields("GET / HTTP/1.1", "api.example"), requestFields("POST", "api.example", "transfer-encoding", "chunked"), {":method", "GET", ":path", "/"},
	} {
		check(t, actors.writeHeaders(uint32(2*i+1), true, fields...))
		if head, _ := actors.read(t), actors.read(t); !strings.Contains(head, ":status=4") {
			t.Errorf("%q gives %s", fields, head)
		}
	}
}

func TestARefusalFollowsTheRepliesBeforeItAndEndsTheConnection(t *testing.T) {
	actor, server := newRig(t).connect(true)
	_, err := io.WriteString(actor, "GET / HTTP/1.1\r\nHost: api.example\r\n\r\nTRACE / HTTP/1.1\r\nHost: api.example\r\n\r\n")
	check(t, err)
	_, err = readFields(bufio.NewReader(server), recordSize)
	check(t, err)
	_, err = io.WriteString(server, "HTTP/1.1 204\r\nAlt-Svc: h3=\":443\"\r\n\r\n")
	check(t, err)
	got, err := io.ReadAll(actor)
	if err != nil || !strings.HasPrefix(string(got), "HTTP/1.1 204\r\n\r\nHTTP/1.1 405") || !strings.Contains(string(got), "Connection: close") {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestOtherProtocolsUnderTLSPassAndGetNoSecret(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: api.example\r\n\r\n"
	for _, turns := range [][]string{{"PING\r\n", "+PONG\r\n", request}, {"*1\r\n", "x", request}, {"\x00", "x", request}, {"", "* OK\r\n", request}} {
		from, to := newRig(t).connect(true)
		for _, text := range turns {
			got := make([]byte, len(text))
			_, writeErr := io.WriteString(from, text)
			if _, err := io.ReadFull(to, got); string(got) != text {
				t.Errorf("%q arrives as %q: %v, %v", text, got, writeErr, err)
			}
			from, to = to, from
		}
	}
}

func TestAServerOfAnotherProtocolCannotQuoteTheSecret(t *testing.T) {
	actor, server := newRig(t).connect(true)
	_, err := io.WriteString(actor, "GET / HTTP/1.1\r\nHost: api.example\r\n\r\n")
	check(t, err)
	lines, err := readFields(bufio.NewReader(server), recordSize)
	check(t, err)
	_, err = fmt.Fprintf(server, "-ERR unknown command %q\r\n", lines)
	check(t, err)
	if got := actor.ending(); got != endings[2] {
		t.Errorf("the actor gets %s", got)
	}
}

func TestNoSecretFollowsABodyThatLooksLikeARequest(t *testing.T) {
	const body = "POST /note HTTP/1.1\r\nContent-Length: 300\r\n\r\n"
	actor, server := newRig(t).connect(true)
	_, err := fmt.Fprintf(actor, "GET / HTTP/1.1\r\nHost: api.example\r\nContent-Length: %d\r\n\r\n%sGET / HTTP/1.1\r\nHost: api.example\r\n\r\n", len(body), body)
	check(t, err)
	in := bufio.NewReader(server)
	_, err = readFields(in, recordSize)
	check(t, err)
	passed := make([]byte, len(body))
	if _, err := io.ReadFull(in, passed); string(passed) != body {
		t.Fatalf("the body arrives as %q, %v", passed, err)
	}
	_, err = io.WriteString(server, "HTTP/1.1 204\r\nConnection: keep-alive\r\n\r\n")
	check(t, errors.Join(err, actor.CloseWrite()))
	if rest, _ := io.ReadAll(in); len(rest) > 0 {
		t.Fatalf("the server then reads %q", rest)
	}
	if got, err := io.ReadAll(actor); !strings.HasPrefix(string(got), "HTTP/1.1 204\r\nConnection: close\r\n\r\nHTTP/1.1 421") {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestALookalikeIsFoundInPiecesOfAnySize(t *testing.T) {
	for body, want := range map[string]bool{"POST / HTTP/1.1\n": true, "HTTP/\n": true, "\n{\"a\": \"HTTP/1.1\\n\"}": false, "HTTP123456789/\n": false} {
		for size := 1; size <= len(body); size++ {
			var l lookalike
			for piece := range slices.Chunk([]byte(body), size) {
				l.see(piece)
			}
			if l.found.Load() != want {
				t.Errorf("%q in pieces of %d: found is %t", body, size, !want)
			}
		}
	}
}

func TestARequestAfterAnEmptyLineGetsItsHeader(t *testing.T) {
	actor, server := newRig(t).connect(true)
	_, err := io.WriteString(actor, "\r\nGET / HTTP/1.1\r\nHost: api.example\r\n\r\n")
	check(t, err)
	if head, err := readFields(bufio.NewReader(server), recordSize); !slices.Equal(head.values("Authorization"), []string{key}) {
		t.Errorf("the server reads %q, %v", head, err)
	}
}

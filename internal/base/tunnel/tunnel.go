// Package tunnel carries one TCP connection of an actor between two nodes: from a gateway to the
// actor's worker, or from that to the egress node or worker on which the connection was made.
//
// One node upgrades an HTTP/1.1 connection under mutual TLS. The worker agrees only once it has
// connected to the port, so a tunnel that fails to open has delivered nothing. The bytes then form
// a stream with offsets, which carries on over a new tunnel, also to another worker: see [Run].
// An orderly end passes through as one, and any other as a reset.
//
// After a failover the actor is as it was at a cut. [Judge] says whether a stream can carry on from there.
package tunnel

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/base/pki"
)

// The requests that a worker answers, as patterns of [http.ServeMux].
const (
	// ProbePattern is answered with 204 if the instance takes requests.
	ProbePattern = "GET /actors/{id}/{epoch}"
	// OpenPattern is answered with 101, with 502 if nothing listens on the port, or with 429 if the actor has too many connections.
	OpenPattern = "GET /actors/{id}/{epoch}/{port}"
	// ResumePattern is answered with 101, with 410 if the instance lacks the stream, or with 503 for now.
	ResumePattern = "GET /streams/{id}/{epoch}/{stream}"
	// ForwardPattern is the same for a connection that was made on that worker. The epoch is the caller's.
	ForwardPattern = "GET /forwarded/{id}/{epoch}/{stream}"
	// ConnectPattern is answered by an egress node, as is ForwardPattern: with 101 once the far end has answered,
	// with 502 if it has not, with 410 if the instance has been replaced, and with 503 if the node is stopping.
	ConnectPattern = "GET /connect/{id}/{epoch}/{to}"
	// InjectPattern is ConnectPattern for a far end whose requests may need headers. With 429 the actor must try again.
	InjectPattern = "GET /inject/{id}/{epoch}/{to}"
	// ReadyPattern is answered by an egress node with 200, or with 503 if it is stopping.
	ReadyPattern = "GET /ready"
	// DismissPattern is answered by an egress node with 200, once it has reset the connections of all earlier instances.
	DismissPattern = "POST /dismiss/{id}/{epoch}"
	// AdoptPattern is like DismissPattern, but its body has, as JSON, a Claim for each stream that the node is to judge.
	AdoptPattern = "POST /adopt/{id}/{epoch}"
	// DoomedPattern has the body of AdoptPattern, and changes nothing. Its answer lists, as JSON, the streams that would be reset.
	DoomedPattern = "POST /doomed/{id}/{epoch}"
	// ForgetPattern is answered by an egress node with 200. Its body lists, as JSON, streams that no failover will ask for.
	ForgetPattern = "POST /forget/{id}/{epoch}"
	// HeldPattern is answered by a worker with 205 after a failover, with 200 otherwise, or with 503 for now. Its body is a gateway's Held, as JSON.
	HeldPattern = "POST /held/{id}/{epoch}"
	// OwnerPattern is answered by any worker, with a MovedHeader for the instance that the actor's head names.
	OwnerPattern = "GET /owners/{id}"
)

// Heirless is the query of a request to connect from an instance that has inherited no connection.
const Heirless = "heirless"

// StreamHeader names the stream that a gateway opens.
const StreamHeader = "Stet-Stream"

// ResumeHeader has a gateway's Resumption, as JSON.
const ResumeHeader = "Stet-Resume"

// OpenedHeader has, as JSON in the reply that opens or resumes a stream, the Instant before which the actor has had none of its bytes.
const OpenedHeader = "Stet-Opened"

// A Resumption is what a worker needs to judge a gateway's stream.
type Resumption struct {
	Standing
	// Port and Opened let a worker open the stream again, if the generation that it has restored is older.
	Port   string
	Opened Instant
}

// Held lists all the streams that one gateway has to an actor. The name of each that it has ever had begins with Prefix.
type Held struct {
	Prefix  string
	Streams []string
}

const gatewaySize, streamSize = 10, 36

// NewGateway returns the Prefix for a gateway's process.
func NewGateway() string { return rand.Text()[:gatewaySize] }

// NewStream returns a name for one of its streams.
func NewStream(gateway string) string { return gateway + rand.Text()[:streamSize-gatewaySize] }

// GatewayOf returns the Prefix of a stream's name, or "" if its gateway is of an earlier release.
func GatewayOf(stream string) string {
	if len(stream) != streamSize {
		return ""
	}
	return stream[:gatewaySize]
}

// MovedHeader has, in the refusal of a probe, the epoch and the address to which the instance was handed.
const MovedHeader = "Stet-Moved"

// Protocol is the token of the upgrade to raw TCP.
const Protocol = "stet-tcp"

// TenantHeader carries an Instance's Tenant, and SiteHeader each of the sites of a Connect.
const TenantHeader, SiteHeader = "Stet-Tenant", "Stet-Site"

// Switching is the reply that agrees to the upgrade.
const Switching = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + Protocol + "\r\n\r\n"

// Fresh is how long after a good probe a gateway may begin a request on a tunnel that is already open.
const Fresh = 10 * time.Millisecond

// LastReplies is how long replies may still pass through a tunnel after its instance has ended.
const LastReplies = time.Second

// ErrRefused means that the node is well, and that nothing answers at the port.
var ErrRefused = errors.New("nothing listens on the port")

// ErrCrowded means that the actor has as many connections as its worker or gateway allows it.
var ErrCrowded = errors.New("the actor has too many connections")

// ErrNoHost means that not even a node's kernel has answered.
var ErrNoHost = errors.New("its host does not answer")

// A Conn is a connection whose directions end apart, as those of TCP and TLS do.
type Conn interface {
	net.Conn
	CloseWrite() error
}

// An Instance is one epoch of an actor, on the worker at Address.
type Instance struct {
	Address, ID string
	Epoch       uint64
	// Tenant is for an egress node, which shares its places by that.
	Tenant string
	// Injected has Connect use InjectPattern.
	Injected bool
}

// ProbeURL returns the URL that matches ProbePattern.
func (in Instance) ProbeURL() string {
	return fmt.Sprintf("https://%s/actors/%s/%d", in.Address, in.ID, in.Epoch)
}

// Post sends the node at Address the request of a pattern that names only the instance, with a body as JSON. It returns the reply's status.
func (in Instance) Post(ctx context.Context, transport http.RoundTripper, pattern string, body any) (int, error) {
	return in.Ask(ctx, transport, pattern, body, nil)
}

// Ask is Post, and decodes a success's body into answer, unless that is nil. An empty body leaves it alone.
func (in Instance) Ask(ctx context.Context, transport http.RoundTripper, pattern string, body, answer any) (int, error) {
	data, err := json.Marshal(body)
	if err != nil {
		return 0, err
	}
	url := fmt.Sprintf("https://%s/%s/%s/%d", in.Address, strings.Split(pattern, "/")[1], in.ID, in.Epoch)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(data))
	if err != nil {
		return 0, err
	}
	req.Header["Idempotency-Key"] = nil // So it is repeated if an idle connection turns out to be closed.
	res, err := transport.RoundTrip(req)
	if err != nil {
		return 0, err
	}
	defer res.Body.Close()
	if answer != nil && res.StatusCode == http.StatusOK && res.ContentLength != 0 {
		err = json.NewDecoder(res.Body).Decode(answer)
	}
	return res.StatusCode, err
}

// ReadPost decodes the body of such a request, or else refuses that.
func ReadPost(w http.ResponseWriter, req *http.Request, body any) (ok bool) {
	if ok = json.NewDecoder(http.MaxBytesReader(w, req.Body, 8<<20)).Decode(body) == nil; !ok {
		w.WriteHeader(http.StatusBadRequest)
	}
	return ok
}

// OwnerURL returns the URL that matches OwnerPattern.
func OwnerURL(worker, id string) string { return "https://" + worker + "/owners/" + id }

// EgressReady reports whether the egress node at an address takes connections.
func EgressReady(ctx context.Context, config *tls.Config, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/ready", nil)
	if err != nil {
		return false
	}
	res, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return false
	}
	res.Body.Close()
	return res.StatusCode == http.StatusOK
}

// Open begins a stream to a port of the instance, and returns the connection to [Run] it on.
// Ctx bounds only the opening.
func (in Instance) Open(ctx context.Context, config *tls.Config, port, stream string) (_ Conn, opened Instant, _ error) {
	header := http.Header{StreamHeader: {stream}}
	conn, err := in.upgrade(ctx, config, "actors", port, header, dialTimeout)
	_ = json.Unmarshal([]byte(header.Get(OpenedHeader)), &opened) // Without one it is never opened again.
	return conn, opened, err
}

// Resume returns a connection on which to Run a stream that was opened at this instance or an earlier one.
// The error is ErrReset if the stream is gone. It updates r.Opened.
func (in Instance) Resume(ctx context.Context, config *tls.Config, stream string, r *Resumption) (Conn, error) {
	resumption, _ := json.Marshal(r) // It has only plain fields.
	header := http.Header{StreamHeader: {stream}, ResumeHeader: {string(resumption)}}
	conn, err := in.upgrade(ctx, config, "streams", stream, header, dialTimeout)
	_ = json.Unmarshal([]byte(header.Get(OpenedHeader)), &r.Opened) // Without it, Opened stays zero.
	return conn, err
}

// ResumeForwarded is like Resume, for the instance itself to call the worker at Address.
// The error is ErrNoHost if that host is not reached in time. Sites, if there are any, replace those of [Instance.Connect].
func (in Instance) ResumeForwarded(ctx context.Context, config *tls.Config, stream string, reach time.Duration, sites ...string) (Conn, error) {
	return in.upgrade(ctx, config, "forwarded", stream, http.Header{StreamHeader: {stream}, SiteHeader: sites}, reach)
}

// Connect has the egress node at Address connect the instance to a far end, and returns the connection to Run the stream on.
// Sites, if there are any, are the only hosts that the connection may ask for, as outbound rules write them.
func (in Instance) Connect(ctx context.Context, config *tls.Config, stream string, to netip.AddrPort, heirless bool, sites ...string) (Conn, error) {
	kind, name := "connect", to.String()
	if in.Injected {
		kind = "inject"
	}
	if heirless {
		name += "?" + Heirless
	}
	return in.upgrade(ctx, config, kind, name, http.Header{StreamHeader: {stream}, SiteHeader: sites}, egressReach)
}

// dialTimeout bounds the wait for a node itself, as against its answer.
const dialTimeout = 3 * time.Second

// egressReach is enough for a first packet to be sent twice. An actor's connect waits meanwhile.
const egressReach = 1200 * time.Millisecond

// dial gives a node's host the time reach to answer, and the node dialTimeout.
func dial(ctx context.Context, config *tls.Config, address string, reach time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, max(reach, dialTimeout))
	defer cancel()
	raw, err := (&net.Dialer{Timeout: reach}).DialContext(ctx, "tcp", address)
	if failure, ok := errors.AsType[net.Error](err); ok && (failure.Timeout() || errors.Is(err, syscall.EHOSTUNREACH)) {
		return nil, fmt.Errorf("%w: %w", ErrNoHost, err)
	} else if err != nil {
		return nil, err
	}
	conn := tls.Client(cork.Under(raw), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	pki.Watch(conn, config.VerifyConnection)
	return conn, nil
}

// upgrade sends a header, and adds that of the reply to it.
func (in Instance) upgrade(ctx context.Context, config *tls.Config, kind, name string, header http.Header, reach time.Duration) (_ Conn, err error) {
	req, err := http.NewRequest(http.MethodGet, fmt.Sprintf("https://%s/%s/%s/%d/%s", in.Address, kind, in.ID, in.Epoch, name), nil)
	if err != nil {
		return nil, err
	}
	req.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}}
	maps.Copy(req.Header, header)
	if in.Tenant != "" {
		req.Header.Set(TenantHeader, in.Tenant)
	}
	conn, err := dial(ctx, config, in.Address, reach)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { Abort(conn) })
	defer func() {
		if !stop() && err == nil {
			err = ctx.Err()
		}
		if err != nil {
			Abort(conn)
		}
	}()
	if err := req.Write(conn); err != nil {
		return nil, err
	}
	r := bufio.NewReaderSize(conn, 512)
	res, err := http.ReadResponse(r, req) //nolint:bodyclose // The connection is kept or closed.
	switch {
	case err != nil:
		return nil, err
	case res.StatusCode == http.StatusBadGateway:
		return nil, ErrRefused
	case res.StatusCode == http.StatusTooManyRequests:
		return nil, ErrCrowded
	case res.StatusCode == http.StatusGone || res.StatusCode == http.StatusNotFound:
		return nil, ErrReset
	case res.StatusCode != http.StatusSwitchingProtocols:
		return nil, fmt.Errorf("the worker answers %s", res.Status)
	}
	maps.Copy(header, res.Header)
	return outgoing{WithBuffered(conn, r)}, nil
}

// Accept takes over the connection of a request, and sends reply on it.
func Accept(w http.ResponseWriter, reply string) (Conn, error) {
	conn, rw, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(conn, reply); err != nil {
		Abort(conn)
		return nil, err
	}
	return WithBuffered(conn, rw.Reader), nil
}

// An Accepter agrees to a peer's request, and returns its connection.
type Accepter func() (Conn, error)

// Serve lets join take over a request's connection with reply, and with the headers that w has by then. If it does not, its error is the answer.
func Serve(w http.ResponseWriter, reply string, join func(Accepter) error) {
	taken := false
	err := join(func() (Conn, error) {
		taken = true
		var more strings.Builder
		_ = w.Header().Write(&more) // A builder takes all.
		return Accept(w, strings.TrimSuffix(reply, "\r\n")+more.String()+"\r\n")
	})
	switch {
	case taken:
	case errors.Is(err, ErrRefused) || errors.Is(err, syscall.ECONNREFUSED):
		w.WriteHeader(http.StatusBadGateway)
	case errors.Is(err, ErrCrowded):
		w.WriteHeader(http.StatusTooManyRequests)
	case errors.Is(err, ErrReset):
		w.WriteHeader(http.StatusGone)
	default:
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// A bufferedConn begins with bytes that were read ahead.
type bufferedConn struct {
	Conn
	ahead []byte
}

// WithBuffered returns conn, which must be a Conn, with the bytes that r has read ahead from it put back.
func WithBuffered(conn net.Conn, r *bufio.Reader) Conn {
	ahead, _ := r.Peek(r.Buffered())
	return &bufferedConn{conn.(Conn), ahead}
}

func (c *bufferedConn) Read(p []byte) (int, error) {
	if len(c.ahead) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.ahead)
	c.ahead = c.ahead[n:]
	return n, nil
}

func (c *bufferedConn) NetConn() net.Conn { return c.Conn }

// Abort closes a connection with a reset, so that its peer cannot take a stream that was cut off for a whole one.
func Abort(conn net.Conn) {
	conn = Innermost(conn)
	switch conn := conn.(type) {
	case *net.TCPConn:
		_ = conn.SetLinger(0) // It fails only if already closed.
	case interface{ Reset() }:
		conn.Reset()
	}
	conn.Close()
}

// Innermost returns the connection beneath all wrappers.
func Innermost(conn net.Conn) net.Conn {
	for {
		outer, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return conn
		}
		conn = outer.NetConn()
	}
}

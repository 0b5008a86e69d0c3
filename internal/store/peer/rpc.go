package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

// A call is a POST whose body is a frame of arguments, then any stream.
// A failure has a status other than 200, and its code in codeHeader or else a text.
const (
	codeHeader = "Stet-Code"
	maxFrame   = 4 << 30 // a snapshot of a group is one frame
)

// A DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, network, addr string) (net.Conn, error)

// A Client calls store nodes by address. Goroutines may share it.
type Client struct {
	calls *cork.Transport
	// streams takes the calls of unknown length, which may be refused while they go on.
	streams *http.Transport
}

// NewClient returns a client that authenticates with conf. A nil dial means the system's.
func NewClient(conf *tls.Config, dial DialFunc) *Client {
	if dial == nil {
		dial = (&net.Dialer{Timeout: 2 * time.Second}).DialContext
	}
	dial = cork.Dialer(dial, conf)
	return &Client{&cork.Transport{Dial: dial, MaxIdle: 128}, &http.Transport{DialTLSContext: dial, MaxIdleConnsPerHost: 8, IdleConnTimeout: time.Minute, DisableCompression: true}}
}

// Close drops idle connections.
func (c *Client) Close() {
	c.calls.CloseIdleConnections()
	c.streams.CloseIdleConnections()
}

func (c *Client) roundTrip(req *http.Request) (*http.Response, error) {
	if req.GetBody == nil {
		return c.streams.RoundTrip(req)
	}
	return c.calls.RoundTrip(req)
}

// Call makes a call and decodes its answer into reply, unless that is nil.
func (c *Client) Call(ctx context.Context, addr, path string, args, reply any) error {
	return c.call(ctx, addr, path, args, func(body io.Reader) error { return decode(body, reply) })
}

// Fetch makes a call to [ServePieces], and passes each piece to take. It fails if the answer is cut short.
func (c *Client) Fetch(ctx context.Context, addr, path string, args any, take func(piece []byte) error) error {
	return c.call(ctx, addr, path, args, func(body io.Reader) error {
		for {
			var piece []byte
			if err := readFrame(body, &piece); err != nil || len(piece) == 0 {
				return err
			}
			if err := take(piece); err != nil {
				return err
			}
		}
	})
}

// ServePieces returns the handler of a call whose answer comes in pieces, none of them empty.
func ServePieces[A any](serve func(args A, emit func(piece []byte) error) error) http.Handler {
	return Stream(func(_ *http.Request, args A, w io.Writer) error {
		emit := func(piece []byte) error {
			_, err := w.Write(frame(piece))
			return err
		}
		if err := serve(args, emit); err != nil {
			return err
		}
		return emit(nil)
	})
}

func (c *Client) call(ctx context.Context, addr, path string, args any, read func(body io.Reader) error) error {
	req, err := newRequest(ctx, addr, path, bytes.NewReader(frame(args)))
	if err != nil {
		return err
	}
	resp, err := c.roundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := failure(resp); err != nil {
		return err
	}
	return read(resp.Body)
}

func newRequest(ctx context.Context, addr, path string, body io.Reader) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+path, body)
}

func appendStream(req *http.Request, stream *io.SectionReader) {
	head := req.GetBody
	req.ContentLength += stream.Size()
	req.GetBody = func() (io.ReadCloser, error) {
		args, err := head()
		return io.NopCloser(struct{ io.Reader }{io.MultiReader(args, io.NewSectionReader(stream, 0, stream.Size()))}), err
	}
}

func failure(resp *http.Response) error {
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
	if code, err := strconv.ParseUint(resp.Header.Get(codeHeader), 10, 8); err == nil {
		return catalog.Code(code)
	}
	return errors.New(string(bytes.TrimSpace(text)))
}

func decode(body io.Reader, reply any) error {
	data, err := io.ReadAll(body)
	if err != nil || reply == nil {
		return err
	}
	return record.Decode(data, reply)
}

// Stream returns the handler of a call whose stream is r.Body. Once serve has written to w,
// an error can only cut the answer short.
func Stream[A any](serve func(r *http.Request, args A, w io.Writer) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var args A
		out := &answer{w: w}
		err := readFrame(r.Body, &args)
		if err == nil {
			err = serve(r, args, out)
		}
		if err == nil || out.begun {
			return
		}
		if code, ok := errors.AsType[catalog.Code](err); ok {
			w.Header().Set(codeHeader, strconv.Itoa(int(code)))
			_, _ = io.Copy(io.Discard, r.Body) // a caller that is cut off while it sends never reads why
		}
		if r.ContentLength < 0 {
			Refuse(w, err.Error(), http.StatusInternalServerError)
		} else {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
}

// Refuse fails a call at once. To keep the connection, net/http would first read the
// call's stream to its end.
func Refuse(w http.ResponseWriter, why string, status int) {
	w.Header().Set("Connection", "close")
	http.Error(w, why, status)
}

// Handle returns the handler of a call without streams.
func Handle[A, R any](serve func(ctx context.Context, args A) (R, error)) http.Handler {
	return Stream(func(r *http.Request, args A, w io.Writer) error {
		reply, err := serve(r.Context(), args)
		if err == nil {
			_, err = w.Write(record.Encode(reply))
		}
		return err
	})
}

type answer struct {
	w     io.Writer
	begun bool
}

func (a *answer) Write(p []byte) (int, error) {
	a.begun = true
	return a.w.Write(p)
}

func frame(v any) []byte {
	data := record.Encode(v)
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(data)), uint64(len(data))), data...)
}

// readFrame returns [io.EOF] only if r has nothing more.
func readFrame(r io.Reader, v any) error {
	var size uint64
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxFrame {
		return fmt.Errorf("a frame of %d bytes is too large", size)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return io.ErrUnexpectedEOF
	}
	return record.Decode(data, v)
}

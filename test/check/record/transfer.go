package record

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/rpc"
)

// counted is more lines than all buffers between an actor and a client hold.
const counted = 4_000_000

// numbers returns what 'seq counted' prints.
var numbers = sync.OnceValue(func() (text []byte) {
	for n := range int64(counted) {
		text = append(strconv.AppendInt(text, n+1, 10), '\n')
	}
	return text
})

// call sends the head of a request to the errand's server, and gives use the connection once the reply has begun. It ends with a reset.
func (e *errand) call(ctx context.Context, method, path, headers string, status int, use func(net.Conn, io.Reader) error) error {
	u, err := url.Parse(e.url + path)
	if err != nil {
		return err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", u.Host)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.(*net.TCPConn).SetLinger(0); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\n%s", method, u.Path, u.Host, headers); err != nil {
		return err
	}
	rest := bufio.NewReader(conn)
	res, err := http.ReadResponse(rest, nil)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	if res.StatusCode != status {
		return errors.New(res.Status)
	}
	return use(conn, rest)
}

// told waits for a file of the errand's server. A failover may have undone the request, so it gives up if there was one.
func (e *errand) told(ctx context.Context, name string) (string, error) {
	for {
		text, err := e.r.api.Files(e.name).Read(ctx, name)
		if connect.CodeOf(err) != connect.CodeNotFound {
			return string(text), err
		}
		if a, failed := e.r.api.Inspect(ctx, e.name); failed != nil || a.LastLoss != nil || !Sleep(ctx, 100*time.Millisecond) {
			return "", errors.Join(err, failed)
		}
	}
}

func (e *errand) resets() {
	const upgrade = "Connection: Upgrade\r\nUpgrade: errand\r\n\r\n"
	e.awaitReady()
	for n := range 4 {
		name := fmt.Sprint("ending-", n)
		e.try("reset a connection", func(ctx context.Context) error {
			err := e.call(ctx, http.MethodGet, "/watch/"+name, upgrade, http.StatusSwitchingProtocols, func(conn net.Conn, _ io.Reader) error {
				_, err := io.WriteString(conn, "half of it")
				Sleep(ctx, 400*time.Millisecond) // The actor's bytes back up.
				return err
			})
			if err != nil {
				return err
			}
			ending, err := e.told(ctx, name)
			if err == nil && ending != "reset" {
				e.wrong("its client reset a connection, and its end was %s", ending)
			}
			return err
		})
		e.try("have a connection reset", func(ctx context.Context) error {
			return e.call(ctx, http.MethodGet, "/reset/"+name, upgrade, http.StatusSwitchingProtocols, func(conn net.Conn, from io.Reader) error {
				if err := sendUntilEnd(conn, from); errors.Is(err, io.EOF) {
					e.wrong("it reset a connection, and its client's end was orderly")
				}
				return ctx.Err()
			})
		})
	}
}

// sendUntilEnd returns the first error of either direction. The kernel gives a reset to only one call, so they take turns.
func sendUntilEnd(conn net.Conn, from io.Reader) error {
	for data := make([]byte, 64<<10); ; {
		for _, turn := range []func([]byte) (int, error){conn.Write, from.Read} {
			_ = conn.SetDeadline(time.Now().Add(5 * time.Millisecond)) // The call shows any failure.
			if _, err := turn(data); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				return err
			}
		}
	}
}

func (e *errand) earlyReply() {
	const pieces, piece = 10, 10000
	e.awaitReady()
	e.try("upload", func(ctx context.Context) error {
		head := fmt.Sprintf("Content-Length: %d\r\n\r\n%*s", pieces*piece, piece, "")
		return e.call(ctx, http.MethodPost, "/upload/length", head, http.StatusAccepted, func(conn net.Conn, _ io.Reader) error {
			for range pieces - 1 {
				Sleep(ctx, 100*time.Millisecond)
				if _, err := conn.Write(make([]byte, piece)); err != nil {
					return err
				}
			}
			got, err := e.told(ctx, "length")
			if err == nil && got != fmt.Sprint(pieces*piece) {
				err = fmt.Errorf("the actor got %s of %d bytes", got, pieces*piece)
			}
			return err
		})
	})
}

// finish ends a program that waits for that.
func (e *errand) finish(ctx context.Context) error {
	for {
		_ = e.r.api.Files(e.name).MakeDir(ctx, "finish") // It may exit before the answer.
		if a, err := e.r.api.Inspect(ctx, e.name); err != nil || a.State == "exited" {
			return err
		}
		Sleep(ctx, 100*time.Millisecond)
	}
}

func (e *errand) downloads() {
	e.shell(e.name, fmt.Sprint("seq ", counted, " >data"))
	e.download(func() { e.move(); e.shell(e.name, "true") })
	e.download(func() { e.must("end its program", e.finish) })
	e.must("read what it has left", func(ctx context.Context) error {
		got, err := e.r.api.Files(e.name).Read(ctx, "data")
		if err == nil {
			e.compare("a file that it has left", got)
		}
		return err
	})
}

func (e *errand) compare(what string, got []byte) {
	if !bytes.Equal(got, numbers()) {
		e.wrong("%s gave %d bytes that are not the %d expected, and no error", what, len(got), len(numbers()))
	}
}

// download asks for a file of an actor.
func (c *rawClient) download(ctx context.Context, name, path string) (*http.Response, error) {
	query := url.Values{"name": {name}, "path": {path}}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, rpc.ControllersURL+rpc.ContentPath+"?"+query.Encode(), nil)
	if err != nil {
		return nil, err
	}
	return c.controllers.Do(req)
}

// download calls meanwhile after the first bytes. From then on it may fail, but must not succeed with other bytes.
func (e *errand) download(meanwhile func()) {
	e.try("download", func(ctx context.Context) error {
		res, err := e.r.raw.download(ctx, e.name, "data")
		if err != nil {
			return err
		}
		defer res.Body.Close()
		if res.StatusCode != http.StatusOK {
			return errors.New(res.Status)
		}
		got := &restingBuffer{rest: meanwhile}
		if _, err := io.Copy(got, res.Body); err == nil {
			e.compare("a download", got.data)
		}
		return ctx.Err()
	})
}

// A restingBuffer calls rest once, when it has had a mebibyte.
type restingBuffer struct {
	data []byte
	rest func()
}

func (b *restingBuffer) Write(p []byte) (int, error) {
	if b.data = append(b.data, p...); len(b.data) >= 1<<20 && b.rest != nil {
		b.rest()
		b.rest = nil
	}
	return len(p), nil
}

func (e *errand) slowReader() {
	e.try("exec", func(ctx context.Context) error {
		var warning error
		got := &restingBuffer{rest: func() { e.move(); Sleep(ctx, time.Second) }}
		code, err := e.r.api.Exec(ctx, client.Exec{
			Actor: e.name, Args: []string{"cat"}, Stdin: bytes.NewReader(numbers()), Stdout: got,
			Interrupted: func(why string) { warning = errors.New(why) },
		})
		if err = errors.Join(err, warning); err == nil && code != 0 {
			err = fmt.Errorf("exit code %d", code)
		}
		if err == nil {
			e.compare("cat", got.data)
		}
		return err
	})
}

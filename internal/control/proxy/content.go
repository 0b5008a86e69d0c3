package proxy

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"syscall"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/host/fileop"
)

const (
	// exitKilled ends a write that was killed, and is remembered of one that was hung up.
	exitKilled = 128 + int(syscall.SIGKILL)
	// maxWrites bounds the attempts at one request that may be called off.
	maxWrites  = 32
	writeChunk = 1 << 20
)

// errBrokeOff names both causes, as a command that was called off does not say why.
var errBrokeOff = errors.New("the write broke off, as when a connection fails or the actor goes back to an earlier state: repeat it")

// serveContent reads or writes a file as an HTTP body.
func (f files) serveContent(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	req := &v1.FileRequest{Name: query.Get("name"), Path: query.Get("path"), RequestId: query.Get("request_id"), User: query.Get("user")}
	var err error
	if query.Has("durable") {
		req.Durable, err = strconv.ParseBool(query.Get("durable"))
	}
	compressed := query.Get("encoding") == "gzip"
	if err != nil || r.Method != http.MethodGet && r.Method != http.MethodPut || query.Has("encoding") && !compressed {
		err = rpc.Errorf(connect.CodeInvalidArgument, "use GET or PUT, true or false for durable, and gzip for an encoding")
	} else {
		err = f.config.Qualify(r.Context(), req)
	}
	if err == nil {
		err = f.transfer(w, r, req, compressed)
	}
	// An answer that comes before the body's end resets the stream, which curl takes for a failure.
	if err == nil && r.Method == http.MethodPut || r.ContentLength > 0 && r.ContentLength <= writeChunk {
		_, _ = io.Copy(io.Discard, r.Body) // If the caller has left, nobody hears the answer.
	}
	if err != nil {
		r.Header.Set("Content-Type", "application/json") // Whatever the body was, this is the form of the refusal.
		rpc.Refuse(w, r, err)
	}
}

func (f files) transfer(w http.ResponseWriter, r *http.Request, req *v1.FileRequest, compressed bool) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	switch ctx := r.Context(); {
	case r.Method == http.MethodGet && compressed:
		packer, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // The level is valid.
		if err := f.read(ctx, req, packer); err != nil {
			return err
		}
		return packer.Close()
	case r.Method == http.MethodGet:
		return f.read(ctx, req, w)
	case compressed:
		body, err := gzip.NewReader(r.Body)
		if err != nil {
			return rpc.Errorf(connect.CodeInvalidArgument, "the body is not in gzip format: %w", err)
		}
		return f.write(ctx, req, r.URL.Query(), body)
	default:
		return f.write(ctx, req, r.URL.Query(), r.Body)
	}
}

// read returns an error only if it has sent nothing.
func (f files) read(ctx context.Context, req *v1.FileRequest, w io.Writer) error {
	s, err := f.call(fileop.Read, req)
	if err != nil {
		return err
	}
	sent := false
	err = s.run(ctx, func(p []byte) (err error) {
		if len(p) > 0 {
			sent = true
			_, err = w.Write(p)
		}
		return err
	})
	if err != nil && sent {
		panic(http.ErrAbortHandler) // A part must not look like the whole.
	}
	return err
}

// write serves one attempt. It joins the command of an earlier one, unless that was called off.
func (f files) write(ctx context.Context, req *v1.FileRequest, query url.Values, body io.Reader) (err error) {
	if req.To, err = fileop.Attributes(query["metadata"]); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if query.Has("in_place") {
		req.To = fileop.InPlace + req.To
	}
	kind := fileop.Write
	if query.Has("many") {
		kind = fileop.WriteMany
	}
	s, err := f.call(kind, req)
	if err != nil {
		return err
	}
	id, durable := s.start.Id, s.start.Durable
	s.start.Stdin, s.start.Durable, s.start.Ephemeral = true, false, true
	for n := 0; n < maxWrites; {
		s.start.Name, s.start.Id = req.Name, fmt.Sprint(id, "-", n)
		s.start.RequestId = s.start.Id
		started, err := s.StartCommand(ctx, connect.NewRequest(s.start))
		_, past := pastExit(err)
		if changedNothing(err) || err == nil && int(started.Msg.GetExitCode()) == fileop.ExitCalledOff {
			n++
			continue
		}
		if past && durable && !s.start.Durable { // No command is left to wait for, so this answer must wait for the checkpoint.
			s.start.Durable = true
			continue
		}
		if err != nil {
			return s.writeOutcome(0, err)
		}
		counted := &io.LimitedReader{R: body, N: math.MaxInt64}
		exit, err := s.feed(ctx, req.Name, counted, durable)
		if mayHaveServed(s.start.RequestId, err) {
			exit, err = s.savedExit(ctx, req.Name, err, func(saved *v1.Command) bool { return endsAt(counted, int64(saved.StdinOffset)) })
		}
		undone := changedNothing(err)
		if code, removed := pastExit(err); removed {
			exit, err = code, nil
		}
		if err == nil {
			go s.free(req.Name)
		} else {
			go s.callOff(req.Name)
		}
		if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeOutOfRange || exit == fileop.ExitCalledOff || undone {
			return connect.NewError(connect.CodeUnavailable, errBrokeOff)
		}
		return s.writeOutcome(exit, err)
	}
	return rpc.Errorf(connect.CodeAborted, "the write has broken off %d times: check the connection, and send a new request id", maxWrites)
}

// changedNothing reports whether err is a worker's refusal to run a write's command again that cannot have reached its rename.
func changedNothing(err error) bool {
	refusal, _ := errors.AsType[*connect.Error](err)
	exit, past := pastExit(err)
	return past && (exit == fileop.ExitCalledOff || exit == exitKilled && refusal.Meta().Get(wire.KilledLate) == "")
}

// writeOutcome is outcome for a write, whose command may have been killed on either side of its rename.
func (s *fileCall) writeOutcome(exit int, err error) error {
	if code, past := pastExit(err); past && code == exitKilled || err == nil && exit == exitKilled {
		return rpc.Errorf(connect.CodeAborted, "%.200q: the write was killed, as for want of memory, and may have replaced the file: read it, or write it with a new request id", s.op.Path)
	}
	return s.outcome(exit, err)
}

// endsAt reports whether body, whose limit was the largest, has exactly size bytes in all. It reads on to find that out.
func endsAt(body *io.LimitedReader, size int64) bool {
	read := math.MaxInt64 - body.N
	more, _ := io.CopyN(io.Discard, body, size-read+1) // If the caller has left, nobody hears the answer.
	return read+more == size
}

func (s *fileCall) callOff(name string) {
	ctx, cancel := context.WithTimeout(context.Background(), request.Patience)
	defer cancel()
	// If this fails, the worker hangs the command up.
	_, _ = s.SignalCommand(ctx, connect.NewRequest(&v1.SignalCommandRequest{Name: name, Id: s.start.Id, Signal: int32(syscall.SIGTERM)}))
}

// feed gives the command its input, which it ends only after all of body, and returns the exit code.
func (s *fileCall) feed(ctx context.Context, name string, body io.Reader, durable bool) (exit int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	actor, id := name, s.start.Id
	defer time.AfterFunc(holdAfter, func() { s.keepHolding(ctx, actor, id) }).Stop()
	buf := make([]byte, writeChunk)
	write := &v1.WriteCommandRequest{Id: s.start.Id, Offset: new(uint64)}
	taken := true // The command has all of write.
	err = s.atWorker(ctx, &name, func(to route) error {
		worker := s.client(to)
		// A failover may open the input again, so the last write is repeated together with the wait.
		for write.Name = name; ; {
			if taken && !write.CloseStdin {
				*write.Offset += uint64(len(write.Stdin))
				n, last, err := fill(body, buf)
				if err != nil {
					return connect.NewWireError(connect.CodeCanceled, fmt.Errorf("the contents were cut off: %w", err))
				}
				write.Stdin, write.CloseStdin = buf[:n], last
			}
			_, err := writeInTurn(ctx, worker, func() *connect.Request[v1.WriteCommandRequest] { return connect.NewRequest(write) })
			if taken = err == nil; taken && write.CloseStdin || connect.CodeOf(err) == connect.CodeFailedPrecondition {
				break
			} else if err != nil {
				return err
			}
		}
		events, err := worker.AttachCommand(ctx, connect.NewRequest(&v1.AttachCommandRequest{Name: name, Id: write.Id, Durable: durable}))
		if err != nil {
			return err
		}
		defer events.Close()
		for s.complaint = nil; events.Receive(); exit = int(events.Msg().GetExitCode()) {
			s.note(events.Msg())
		}
		return events.Err()
	})
	return exit, err
}

// fill is [io.ReadFull], but tells the end of r from its breaking off.
func fill(r io.Reader, buf []byte) (n int, last bool, err error) {
	for n < len(buf) && err == nil {
		var more int
		more, err = r.Read(buf[n:])
		n += more
	}
	if errors.Is(err, io.EOF) {
		return n, true, nil
	}
	return n, false, err
}

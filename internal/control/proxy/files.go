package proxy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"unicode/utf8"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/host/fileop"
)

// maxComplaint bounds the bytes of a command's errors that are collected.
const maxComplaint = 1 << 10

// files serves the FileService with commands.
type files struct{ commands }

// A fileCall is one run of an operation, as a command in the actor.
type fileCall struct {
	commands
	op      fileop.Op
	changes bool
	start   *v1.StartCommandRequest
	// complaint is its standard error. The program writes any only if it cannot start.
	complaint []byte
	// passed counts the output that has been passed on, and sum is its hash.
	passed int
	sum    maphash.Hash
}

// call prepares an operation, whose argument is req.To. If it changes the actor, equal requests with an id share one run.
func (f files) call(kind fileop.Kind, req *v1.FileRequest) (*fileCall, error) {
	if err := spec.ValidateQualified(req.Name); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if req.Path == "" || !utf8.ValidString(req.Path+" "+req.RequestId+" "+req.User) {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "invalid path %.80q: give one, in UTF-8", req.Path)
	}
	op, changes, key := fileop.Op{Kind: kind, Path: req.Path, Arg: req.To}, kind.Changes(), rand.Text()
	if changes && req.RequestId != "" {
		var err error
		if key, err = FileKey(kind, req); err != nil {
			return nil, err
		}
	}
	start := &v1.StartCommandRequest{Name: req.Name, Id: "file-" + key, RequestId: key, Durable: changes && req.Durable, Ephemeral: !changes, Args: op.Args(), User: req.User}
	if !op.NeedsDir() { // The working directory may be gone.
		start.Dir = "/"
	}
	return &fileCall{commands: f.commands, op: op, changes: changes, start: start}, nil
}

// run passes the command's standard output to out, and returns its failure.
func (s *fileCall) run(ctx context.Context, out func([]byte) error) error {
	exit, name := 0, s.start.Name
	err := s.follow(ctx, s.start, &v1.AttachCommandRequest{Name: name, Id: s.start.Id, Owner: true}, s.changes, func(e *v1.CommandEvent) error {
		if exit = int(e.GetExitCode()); e.GetGap() != "" {
			return connect.NewWireError(connect.CodeAborted, errUndone)
		}
		s.note(e)
		s.passed += len(e.GetStdout())
		s.sum.Write(e.GetStdout())
		return out(e.GetStdout())
	}, func(bool) bool { return s.passed > 0 && s.op.Kind != fileop.List }) // A listing would keep one of its tenant's few places.
	if s.changes && mayHaveServed(s.start.RequestId, err) {
		return s.outcome(s.savedExit(ctx, name, err, func(*v1.Command) bool { return true }))
	}
	if errors.Is(err, request.ErrExited) && !s.changes {
		return s.outcome(s.runOnSaved(ctx, name, out))
	}
	if err == nil || !s.changes { // A change is left to finish, for its repetition.
		go s.free(name)
	}
	if refusal, ok := errors.AsType[*connect.Error](err); ok && refusal.Meta().Get(wire.RolledBack) != "" {
		return rpc.Errorf(connect.CodeAborted, "%.200q: a rollback has undone the call, and it was not made again", s.op.Path)
	}
	if errors.Is(err, errUndone) {
		return connect.NewError(connect.CodeUnavailable, errUndone)
	}
	return s.outcome(exit, err)
}

// savedExit returns the command's exit code in a resting actor, or refusal if it will change nothing.
// If it has not ended, goesOn says whether it may have made its change, or make it once the actor is resumed.
func (s *fileCall) savedExit(ctx context.Context, name string, refusal error, goesOn func(*v1.Command) bool) (int, error) {
	saved, err := s.savedStart(ctx, name, s.start.RequestId, refusal)
	switch {
	case err != nil:
		return 0, err
	case saved.ExitCode != nil:
		return int(*saved.ExitCode), nil
	case goesOn(saved):
		return 0, errUnfinished(refusal)
	}
	return 0, refusal
}

// runOnSaved runs the command on the files that an actor has left at its exit. It leaves out the
// output that has been passed on, and fails unless this run begins with the same.
func (s *fileCall) runOnSaved(ctx context.Context, name string, out func([]byte) error) (exit int, _ error) {
	start := &v1.ExecStart{Name: name, Session: s.start.Id, Args: s.start.Args, Dir: s.start.Dir, User: s.start.User, Ephemeral: true}
	s.complaint = nil
	rest := s.resume(out)
	var broken error // After the first output it cannot be repeated.
	err := s.atFiles(ctx, start, func(to route) error {
		ctx, cancel := context.WithCancel(ctx)
		stream := s.worker(to).Exec(ctx)
		defer func() { cancel(); _ = stream.CloseRequest(); _ = stream.CloseResponse() }()
		_ = stream.Send(&v1.ExecRequest{Kind: &v1.ExecRequest_Start{Start: start}}) // If it fails, Receive says why.
		rpc.EndWith(ctx, stream)
		res, err := stream.Receive()
		if err != nil {
			return err
		}
		for broken == nil {
			if last, ok := res.Kind.(*v1.ExecResponse_ExitCode); ok {
				exit = int(last.ExitCode)
				break
			}
			s.note(res)
			if res.GetGap() != "" {
				broken = errIncomplete
			} else if broken = rest(res.GetStdout()); broken == nil {
				res, broken = stream.Receive()
			}
		}
		return nil
	})
	if err = cmp.Or(err, broken); err == nil && s.passed > 0 {
		err = errChanged
	}
	return exit, err
}

// resume returns what takes the output of another run in place of out. It counts s.passed down.
func (s *fileCall) resume(out func([]byte) error) func([]byte) error {
	var again maphash.Hash
	again.SetSeed(s.sum.Seed())
	return func(p []byte) error {
		n := min(len(p), s.passed)
		again.Write(p[:n])
		if s.passed -= n; n > 0 && s.passed == 0 && again.Sum64() != s.sum.Sum64() {
			return errChanged
		}
		return out(p[n:])
	}
}

var (
	errUndone     = errors.New("the actor went back to an earlier state during the call: repeat it")
	errChanged    = rpc.Errorf(connect.CodeUnavailable, "the actor changed its files and exited during the call: repeat it")
	errIncomplete = rpc.Errorf(connect.CodeUnavailable, "the rest of the answer is no longer kept: repeat the call")
)

func (s *fileCall) note(e interface{ GetStderr() []byte }) {
	s.complaint = append(s.complaint, e.GetStderr()...)
	s.complaint = s.complaint[:min(len(s.complaint), maxComplaint)]
}

// free drops the command's output, and ends one that only reads. The actor remembers its exit code.
// A change that runs is spared: a failover has brought it back meanwhile, or the call has been repeated after one.
func (s *fileCall) free(name string) {
	ctx, cancel := context.WithTimeout(context.Background(), request.Patience)
	defer cancel()
	req := &v1.CommandRequest{Name: name, Id: s.start.Id}
	_ = s.atWorker(ctx, &req.Name, func(to route) error { // Otherwise it is dropped when old.
		if s.changes {
			list, err := s.client(to).ListCommands(ctx, connect.NewRequest(&v1.ListCommandsRequest{Name: req.Name}))
			if err != nil || !slices.ContainsFunc(list.Msg.Commands, func(c *v1.Command) bool { return c.Id == req.Id && c.ExitCode != nil }) {
				return err
			}
		}
		_, err := s.client(to).RemoveCommand(ctx, connect.NewRequest(req))
		return err
	})
}

// pastExit returns the exit code in a worker's refusal to run a command a second time.
func pastExit(err error) (int, bool) {
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok || refusal.Code() != connect.CodeAlreadyExists {
		return 0, false
	}
	exit, err := strconv.Atoi(refusal.Meta().Get(wire.ExitCode))
	return exit, err == nil
}

func (s *fileCall) outcome(exit int, err error) error {
	if past, ok := pastExit(err); ok && s.changes {
		exit, err = past, nil
	} else if ok { // Its output is the answer, and no exit code says that all of that has arrived.
		return errIncomplete
	}
	failure := fileop.Failure(exit)
	switch {
	case err != nil || failure == nil:
		return err
	case errors.Is(failure, syscall.ENOSYS):
		return rpc.Errorf(connect.CodeUnimplemented, "the actor's worker is too old for this call: upgrade it")
	case s.op.Kind == fileop.WriteMany && len(s.complaint) > 0: // That names the file.
		return rpc.Errorf(connect.CodeFailedPrecondition, "%s", strings.ToValidUTF8(string(s.complaint), ""))
	case errors.Is(failure, fileop.ErrMissing):
		return rpc.Errorf(connect.CodeNotFound, "%.200q: %v", s.op.Path, failure)
	}
	complaint := strings.ToValidUTF8(string(bytes.TrimSpace(s.complaint)), "")
	if strings.HasPrefix(complaint, "runtime: failed to create new OS thread") {
		complaint = "the actor has too many processes and threads, and the call broke off: end some"
	}
	return rpc.Errorf(connect.CodeFailedPrecondition, "%.200q: %s", s.op.Path, cmp.Or(complaint, failure.Error()))
}

func (f files) change(ctx context.Context, req *v1.FileRequest, kind fileop.Kind) (*connect.Response[v1.FileResponse], error) {
	s, err := f.call(kind, req)
	if err == nil {
		err = s.run(ctx, func([]byte) error { return nil })
	}
	return connect.NewResponse(&v1.FileResponse{}), err
}

// MakeDirectory implements the API.
func (f files) MakeDirectory(ctx context.Context, req *connect.Request[v1.FileRequest]) (*connect.Response[v1.FileResponse], error) {
	return f.change(ctx, req.Msg, fileop.MakeDir)
}

// RenameFile implements the API.
func (f files) RenameFile(ctx context.Context, req *connect.Request[v1.FileRequest]) (*connect.Response[v1.FileResponse], error) {
	return f.change(ctx, req.Msg, fileop.Rename)
}

// RemoveFile implements the API.
func (f files) RemoveFile(ctx context.Context, req *connect.Request[v1.FileRequest]) (*connect.Response[v1.FileResponse], error) {
	return f.change(ctx, req.Msg, fileop.Remove)
}

package e2b

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/stet-run/stet/api/e2b"
	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/e2b/account"
)

const (
	// processPrefix begins the ID of each command that was started here, and tagPrefix that of one with a tag.
	processPrefix = "e2b-"
	tagPrefix     = processPrefix + "tag-"
	inputChunk    = 1 << 20
)

// start runs a command in the background, so that it goes on whether or not anyone reads, and follows it as its owner.
func (b sandbox) start(ctx context.Context, m *pb.Start, send func(*pb.ProcessReply) error) error {
	env, err := environment(m.Process.GetEnvs())
	if err != nil {
		return err
	}
	dir, err := b.absolute(ctx, m.Process.GetCwd())
	if err != nil {
		return err
	}
	req := &v1.StartCommandRequest{
		Name: b.actor.Name, Id: newName(processPrefix), RequestId: rand.Text(), Args: append([]string{m.Process.GetCmd()}, m.Process.GetArgs()...),
		// Each copy of the sandbox inherits its processes' environments, and a template's copies are other tenants'.
		Env: append([]string{"USER=" + b.user, "LOGNAME=" + b.user, account.Marker, "E2B_SANDBOX_ID=" + b.address().Public()}, env...),
		Dir: dir, User: b.user, Login: true, Terminal: terminal(m.Pty), Stdin: !isFalse(m.Stdin), AllOutput: true,
	}
	if deadline, ok := ctx.Deadline(); ok { // The packages give a command's timeout as that of the call.
		req.Timeout = durationpb.New(time.Until(deadline))
	}
	if m.Tag != "" {
		req.Id = tagPrefix + m.Tag
	}
	c, err := b.stet.StartCommand(ctx, req)
	if err != nil {
		return err
	}
	// The caller hears of the start only once it is saved. Until then it could outrun its log, unless it is held.
	holding, release := context.WithCancel(ctx)
	defer release()
	go b.stet.HoldCommand(holding, b.actor.Name, c.Id)
	req.Durable = true
	if c, err = b.stet.StartCommand(ctx, req); err != nil {
		return err
	}
	if err := b.follow(ctx, c, &v1.AttachCommandRequest{Owner: true}, send); err != nil {
		return err
	}
	if m.Tag != "" { // It may be used again. The actor drops other commands when they are old.
		return b.stet.RemoveCommand(ctx, b.actor.Name, c.Id)
	}
	return nil
}

func terminal(t *pb.Terminal) *v1.TerminalSize {
	if t == nil {
		return nil
	}
	return &v1.TerminalSize{Rows: t.Size.GetRows(), Cols: t.Size.GetCols()}
}

// attach gives a command's output from now on, and its exit code, also if it has ended since its stream broke.
func (b sandbox) attach(ctx context.Context, m *pb.Selection, send func(*pb.ProcessReply) error) error {
	all, err := b.stet.Commands(ctx, b.actor.Name)
	if err != nil {
		return err
	}
	slices.SortFunc(all, func(x, y *v1.Command) int { return y.Started.AsTime().Compare(x.Started.AsTime()) }) // A pid can be used again.
	c, err := selected(all, m.Process)
	if err != nil {
		return err
	}
	return b.follow(ctx, c, &v1.AttachCommandRequest{Cursor: c.EndCursor}, send)
}

// follow sends a command's start, output and end. The protocol has no way to take output back, so a gap is an error, except on a terminal.
func (b sandbox) follow(ctx context.Context, c *v1.Command, req *v1.AttachCommandRequest, send func(*pb.ProcessReply) error) error {
	send, stop := keepAlive(ctx, send, &pb.ProcessReply{Event: &pb.ProcessEvent{Keepalive: &pb.Empty{}}})
	defer stop()
	emit := func(e *pb.ProcessEvent) error { return send(&pb.ProcessReply{Event: e}) }
	if err := emit(&pb.ProcessEvent{Start: &pb.Selector{Pid: uint32(c.Pid)}}); err != nil {
		return err
	}
	req.Name, req.Id, req.Started, req.Durable = b.actor.Name, c.Id, c.Started, true
	code, err := b.stet.AttachCommandWith(ctx, req, func(e *v1.CommandEvent) error {
		switch {
		case e.GetGap() != "" && !c.Terminal:
			return rpc.Errorf(connect.CodeDataLoss, "process %d: %s; connect to it for its later output", c.Pid, e.GetGap())
		case len(e.GetStdout())+len(e.GetStderr()) == 0:
			return nil
		case c.Terminal:
			return emit(&pb.ProcessEvent{Data: &pb.Output{Pty: e.GetStdout()}})
		}
		return emit(&pb.ProcessEvent{Data: &pb.Output{Stdout: e.GetStdout(), Stderr: e.GetStderr()}})
	})
	if err != nil {
		return err
	}
	end := &pb.End{ExitCode: int32(code), Exited: true, Status: fmt.Sprint("exit status ", code)}
	if code != 0 {
		end.Error = end.Status
	}
	return emit(&pb.ProcessEvent{End: end})
}

func (b sandbox) running(ctx context.Context) ([]*v1.Command, error) {
	all, err := b.stet.Commands(ctx, b.actor.Name)
	return slices.DeleteFunc(all, func(c *v1.Command) bool { return c.ExitCode != nil || !strings.HasPrefix(c.Id, processPrefix) }), err
}

func (b sandbox) command(ctx context.Context, which *pb.Selector) (*v1.Command, error) {
	all, err := b.running(ctx)
	if err != nil {
		return nil, err
	}
	return selected(all, which)
}

func selected(all []*v1.Command, which *pb.Selector) (*v1.Command, error) {
	for _, c := range all {
		if c.Id == tagPrefix+which.GetTag() || strings.HasPrefix(c.Id, processPrefix) && uint32(c.Pid) == which.GetPid() {
			return c, nil
		}
	}
	return nil, rpc.Errorf(connect.CodeNotFound, "no running process has the pid %d or the tag %.80q", which.GetPid(), which.GetTag())
}

func (b sandbox) processes(ctx context.Context, _ *pb.Empty) (*pb.Processes, error) {
	all, err := b.running(ctx)
	list := &pb.Processes{}
	for _, c := range all {
		p := &pb.Processes_Process{Pid: uint32(c.Pid), Config: &pb.Program{}}
		if len(c.Args) > 0 {
			p.Config.Cmd, p.Config.Args = c.Args[0], c.Args[1:]
		}
		if tag, ok := strings.CutPrefix(c.Id, tagPrefix); ok {
			p.Tag = &tag
		}
		list.Processes = append(list.Processes, p)
	}
	return list, err
}

func (b sandbox) signal(ctx context.Context, m *pb.Kill) (*pb.Empty, error) {
	if m.Signal == pb.Kill_SIGNAL_UNSPECIFIED {
		return nil, invalid("no signal: send SIGNAL_SIGKILL or SIGNAL_SIGTERM")
	}
	return b.onCommand(ctx, m.Process, func(c *v1.Command) error {
		return b.stet.SignalCommandWith(ctx, &v1.SignalCommandRequest{Name: b.actor.Name, Id: c.Id, Started: c.Started, Signal: int32(m.Signal), Durable: true})
	})
}

func (b sandbox) onCommand(ctx context.Context, which *pb.Selector, act func(*v1.Command) error) (*pb.Empty, error) {
	c, err := b.command(ctx, which)
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, act(c)
}

// write waits for a checkpoint, but not for keys on a terminal.
func (b sandbox) write(ctx context.Context, c *v1.Command, req *v1.WriteCommandRequest) error {
	req.Name, req.Id, req.Started, req.Durable = b.actor.Name, c.Id, c.Started, !c.Terminal
	_, err := b.stet.WriteCommand(ctx, req)
	return err
}

func (b sandbox) feed(ctx context.Context, c *v1.Command, input *pb.Input_Data) error {
	for chunk := range slices.Chunk(append(input.GetStdin(), input.GetPty()...), inputChunk) {
		if err := b.write(ctx, c, &v1.WriteCommandRequest{Stdin: chunk}); err != nil {
			return err
		}
	}
	return nil
}

func (b sandbox) sendInput(ctx context.Context, m *pb.Input) (*pb.Empty, error) {
	return b.onCommand(ctx, m.Process, func(c *v1.Command) error { return b.feed(ctx, c, m.Input) })
}

func (b sandbox) closeInput(ctx context.Context, m *pb.Selection) (*pb.Empty, error) {
	return b.onCommand(ctx, m.Process, func(c *v1.Command) error { return b.write(ctx, c, &v1.WriteCommandRequest{CloseStdin: true}) })
}

func (b sandbox) resize(ctx context.Context, m *pb.Resize) (*pb.Empty, error) {
	return b.onCommand(ctx, m.Process, func(c *v1.Command) error { return b.write(ctx, c, &v1.WriteCommandRequest{Resize: terminal(m.Pty)}) })
}

func streamInput(procedure string) http.Handler {
	return connect.NewClientStreamHandler(procedure, func(ctx context.Context, stream *connect.ClientStream[pb.InputEvent]) (*connect.Response[pb.Empty], error) {
		b := sandboxOf(ctx)
		var c *v1.Command
		var err error
		for err == nil && stream.Receive() {
			switch m := stream.Msg(); {
			case m.Start != nil:
				c, err = b.command(ctx, m.Start.Process)
			case c == nil:
				err = invalid("the first message must select a process")
			default:
				err = b.feed(ctx, c, m.Data.GetInput())
			}
		}
		if err == nil {
			err = stream.Err()
		}
		return connect.NewResponse(&pb.Empty{}), b.explain(ctx, err)
	}, handlerOptions)
}

package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

// The input that may be unacknowledged is at most maxUnacked chunks, and inputWindow bytes.
const (
	inputChunk  = 256 << 10
	inputWindow = 1 << 20
	maxUnacked  = 16
	// keptInput is how much acknowledged input is kept, to be sent again after a failover.
	keptInput = 64 << 20
	// maxUnfreed bounds the attachments that confirm one exit code.
	maxUnfreed = 20
)

// Exec describes a command to run inside an actor, or a session to attach to.
type Exec struct {
	// Actor is the actor's name.
	Actor string
	// Session names the session. With no Args, it must exist. If it is empty, the command does not outlast its caller.
	Session   string
	Args, Env []string
	// Dir and User are the actor's by default.
	Dir, User string
	// SavedFiles runs the command on a throwaway copy of the files of an actor that has exited, is suspended or waits to be restored.
	// That reads its files without running it. It is off because what the command writes is
	// thrown away. Turn it on for a command that only reads. See journal/bugs/guards-7-saved-files-fill-disk.md.
	SavedFiles bool
	// Durable has the exit code wait for a checkpoint, so that no failover undoes the command.
	// It is off because that takes longer. Set it if the caller acts on the answer. See journal/sdks.md.
	Durable bool
	// Terminal, if not nil, gives the command a terminal of this size.
	Terminal *v1.TerminalSize
	// Stdin may be nil. A read from it may still be under way when Exec returns.
	Stdin io.Reader
	// Stdout and Stderr may be nil, which drops that output.
	Stdout, Stderr io.Writer
	// Resize and Signals, if not nil, are passed on to the command. A signal arrives before any later input.
	// One that is on its way when the context ends holds up the return by at most ten seconds.
	Resize  <-chan *v1.TerminalSize
	Signals <-chan syscall.Signal
	// Cursor, if not empty, is where the output begins, in place of after what anyone has had.
	Cursor string
	// Interrupted, if not nil, is called when input or output does not go on where it stopped, as
	// when a failover has undone output that the command does not write again, or when a signal is in doubt. A move never causes it.
	// If it is nil, that counts as output that was no longer kept.
	Interrupted func(why string)
	// Unbroken has output that does not go on where it stopped count so even after Interrupted has been told. It is off because such a
	// caller can discard what was undone. Turn it on if the output is passed on. See journal/bugs/exec-repeats-output-and-succeeds.md.
	Unbroken bool
}

// Exec runs a command to its end, following the actor as it moves, and returns
// its exit code. If it fails or ctx ends first, a named session goes on and can be attached again.
// Any other is hung up: at once if its input or output has failed, or else within a minute.
// If output was no longer kept, and is not a terminal's, the exit code comes with an error.
func (c *Client) Exec(ctx context.Context, e Exec) (exitCode int, err error) {
	if err := checkText(e.Args, e.Env, []string{e.Actor, e.Session, e.Dir, e.User}); err != nil {
		return 0, err
	}
	if len(e.Args) == 0 && (len(e.Env) > 0 || e.Dir != "" || e.User != "") {
		return 0, errors.New("a command that runs already keeps its environment, directory and user: leave them out to attach")
	}
	ctx, cancel := context.WithCancel(about(inSeries(rpc.WithBegan(ctx)), e.Actor))
	defer cancel()
	s := &session{Exec: e, requestID: rand.Text(), ephemeral: e.Session == ""}
	s.Session = cmp.Or(e.Session, rand.Text()[:12])
	if e.Stdin != nil {
		s.input = make(chan inputRead)
		go readInput(ctx, e.Stdin, s.input)
	}
	var release func()
	s.stall, release = c.holdWhenStalled(ctx, s.Actor, s.Session)
	defer release()
	for !s.over {
		var last error
		err := c.retryStream(ctx, func(served *bool) error { last = s.attach(ctx, c, served); return last })
		if _, ours := errors.AsType[localError](last); ours && s.ephemeral {
			// If this fails too, the worker does it later.
			_, _ = call(ctx, c, c.commands.RemoveCommand, &v1.CommandRequest{Name: s.Actor, Id: s.Session, HangUp: true, Started: s.started})
		}
		if err == nil {
			continue
		}
		if _, ours := errors.AsType[localError](last); ours || s.exitCode == nil {
			s.flushSignals(ctx, c)
			return 0, err
		}
		if s.over = true; !isGone(err) {
			s.interrupt(fmt.Sprintf("the session %s may not have been freed (%v): remove it before you use its name again", s.Session, err))
		}
	}
	switch {
	case e.Terminal != nil || e.Stdout == nil && e.Stderr == nil:
	case s.skipped > 0:
		err = fmt.Errorf("the command has ended with code %d, but %d bytes of its output were no longer kept", *s.exitCode, s.skipped)
	case s.gap != "" || s.untold != "":
		err = fmt.Errorf("the command has ended with code %d, but on the way %s", *s.exitCode, cmp.Or(s.gap, s.untold))
	}
	return int(*s.exitCode), err
}

// checkText refuses what the API's strings cannot carry.
func checkText(lists ...[]string) error {
	for _, s := range slices.Concat(lists...) {
		if !utf8.ValidString(s) {
			return errors.New("an argument or environment entry is not UTF-8: pass such bytes in a file")
		}
	}
	return nil
}

type inputRead struct {
	data []byte
	err  error
}

func readInput(ctx context.Context, r io.Reader, reads chan<- inputRead) {
	for buf := make([]byte, inputChunk); ; {
		n, err := r.Read(buf)
		select {
		case reads <- inputRead{slices.Clone(buf[:n]), err}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

// A session is what an Exec remembers from one attachment to the next.
type session struct {
	Exec
	requestID string
	ephemeral bool
	started   *timestamppb.Timestamp // Tells its command from an earlier one with that name.
	again     []string               // What to run if a failover undoes the start. It is nil once that would take back a signal or an exit code.
	input     chan inputRead
	// kept is the newest input, keptBytes of it, which ends at the place end of the command's whole input.
	kept           [][]byte
	keptBytes, end uint64
	// unsent and unacked are what this attachment has yet to send, and to hear of.
	unsent, unacked [][]byte
	attached        bool
	inputEOF        bool
	broken          bool                       // The last attachment ended without a last message.
	exitCode        *int32                     // Not nil if that is the last that has come.
	over            bool                       // The exit code has come, and nothing is left to free.
	unfreed         int                        // How often the exit code has come.
	signals         []*v1.SignalCommandRequest // Those that may not have arrived.
	skipped         uint64                     // The bytes of output that were no longer kept.
	gap             string                     // The last break in the output, if that is to be Unbroken.
	untold          string                     // The last interruption, if there is no Interrupted.
	telling         sync.Mutex                 // Orders interruptions.
	stall           *timers.Stall
}

type execStream = connect.BidiStreamForClient[v1.ExecRequest, v1.ExecResponse]

// attach serves one stream. It returns nil if the command has ended or the actor has moved.
func (s *session) attach(ctx context.Context, c *Client, served *bool) error {
	ctx, cancel := context.WithCancel(ctx)
	stream := c.api.Exec(ctx)
	defer func() { cancel(); _ = stream.CloseRequest(); _ = stream.CloseResponse() }()
	// A failed send only says that the call is over; Receive says why.
	send := func(r *v1.ExecRequest) { _ = stream.Send(r) }
	send(&v1.ExecRequest{Kind: &v1.ExecRequest_Start{Start: &v1.ExecStart{
		Name: s.Actor, Session: s.Session, RequestId: s.requestID, Args: s.Args, Env: s.Env, Dir: s.Dir, Terminal: s.Terminal, Stdin: s.Stdin != nil,
		User: s.User, Cursor: s.Cursor, Ephemeral: s.ephemeral, SavedFiles: s.SavedFiles, Durable: s.Durable, Started: s.started, Confirms: !s.ephemeral,
		Again: s.again,
	}}})
	rpc.EndWith(ctx, stream)
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	if len(s.Args) > 0 && s.Terminal == nil && !s.SavedFiles {
		s.again = s.Args
	}
	s.Args, s.started, *served = nil, first.Started, true // It has started, and only a failover may have it start again.
	if err := s.resume(first); err != nil {
		return localError{err}
	}
	s.broken = true
	onCopy := s.SavedFiles

	acks, had, ended := make(chan uint32, 2*maxUnacked), make(chan string, 1), make(chan error, 1)
	go func() {
		defer close(acks)
		ended <- s.receive(stream, acks, had)
	}()
	confirm := func(cursor string) {
		if first.Confirms {
			send(&v1.ExecRequest{Kind: &v1.ExecRequest_Had{Had: cursor}})
		}
	}
	var ourErr error
	var signalled <-chan error
	for closed, signals := false, s.Signals; ; {
		signalling := len(s.signals) > 0 // Input waits, or a command could take its end for the whole.
		if signalling && signalled == nil {
			signalled = c.keepSignalling(ctx, s.signals[0])
		}
		for ; !signalling && s.canSend(); s.unsent = s.unsent[1:] {
			s.unacked = append(s.unacked, s.unsent[0])
			send(&v1.ExecRequest{Kind: &v1.ExecRequest_Stdin{Stdin: s.unsent[0]}})
		}
		input := s.input
		if signalling || len(s.unsent) > 0 {
			input = nil
		} else if s.inputEOF && !closed && len(signals) == 0 { // A signal that waits in its channel came first too.
			closed = true
			send(&v1.ExecRequest{Kind: &v1.ExecRequest_CloseStdin{CloseStdin: true}})
		}
		select {
		case read := <-input:
			s.take(read.data)
			if s.inputEOF = errors.Is(read.err, io.EOF); read.err != nil && !s.inputEOF {
				ourErr = localError{fmt.Errorf("read input: %w", read.err)}
				cancel()
			}
		case s.Terminal = <-s.Resize:
			send(&v1.ExecRequest{Kind: &v1.ExecRequest_Resize{Resize: s.Terminal}})
		case sig := <-signals:
			if s.again = nil; onCopy { // Only the stream reaches a copy of the files.
				send(&v1.ExecRequest{Kind: &v1.ExecRequest_Signal{Signal: int32(sig)}})
			} else if err := s.queueSignal(sig); err != nil {
				ourErr, signals = err, nil
				cancel()
			}
		case err := <-signalled:
			if err, signalled = s.settleSignal(err), nil; err != nil {
				ourErr = err
				cancel()
			}
		case cursor := <-had:
			confirm(cursor)
		case n, ok := <-acks:
			if ok {
				s.acknowledge(int(n))
				continue
			}
			err := cmp.Or(ourErr, <-ended)
			if len(had) > 0 {
				confirm(<-had)
			}
			if s.broken = err != nil; err == nil && s.exitCode != nil {
				s.again = nil
				send(&v1.ExecRequest{Kind: &v1.ExecRequest_Done{Done: true}})
				answer, _ := stream.Receive()
				s.over = answer.GetFreed() || !first.Confirms || onCopy
				if s.unfreed++; !s.over && s.unfreed >= maxUnfreed {
					return errors.New("its worker does not free it")
				}
			}
			return err
		}
	}
}

func (s *session) interrupt(why string) {
	s.telling.Lock()
	defer s.telling.Unlock()
	if s.Interrupted != nil {
		s.Interrupted(why)
	} else {
		s.untold = why
	}
}

// take queues new input.
func (s *session) take(data []byte) {
	if len(data) == 0 {
		return
	}
	s.unsent, s.kept = append(s.unsent, data), append(s.kept, data)
	s.end, s.keptBytes = s.end+uint64(len(data)), s.keptBytes+uint64(len(data))
	for ; s.keptBytes > keptInput; s.kept = s.kept[1:] {
		s.keptBytes -= uint64(len(s.kept[0]))
	}
}

// resume queues the input that the command lacks, by the first message of an attachment.
func (s *session) resume(first *v1.ExecResponse) error {
	s.unsent, s.unacked, s.Cursor = append(s.unacked, s.unsent...), nil, first.Cursor
	var waiting uint64
	for _, p := range s.unsent {
		waiting += uint64(len(p))
	}
	has, again := first.GetStdinOffset(), s.attached
	switch s.attached = true; {
	case first.StdinOffset == nil: // The worker is of a release that does not count.
		if s.broken {
			s.interrupt("the connection broke and is back; input or output may have been lost or repeated")
		}
	case s.Stdin == nil:
	case !again || has > s.end, s.Terminal != nil && has < s.end-waiting: // Old keystrokes are not typed again.
		s.end, s.kept, s.keptBytes = has+waiting, slices.Clone(s.unsent), waiting
	case has < s.end-s.keptBytes:
		return errors.New("the actor went back to an earlier state, and the input since then is no longer at hand: run the command again")
	default:
		s.unacked = slices.Clone(s.kept)
		s.acknowledge(int(has - (s.end - s.keptBytes)))
		s.unsent, s.unacked = s.unacked, nil
	}
	return nil
}

func (s *session) canSend() bool {
	if len(s.unsent) == 0 || len(s.unacked) >= maxUnacked {
		return false
	}
	size := len(s.unsent[0])
	for _, p := range s.unacked {
		size += len(p)
	}
	return size <= inputWindow
}

func (s *session) acknowledge(n int) {
	for n > 0 && len(s.unacked) > 0 {
		step := min(n, len(s.unacked[0]))
		if n, s.unacked[0] = n-step, s.unacked[0][step:]; len(s.unacked[0]) == 0 {
			s.unacked = s.unacked[1:]
		}
	}
}

func (s *session) write(w io.Writer, p []byte) error {
	return s.stall.Do(func() error { _, err := cmp.Or(w, io.Discard).Write(p); return err })
}

// receive handles the stream's messages up to its last.
func (s *session) receive(stream *execStream, acks chan<- uint32, had chan string) error {
	for {
		msg, err := stream.Receive()
		if err != nil {
			return err
		}
		s.exitCode = nil // A failover has taken the command back, if it had ended.
		s.Cursor = cmp.Or(msg.Cursor, s.Cursor)
		switch kind := msg.Kind.(type) {
		case *v1.ExecResponse_Gap:
			if s.skipped += msg.Skipped; s.Unbroken {
				s.gap = kind.Gap
			}
			s.interrupt(kind.Gap)
		case *v1.ExecResponse_Stdout:
			err = s.write(s.Stdout, kind.Stdout)
		case *v1.ExecResponse_Stderr:
			err = s.write(s.Stderr, kind.Stderr)
		case *v1.ExecResponse_StdinWritten:
			acks <- kind.StdinWritten
		case *v1.ExecResponse_ExitCode:
			s.exitCode = &kind.ExitCode
			return nil
		case *v1.ExecResponse_Moved:
			s.SavedFiles = false // The command is in the actor itself, and is worth waiting for if that has been suspended.
			return nil
		}
		if err != nil {
			return localError{fmt.Errorf("write output: %w", err)}
		}
		if msg.Cursor != "" {
			select {
			case <-had: // The newer one covers it.
			default:
			}
			had <- msg.Cursor
		}
	}
}

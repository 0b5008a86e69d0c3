package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// signalGrace is how long a command has to end after a signal was passed on to it.
	signalGrace = 2 * time.Second
	// signalEcho is how long further signals count as the same. The command `timeout` signals its child, and then its group.
	signalEcho = time.Second
	// markerSignal has a higher number than those that are passed on, so the kernel and the runtime deliver it after them.
	markerSignal = syscall.Signal(63)
)

// A signalRelay takes the signals that ask this process to end.
type signalRelay struct {
	// passed yields the first.
	passed chan syscall.Signal
	// markers yields a value for each markerSignal, and is closed once nothing more will be put in passed.
	markers chan struct{}
}

// relaySignals starts a relay, which gives up on a command that ignores its signal.
func relaySignals(ctx context.Context, giveUp context.CancelCauseFunc, hangUp bool) signalRelay {
	r, caught := signalRelay{make(chan syscall.Signal, 1), make(chan struct{}, 1)}, make(chan os.Signal, 4)
	signal.Notify(caught, unix.SIGINT, unix.SIGTERM, markerSignal)
	if hangUp && !signal.Ignored(unix.SIGHUP) {
		signal.Notify(caught, unix.SIGHUP)
	}
	go func() {
		defer signal.Stop(caught)
		sig, ok := r.next(ctx, caught)
		if ok {
			r.passed <- sig
			time.AfterFunc(signalGrace, func() { giveUp(errors.New("interrupted; the command may still be running")) })
		}
		if close(r.markers); ok {
			time.Sleep(signalEcho)
		}
	}()
	return r
}

func (r signalRelay) next(ctx context.Context, caught <-chan os.Signal) (syscall.Signal, bool) {
	for {
		select {
		case sig := <-caught:
			if sig != markerSignal {
				return sig.(syscall.Signal), true
			}
			select {
			case r.markers <- struct{}{}:
			default: // Nobody has asked for it.
			}
		case <-ctx.Done():
			return 0, false
		}
	}
}

// An orderedInput does not end before the relay has the signal that ended its writer, as Ctrl-C does in a pipeline.
// Otherwise the command could take a part of the input for the whole.
type orderedInput struct {
	io.Reader
	relay signalRelay
}

func (in orderedInput) Read(p []byte) (int, error) {
	n, err := in.Reader.Read(p)
	if errors.Is(err, io.EOF) {
		in.relay.flush()
	}
	return n, err
}

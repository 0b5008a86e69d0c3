package nscall

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// MaxFDs is how many descriptors a job can take.
const MaxFDs = helper.MaxFDs - 1

// ErrStarting is returned until the keeper is ready. Its start takes too long for a pause.
var ErrStarting = fmt.Errorf("the keeper is starting: %w", obstacle.Busy)

var (
	keeper = helper.New("stet-keeper", serve)
	asking sync.Mutex // Held from a request to its reply.
)

var jobs = map[string]func(in cbor.RawMessage, fds []int) (any, error){}

// A Job is an operation that needs more logic than a list of calls. It runs in a
// separate process, the keeper, which does one at a time.
type Job[In, Out any] struct{ name string }

type request struct {
	Job string
	In  cbor.RawMessage
	// Own is how many of the descriptors are the job's. The shield's latch may follow them.
	Own int
}

type reply[Out any] struct {
	Out   Out
	Error string
}

// NewJob registers f, which must not close its descriptors. Call it only to initialise
// a package's variable.
func NewJob[In, Out any](name string, f func(in In, fds []int) (Out, error)) Job[In, Out] {
	jobs[name] = func(raw cbor.RawMessage, fds []int) (any, error) {
		var in In
		if err := cbor.Unmarshal(raw, &in); err != nil {
			return nil, err
		}
		return f(in, fds)
	}
	return Job[In, Out]{name}
}

// Run does the job behind the shield, on copies of the descriptors. If the keeper dies in it, so does the actor.
func (j Job[In, Out]) Run(shield Shield, in In, fds ...int) (out Out, err error) {
	asking.Lock()
	defer asking.Unlock()
	conn, err := keeper.Conn(0)
	if errors.Is(err, helper.ErrStarting) {
		return out, ErrStarting
	} else if err != nil {
		return out, err
	}
	err = shield(func(latch int) (err error) {
		defer keeper.Hasten(conn, tracee.ErrandPatience)()
		if err = j.ask(conn, in, fds, latch); err == nil {
			out, err = receive[Out](conn)
		}
		return err
	})
	return out, err
}

func (j Job[In, Out]) ask(conn *os.File, in In, fds []int, latch int) error {
	own := len(fds)
	if latch >= 0 {
		fds = append(slices.Clip(fds), latch)
	}
	raw, err := cbor.Marshal(in)
	if err == nil {
		err = helper.SendFDs(conn, fds...)
	}
	if err == nil {
		err = cbor.NewEncoder(conn).Encode(request{j.name, raw, own})
	}
	if err != nil {
		return fmt.Errorf("ask the keeper: %w", err)
	}
	return nil
}

func receive[Out any](conn *os.File) (Out, error) {
	var r reply[Out]
	if err := cbor.NewDecoder(conn).Decode(&r); err != nil {
		return r.Out, fmt.Errorf("hear from the keeper: %w", err)
	}
	if r.Error != "" {
		return r.Out, errors.New(r.Error)
	}
	return r.Out, nil
}

// serve is the keeper.
func serve(conn *os.File) {
	for {
		var req request
		fds := helper.ReceiveFDs(conn)
		if len(fds) == 0 || cbor.NewDecoder(conn).Decode(&req) != nil {
			return
		}
		redeem := func() {}
		if len(fds) > req.Own {
			redeem = tracee.Pledge(fds[req.Own])
		}
		out, err := jobs[req.Job](req.In, fds[:min(req.Own, len(fds))])
		redeem()
		for _, fd := range fds {
			unix.Close(fd)
		}
		r := reply[any]{Out: out}
		if err != nil {
			r.Error = err.Error()
		}
		if cbor.NewEncoder(conn).Encode(r) != nil {
			return
		}
	}
}

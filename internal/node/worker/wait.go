package worker

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/node/command"
)

const (
	// waitOutput is how much of each output WaitCommand returns.
	waitOutput = 1 << 20
	// A wait takes one of a worker's tailPlaces for each tailUnit that it holds.
	tailUnit, tailPlaces = 4 << 10, (128 << 20) / tailUnit
)

var errTailsTaken = errors.New("too many waits hold the output of this actor's commands: end some, or attach to the command instead")

// WaitCommand implements the API.
func (w commandService) WaitCommand(ctx context.Context, req *connect.Request[v1.CommandRequest]) (*connect.Response[v1.WaitCommandResponse], error) {
	r, c, err := w.findCommand(req.Msg.Name, req.Msg.Id, req.Msg.Started)
	if err != nil {
		return nil, err
	}
	defer r.use()()
	t := &tails{places: &w.tails, owner: r.owner()}
	defer t.free()
	code, err := c.ReadThrough(ctx, command.Onlooker, command.Cursor{}, command.Saving(r.release), t.add)
	if errors.Is(err, errTailsTaken) {
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	if err != nil {
		return nil, r.commandError(err)
	}
	return connect.NewResponse(&v1.WaitCommandResponse{
		ExitCode: int32(code), Stdout: t.stdout.bytes(), Stderr: t.stderr.bytes(), Truncated: t.gap || max(t.stdout.written, t.stderr.written) > waitOutput,
	}), nil
}

func (r *running) owner() fair.Owner {
	return fair.Owner{Tenant: spec.Tenant(r.Spec().Name), Name: r.ID()}
}

// A tail is a ring of waitOutput bytes, whose units are allocated as they are reached.
type tail struct {
	units   [][]byte
	written int
}

func (t *tail) bytes() []byte {
	ring := slices.Concat(t.units...)
	if t.written <= waitOutput {
		return ring[:t.written]
	}
	return slices.Concat(ring[t.written%waitOutput:], ring[:t.written%waitOutput])
}

// tails gathers the end of a command's outputs, within its actor's share of the worker's memory.
type tails struct {
	places         *fair.Places
	owner          fair.Owner
	held           []func()
	stdout, stderr tail
	gap            bool
}

func (t *tails) add(e command.Event) error {
	to := &t.stdout
	if e.Stderr {
		to = &t.stderr
	}
	t.gap = t.gap || e.Gap != ""
	for data := e.Data; len(data) > 0; {
		unit := to.written % waitOutput / tailUnit
		if unit == len(to.units) {
			free := t.places.TryFor(t.owner)
			if free == nil {
				return errTailsTaken
			}
			t.held, to.units = append(t.held, free), append(to.units, make([]byte, tailUnit))
		}
		n := copy(to.units[unit][to.written%tailUnit:], data)
		data, to.written = data[n:], to.written+n
	}
	return nil
}

func (t *tails) free() {
	for _, free := range t.held {
		free()
	}
}

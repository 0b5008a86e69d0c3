package request

import (
	"errors"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
)

// The causes in the errors of [AtRest].
var (
	ErrExited    = errors.New("has exited")
	ErrSuspended = errors.New("is suspended")
)

// ErrRemoved ends a call whose actor is gone.
var ErrRemoved = rpc.Errorf(connect.CodeNotFound, "the actor has been removed")

// The states of an actor that runs nowhere until a user asks, as the API names them.
const (
	Suspended = "suspended"
	Exited    = "exited"
)

// AtRest explains that a call needs a running actor.
func AtRest[State ~string](name string, state State) error {
	if state == Exited {
		return rpc.Errorf(connect.CodeFailedPrecondition, "%s %w: see its logs, then roll it back or remove it", name, ErrExited)
	}
	return rpc.Errorf(connect.CodeFailedPrecondition, "%s %w: resume it first", name, ErrSuspended)
}

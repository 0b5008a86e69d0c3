package request

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
)

// A Binding ties a request on commands, files or logs to one actor. A repetition must give that actor's ID, or
// be shown to be younger than the actor that has the name. Only lengths of time are compared, so no clocks need agree.
type Binding struct {
	mu sync.Mutex
	// claimed is the ID that the caller gives, if any, and id that of the actor, once the request is bound.
	claimed, id string
	// An anchored request may be bound in doubt.
	anchored, doubtful bool
	// correct tells the caller the ID that its call should have had.
	correct func(id string)
}

type bindingKey struct{}

func newBinding(w http.ResponseWriter, r *http.Request) *Binding {
	return &Binding{claimed: r.Header.Get(rpc.ActorHeader), correct: func(id string) { w.Header().Set(rpc.ActorHeader, id) }}
}

// BindingOf gives a new one for a call of the controller's own.
func BindingOf(ctx context.Context) *Binding {
	if b, ok := ctx.Value(bindingKey{}).(*Binding); ok {
		return b
	}
	return &Binding{}
}

// Anchor says that the request names a command or a place that no other actor has. It must be called before [Bind].
// The ID, if not empty, stands in for the caller's in a repetition.
func Anchor(ctx context.Context, id string) {
	b := BindingOf(ctx)
	if b.anchored = true; b.claimed == "" && StartOf(ctx).Attempt > 1 {
		b.claimed = id
	}
}

// Actor returns the ID to which the request is bound, if it is. If that is doubtful, the request must start nothing.
func (b *Binding) Actor() (id string, doubtful bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.id, b.doubtful
}

// Bind binds the request to the actor that has its name, or refuses it.
func Bind(ctx context.Context, leader Historian, name, id string) error {
	b := BindingOf(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.id == id || b.claimed == id {
		b.id = id
		return nil
	}
	past := &v1.Past{Older: true}
	if start := StartOf(ctx); start.Attempt > 1 && start.Timed {
		var err error
		if past, err = PastOf(ctx, leader, id); err != nil {
			return err
		}
	} else if start.Attempt != 1 && b.claimed != "" {
		past.Older = false
	}
	switch {
	case b.claimed != "" && past.Older && b.id == "":
		b.correct(id)
		fallthrough
	case b.claimed != "" || b.id != "" || past.Newer:
		return rpc.Errorf(connect.CodeNotFound, "the call was not made, since it is for an earlier actor named %s, which has been removed", name)
	case !past.Older && !b.anchored:
		return rpc.Errorf(connect.CodeAborted, "the call was not repeated, since %s may be newer than it: check whether it has taken effect, and upgrade the client or send %s", name, rpc.ActorHeader)
	}
	b.id, b.doubtful = id, !past.Older
	return nil
}

// A Historian says what has happened to an actor in a span of time that ends now.
type Historian interface {
	Past(ctx context.Context, id string, span time.Duration) (*v1.Past, error)
}

// PastOf says what has happened to an actor since the call began or, if its caller does not say when that was, ever.
func PastOf(ctx context.Context, leader Historian, id string) (*v1.Past, error) {
	waited := time.Duration(math.MaxInt64 / 2)
	if start := StartOf(ctx); start.Timed {
		waited = time.Since(start.Latest)
		waited -= waited / 100 // Clocks run at different rates.
	}
	return leader.Past(ctx, id, waited)
}

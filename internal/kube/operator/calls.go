package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// lastSave is how long before its node's deadline the actors that remain are saved and stopped.
	lastSave = 15 * time.Second
	// callAgain spaces the repetitions of a call that fails.
	callAgain = 2 * time.Second
)

// A job is a call that is under way, or was the last for its worker.
type job struct {
	call     call
	deadline time.Time
	cancel   context.CancelFunc
	// outcome is set once ended is closed. It is noCall if the call has failed.
	ended   chan struct{}
	outcome call
}

func (j *job) over() bool {
	select {
	case <-j.ended:
		return true
	default:
		return false
	}
}

// succeeded returns the job's outcome once it has ended. J may be nil.
func (j *job) succeeded() call {
	if j == nil || !j.over() {
		return noCall
	}
	return j.outcome
}

// pursue has that call under way for a worker, and no other.
func (t *term) pursue(ctx context.Context, name string, f *facts, c call) {
	if c == lastCall {
		return
	}
	if last := t.jobs[name]; last != nil {
		switch {
		case last.succeeded() != f.done: // The facts are older than its end.
			return
		case !last.over():
			// A hold's deadline ends with the hold, and the last saves must go on then.
			stopping := !last.deadline.IsZero() && time.Until(last.deadline) < lastSave
			if last.call != c || !f.deadline.Equal(last.deadline) && !stopping {
				last.cancel()
			}
			return
		}
		delete(t.jobs, name)
	}
	if c == noCall {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	j := &job{call: c, deadline: f.deadline, cancel: cancel, ended: make(chan struct{})}
	t.jobs[name] = j
	go func() {
		defer close(j.ended)
		defer cancel()
		var err error
		switch c {
		case drainCall:
			err = t.drain(ctx, name, f)
		case uncordonCall:
			err = t.uncordon(ctx, name, f)
		default:
			err = t.forget(ctx, name, f)
		}
		switch {
		case err == nil:
			j.outcome = c
		case c == drainCall && connect.CodeOf(err) == connect.CodeNotFound:
			j.outcome = missedCall
		case ctx.Err() == nil:
			t.tell(name, f, corev1.EventTypeWarning, "StetCallFailed", err.Error())
			_ = timers.Sleep(ctx, callAgain) // The job ends either way.
		}
	}()
}

// tell logs an event, and records it for 'kubectl describe node'.
func (n Nodes) tell(name string, f *facts, kind, reason, message string) {
	slog.Info(message, "node", name, "reason", reason)
	if f.node != nil {
		n.Events.Event(f.node, kind, reason, message)
	}
}

// drain returns nil once the worker may be switched off. Only a deadline stops an actor that cannot move.
func (n Nodes) drain(ctx context.Context, name string, f *facts) error {
	req, message := &v1.DrainRequest{Nodes: []string{name}, Expected: f.node != nil && f.hasWorker}, "The node's actors are being moved, as "+f.leaving
	if !f.deadline.IsZero() {
		req.Timeout, req.Force = durationpb.New(max(time.Until(f.deadline)-lastSave, 0)), true
		message += ". It will be gone at " + f.deadline.UTC().Format(time.RFC3339)
	}
	n.tell(name, f, corev1.EventTypeNormal, "StetDraining", message)
	var waited string
	err := n.Stet.DrainWith(ctx, req, func(progress *v1.DrainResponse) {
		why := progress.Reason
		if actors := slices.Sorted(maps.Keys(progress.Waiting)); len(actors) > 0 {
			why = actors[0] + ": " + progress.Waiting[actors[0]]
		}
		if why != "" && why != waited {
			waited = why
			n.tell(name, f, corev1.EventTypeNormal, "StetDrainWaits", why)
		}
	})
	switch {
	case err == nil:
		n.tell(name, f, corev1.EventTypeNormal, "StetDrained", "The node has no actor left")
	case connect.CodeOf(err) == connect.CodeAborted: // The worker's state then tells whether it is empty.
		n.tell(name, f, corev1.EventTypeWarning, "StetDrainAborted", err.Error())
	default:
		return err
	}
	return nil
}

func (n Nodes) uncordon(ctx context.Context, name string, f *facts) error {
	if err := n.Stet.Uncordon(ctx, []string{name}); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return err
	}
	n.tell(name, f, corev1.EventTypeNormal, "StetUncordoned", "The node takes actors again")
	return nil
}

// forget removes a worker and revokes its credentials, unless a new node has taken its name.
func (n Nodes) forget(ctx context.Context, name string, f *facts) error {
	_, err := n.Kube.CoreV1().Nodes().Get(ctx, name, metav1.GetOptions{})
	if !apierrors.IsNotFound(err) {
		return cmp.Or(err, errors.New("a new node has its name"))
	}
	if err = n.Stet.RemoveNode(ctx, name); connect.CodeOf(err) == connect.CodeNotFound {
		err = n.Stet.Revoke(ctx, string(pki.Worker), name)
	}
	if err != nil {
		return fmt.Errorf("forget %s: %w", name, err)
	}
	n.tell(name, f, corev1.EventTypeNormal, "StetForgotten", "The node is gone, and its worker is revoked")
	return nil
}

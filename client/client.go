// Package client calls Stet's API. It finds a controller that answers, repeats
// calls that failed in passing, and keeps streams going while actors move.
package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
)

// patience is how long calls may keep failing in passing. It outlasts an election.
const patience = 30 * time.Second

// A Client talks to one cluster. Goroutines may share it. The text of its
// errors is fit to show, and [connect.CodeOf] gives their kind.
type Client struct {
	controllers transport
	api         stetv1connect.StetServiceClient
	commands    stetv1connect.CommandServiceClient
	images      stetv1connect.ImageServiceClient
}

// New returns a client without connecting.
func New(config Config) (*Client, error) {
	controllers, err := config.transport()
	if err != nil {
		return nil, err
	}
	return &Client{
		controllers, stetv1connect.NewStetServiceClient(controllers, rpc.ControllersURL),
		stetv1connect.NewCommandServiceClient(controllers, rpc.ControllersURL), stetv1connect.NewImageServiceClient(controllers, rpc.ControllersURL),
	}, nil
}

// Close drops the connections that are not in use.
func (c *Client) Close() { c.controllers.Close() }

// A plainError shows a call's error without its code.
type plainError struct{ error }

func (e plainError) Error() string {
	if connect.CodeOf(e.error) == connect.CodeUnimplemented && !connect.IsWireError(e.error) {
		return "the controllers do not know this call (" + rpc.Message(e.error) + "): upgrade them, or check their address"
	}
	return rpc.Message(e.error)
}

func (e plainError) Unwrap() error { return e.error }

// A localError is the caller's own, which no retry cures.
type localError struct{ error }

// A notText is protobuf's refusal to send a string.
type notText interface {
	error
	InvalidUTF8() bool
}

// retry repeats try while it fails in passing. An attempt that lasted for
// some time was being served, and renews the patience.
func (c *Client) retry(ctx context.Context, try func() error) error {
	return c.retryStream(ctx, func(*bool) error { return try() })
}

// retryStream is retry for a stream. An attempt that has had a message sets served, however brief it was.
func (c *Client) retryStream(ctx context.Context, try func(served *bool) error) error {
	giveUp, attempts := time.Now().Add(patience), 0
	answered, _ := inSeries(ctx).Value(seriesKey{}).(*atomic.Bool)
	return retry.Do(ctx, 10*time.Millisecond, 250*time.Millisecond, func() error {
		began, served := time.Now(), false
		attempts++
		err := try(&served)
		if err == nil || served {
			answered.Store(true)
		}
		if err == nil {
			return nil
		}
		if local, ok := errors.AsType[localError](err); ok {
			return retry.Stop(local.error)
		}
		if _, ok := errors.AsType[notText](err); ok {
			return retry.Stop(errors.New("a name or path is not UTF-8: check the arguments"))
		}
		if ctx.Err() != nil {
			return retry.Stop(context.Cause(ctx))
		}
		if served || time.Since(began) > patience/3 {
			giveUp = time.Now().Add(patience)
		}
		// Timeouts may mean a busy machine. Refusals from all at the outset mean no cluster.
		down, ok := errors.AsType[*rpc.UnreachableError](err)
		refused := ok && attempts == 1 && !answered.Load() && !slices.ContainsFunc(down.Errs, isTimeout)
		if !rpc.Passing(err) || refused || time.Now().After(giveUp) {
			return retry.Stop(plainError{err})
		}
		if !errors.Is(err, errRebound) {
			c.controllers.Rotate()
		}
		return err
	})
}

type seriesKey struct{}

// inSeries makes the calls under the result count as one: once any has had an answer, refusals no longer mean that there is no cluster.
func inSeries(ctx context.Context) context.Context {
	if ctx.Value(seriesKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, seriesKey{}, new(atomic.Bool))
}

func isTimeout(err error) bool {
	e, ok := errors.AsType[net.Error](err)
	return ok && e.Timeout()
}

// identified gives a request its id, if it has a field for one that is not set, so that it is safe to repeat.
func identified[Req any](req *Req) *Req {
	m := any(req).(proto.Message).ProtoReflect()
	if field := m.Descriptor().Fields().ByName("request_id"); field != nil && !m.Has(field) {
		m.Set(field, protoreflect.ValueOfString(rand.Text()))
	}
	return req
}

func call[Req, Res any](ctx context.Context, c *Client, method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) (*Res, error) {
	return callAsItIs(ctx, c, method, identified(req))
}

func callAsItIs[Req, Res any](ctx context.Context, c *Client, method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) (res *Res, err error) {
	ctx = rpc.WithBegan(ctx)
	err = c.retry(ctx, func() error {
		r, err := method(ctx, connect.NewRequest(req))
		if err == nil {
			res = r.Msg
		}
		return err
	})
	return res, err
}

// Inspect describes an actor.
func (c *Client) Inspect(ctx context.Context, name string) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Inspect, &v1.InspectRequest{Name: name})
	return res.GetActor(), err
}

// Checkpoint commits a cut that begins after the call and returns its
// generation, which is kept under label if that is not empty.
func (c *Client) Checkpoint(ctx context.Context, name, label string) (uint64, error) {
	res, err := c.Save(ctx, name, label)
	return res.GetGeneration(), err
}

// Save is [Client.Checkpoint], and also returns the epoch. It fails with [connect.CodeAborted] if the actor was rolled back meanwhile.
func (c *Client) Save(ctx context.Context, name, label string) (*v1.CheckpointResponse, error) {
	return call(ctx, c, c.api.Checkpoint, &v1.CheckpointRequest{Name: name, Label: label})
}

// Remove ends an actor and frees its storage.
func (c *Client) Remove(ctx context.Context, name string) error {
	_, err := call(ctx, c, c.api.Remove, &v1.RemoveRequest{Name: name})
	return err
}

// Move hands an actor to node, or to any other worker if node is empty.
func (c *Client) Move(ctx context.Context, name, node string) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Move, &v1.MoveRequest{Name: name, Node: node})
	return res.GetActor(), err
}

// Pause is [Client.Suspend], and stops the actor's lifetime, which counts anew once it runs again.
func (c *Client) Pause(ctx context.Context, name string) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Suspend, &v1.SuspendRequest{Name: name, Keep: true})
	if a := res.GetActor(); a.GetState() == "suspended" && a.Expires != nil { // The leader has yet to be upgraded.
		return c.Update(ctx, &v1.UpdateRequest{Name: name, Lifetime: &durationpb.Duration{}})
	}
	return res.GetActor(), err
}

// Suspend saves an actor and stops it.
func (c *Client) Suspend(ctx context.Context, name string) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Suspend, &v1.SuspendRequest{Name: name})
	return res.GetActor(), err
}

// Resume returns once a suspended actor runs again.
func (c *Client) Resume(ctx context.Context, name string) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Resume, &v1.ResumeRequest{Name: name})
	return res.GetActor(), err
}

// Rollback returns once an actor runs from a kept generation.
func (c *Client) Rollback(ctx context.Context, name string, generation uint64) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Rollback, &v1.RollbackRequest{Name: name, Generation: generation})
	return res.GetActor(), err
}

// ForceRollback is Rollback, and goes on even if the present state cannot be kept.
func (c *Client) ForceRollback(ctx context.Context, name string, generation uint64) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Rollback, &v1.RollbackRequest{Name: name, Generation: generation, Force: true})
	return res.GetActor(), err
}

// History lists an actor's kept generations, oldest first.
func (c *Client) History(ctx context.Context, name string) ([]*v1.Generation, error) {
	res, err := call(ctx, c, c.api.History, &v1.HistoryRequest{Name: name})
	return res.GetGenerations(), err
}

// Check reads an actor's kept generations. Damage is in the result, and is no error.
func (c *Client) Check(ctx context.Context, name string) (*v1.CheckResponse, error) {
	return call(ctx, c, c.api.Check, &v1.CheckRequest{Name: name})
}

// Nodes describes the nodes of every role.
func (c *Client) Nodes(ctx context.Context) ([]*v1.Node, error) {
	res, err := call(ctx, c, c.api.ListNodes, &v1.ListNodesRequest{})
	return res.GetNodes(), err
}

// SpareWorkers names the workers that are not needed. They can all be drained together.
func (c *Client) SpareWorkers(ctx context.Context) ([]string, error) {
	res, err := call(ctx, c, c.api.ListNodes, &v1.ListNodesRequest{Spare: true})
	return res.GetSpare(), err
}

// Drain empties workers, and returns nil only when they may be switched off and no work was lost.
// It calls progress, if not nil, at each change. The drain outlives ctx; Uncordon ends it.
// The workers in next are to be drained later, and from now on get actors only if no other fits.
func (c *Client) Drain(ctx context.Context, nodes []string, progress func(*v1.DrainResponse), next ...string) error {
	return c.DrainWith(ctx, &v1.DrainRequest{Nodes: nodes, Next: next}, progress)
}

// DrainWith is [Client.Drain] with all the options. The last message to progress names what was lost.
func (c *Client) DrainWith(ctx context.Context, req *v1.DrainRequest, progress func(*v1.DrainResponse)) error {
	ctx, req = rpc.WithBegan(ctx), identified(proto.CloneOf(req))
	return c.retryStream(ctx, func(served *bool) error {
		stream, err := c.api.Drain(ctx, connect.NewRequest(req))
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			if *served = true; progress != nil {
				progress(stream.Msg())
			}
		}
		return stream.Err()
	})
}

// Uncordon lets workers take actors again.
func (c *Client) Uncordon(ctx context.Context, nodes []string) error {
	_, err := call(ctx, c, c.api.Uncordon, &v1.UncordonRequest{Nodes: nodes})
	return err
}

// RemoveNode forgets a node that is down, or hands a store node's replicas to others.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	_, err := call(ctx, c, c.api.RemoveNode, &v1.RemoveNodeRequest{Name: name})
	return err
}

// Revoke ends all credentials that have been issued so far to a user, or to a node that is not listed.
func (c *Client) Revoke(ctx context.Context, role, name string) error {
	_, err := call(ctx, c, c.api.Revoke, &v1.RevokeRequest{Role: role, Name: name})
	return err
}

// Scrub has a store node verify its data, and returns how many blobs it must repair.
func (c *Client) Scrub(ctx context.Context, node string) (damaged uint64, err error) {
	res, err := call(ctx, c, c.api.ScrubNode, &v1.ScrubNodeRequest{Name: node})
	return res.GetDamaged(), err
}

// Halt saves and stops every actor until Wake. It returns the reason for each
// actor, by name, that could not be saved.
func (c *Client) Halt(ctx context.Context) (unsaved map[string]string, err error) {
	res, err := call(ctx, c, c.api.Halt, &v1.HaltRequest{})
	return res.GetUnsaved(), err
}

// Wake ends a halt, if there is one, and waits for the actors that should run.
// It returns the reason for each actor, by name, that does not run yet.
func (c *Client) Wake(ctx context.Context) (pending map[string]string, err error) {
	res, err := call(ctx, c, c.api.Wake, &v1.WakeRequest{})
	return res.GetPending(), err
}

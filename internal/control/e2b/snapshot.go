package e2b

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

const (
	// snapshotPrefix begins the name of each actor that is a snapshot. That name is the snapshot's ID.
	snapshotPrefix = "snapshot-"
	// forkingTime is the lifetime of the copy from which several forks are made.
	forkingTime = 10 * time.Minute
)

// freeze makes a copy of the sandbox that runs nothing.
func (b sandbox) freeze(ctx context.Context, prefix string, labels map[string]string, lifetime time.Duration) (*v1.Actor, error) {
	return b.stet.ForkWith(ctx, &v1.ForkRequest{
		Name: b.actor.Name, NewName: newName(prefix), Labels: labels, Suspended: true, Lifetime: durationpb.New(lifetime), SuspendAtExpiry: new(false),
	})
}

func describeSnapshot(a *v1.Actor) any {
	names := []string{}
	if name := a.Spec.Labels[nameLabel]; name != "" {
		names = append(names, name)
	}
	return map[string]any{"snapshotID": a.Name, "names": names}
}

func (b sandbox) snapshot(r *http.Request) (reply, error) {
	var options struct {
		Name   string
		Memory *bool
	}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	}
	labels := map[string]string{nameLabel: options.Name, sourceLabel: b.address().Public(), rebootsLabel: flag(isFalse(options.Memory))}
	a, err := b.freeze(r.Context(), snapshotPrefix, labels, 0)
	if err != nil {
		return reply{}, err
	}
	return reply{status: http.StatusCreated, body: describeSnapshot(a)}, nil
}

// snapshots returns those with an ID or name, or all for "", newest first.
func (t tenant) snapshots(ctx context.Context, name string) ([]*v1.Actor, error) {
	found, err := t.actors(ctx, snapshotPrefix, nil)
	return slices.DeleteFunc(found, func(a *v1.Actor) bool {
		return a.Spec.Labels[sourceLabel] == "" || name != "" && name != a.Name && name != a.Spec.Labels[nameLabel]
	}), err
}

func (t tenant) listSnapshots(r *http.Request) (reply, error) {
	query := r.URL.Query()
	found, err := t.snapshots(r.Context(), query.Get("name"))
	if err != nil {
		return reply{}, err
	}
	if source := query.Get("sandboxID"); source != "" {
		id, _ := address.ParseSandboxID(source)
		found = slices.DeleteFunc(found, func(a *v1.Actor) bool { return a.Spec.Labels[sourceLabel] != id.Public() })
	}
	return page(found, query, describeSnapshot)
}

func (t tenant) deleteSnapshot(r *http.Request) (reply, error) {
	found, err := t.snapshots(r.Context(), r.PathValue("id"))
	if len(found) == 0 {
		return reply{}, cmp.Or(err, rpc.Errorf(connect.CodeNotFound, "snapshot %.80q was not found", r.PathValue("id")))
	}
	for _, a := range found {
		err = cmp.Or(err, t.stet.Remove(r.Context(), a.Name))
	}
	return done, err
}

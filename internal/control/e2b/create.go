package e2b

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/e2b/account"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

const (
	// defaultTemplate gives the worker's system directories, unless a snapshot, a template or a shared actor has that name.
	defaultTemplate = "base"
	// defaultUser is as whom calls act that name none.
	defaultUser, defaultHome = account.User, account.Home
	root                     = "0"
	maxForks                 = 100
)

type createOptions struct {
	size
	TemplateID        string
	Timeout           *int64
	Metadata, EnvVars map[string]string
	Internet          *bool `json:"allow_internet_access"`
	Network           json.RawMessage
	AutoPause         bool
	AutoPauseMemory   *bool
	AutoResume        struct{ Enabled bool }
	// Secure changes nothing: every sandbox has an access token.
	Secure bool
}

func newName(prefix string) string { return prefix + strings.ToLower(rand.Text()) }

// sandboxName returns a name with the first of the digits.
func sandboxName(digits string) string {
	return address.SandboxPrefix + strings.ToLower(digits[:address.NameDigits])
}

func environment(variables map[string]string) (env []string, _ error) {
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		if name == "" || strings.Contains(name, "=") {
			return nil, invalid("invalid name %.80q of an environment variable", name)
		}
		env = append(env, name+"="+variables[name])
	}
	return env, nil
}

// settings returns what a new sandbox has of its own, whatever it starts from.
func (o createOptions) settings() (*v1.ForkRequest, error) {
	req := &v1.ForkRequest{
		MemoryBytes: o.memory(), Cpus: o.cpus(), SuspendAtExpiry: &o.AutoPause,
		Labels: map[string]string{templateLabel: o.TemplateID, wakesLabel: flag(o.AutoResume.Enabled), timeoutRebootsLabel: flag(isFalse(o.AutoPauseMemory))},
	}
	maps.DeleteFunc(req.Labels, func(_, value string) bool { return value == "" })
	for key, value := range o.Metadata {
		if req.Labels[key] = value; strings.HasPrefix(key, ownLabels) {
			return nil, invalid("invalid metadata key %.80q: those that begin with %q are reserved", key, ownLabels)
		}
	}
	choice, chosen := o.Metadata[durableKey]
	if req.DurableConnections = choice == "true"; chosen && !req.DurableConnections {
		return nil, invalid(`invalid value %.80q of the metadata key %s: use "true", or leave it out`, choice, durableKey)
	}
	n := network{Internet: o.Internet}
	err := decodeOptions(o.Network, &n)
	if err == nil {
		req.Outbound, err = n.outbound()
	}
	if err == nil {
		req.Inject, err = n.inject()
	}
	if err == nil {
		req.Env, err = environment(o.EnvVars)
	}
	if err == nil {
		req.Lifetime, err = lifetime(o.Timeout)
	}
	return req, err
}

func (t tenant) create(r *http.Request) (reply, error) {
	var options createOptions
	if err := decode(r, &options); err != nil {
		return reply{}, err
	}
	options.TemplateID = cmp.Or(options.TemplateID, defaultTemplate)
	req, err := options.settings()
	if err != nil {
		return reply{}, err
	}
	req.NewName = sandboxName(rand.Text())
	key := r.Header.Get("Idempotency-Key")
	if key != "" {
		sum := pki.ControllersMAC(t.secret, "creation by "+t.token+" of "+key)
		req.NewName, req.RequestId = sandboxName(sum), sum[26:]
	}
	ctx, cancel := toTheEnd(r.Context())
	defer cancel()
	from, err := t.origin(ctx, options.TemplateID)
	if err != nil {
		return reply{}, err
	}
	maps.Copy(req.Labels, from.labels())
	labels, left := maps.Clone(req.Labels), req.Lifetime
	req.Labels[unpreparedLabel], req.Lifetime = flag(true), withStartTime(left)
	b := sandbox{tenant: t}
	if b.actor, err = t.launch(ctx, options.TemplateID, from, req); err == nil && key != "" { // A repetition may get the first answer.
		b, err = t.find(ctx, b.id())
	}
	if err != nil {
		return reply{}, err
	}
	if req.DurableConnections && !b.actor.Spec.DurableConnections {
		err = rpc.Errorf(connect.CodeFailedPrecondition, "the leading controller cannot give a copy durable connections: finish the upgrade")
	} else if b.label(unpreparedLabel) != "" {
		err = b.prepare(ctx, labels, left)
	}
	if key == "" && (err != nil || r.Context().Err() != nil) { // Nobody can come back for it.
		_ = t.stet.Remove(ctx, b.actor.Name) // Its timeout ends it otherwise.
	}
	return reply{status: http.StatusCreated, body: b.description()}, err
}

// An origin is the tenant's own snapshot or template with a name. It has at most one of them.
type origin struct {
	snapshot *v1.Actor
	built    *v1.Template
}

func (t tenant) origin(ctx context.Context, name string) (o origin, _ error) {
	snapshots, err := t.snapshots(ctx, name)
	if len(snapshots) > 0 {
		o.snapshot = snapshots[0]
	} else if err == nil {
		o.built, err = t.template(ctx, name)
	}
	return o, err
}

// labels returns those that its sandboxes take from it.
func (o origin) labels() map[string]string {
	inherited := o.snapshot.GetSpec().GetLabels()
	labels := map[string]string{userLabel: cmp.Or(o.built.GetUser(), inherited[userLabel]), dirLabel: cmp.Or(o.built.GetDir(), inherited[dirLabel])}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return labels
}

// launch starts an actor from the first that a name stands for: its origin, a shared actor, or an image.
func (t tenant) launch(ctx context.Context, template string, from origin, req *v1.ForkRequest) (*v1.Actor, error) {
	if from.snapshot != nil {
		req.Name, req.Suspended = from.snapshot.Name, from.snapshot.Spec.Labels[rebootsLabel] != ""
		return t.stet.ForkWith(ctx, req)
	}
	if from.built == nil && spec.ValidateName(template) == nil {
		req.Template = template
		if a, err := t.stet.ForkWith(ctx, req); !isNotFound(err) {
			return a, err
		}
	}
	image := template
	if from.built != nil {
		image, req.MemoryBytes, req.Cpus = from.built.Image, cmp.Or(req.MemoryBytes, from.built.MemoryBytes), cmp.Or(req.Cpus, &from.built.Cpus)
		if from.built.Warm != "" { // Its image alone would start afresh.
			image = from.built.Template + ":" + from.built.Tag
		}
	} else if template == defaultTemplate {
		image = ""
	} else if !strings.ContainsAny(template, ":/") {
		// A bare word is never sought in a registry, where anyone may have taken the name of one of E2B's templates.
		if _, err := t.stet.Image(ctx, template); isNotFound(err) || connect.CodeOf(err) == connect.CodeInvalidArgument {
			return nil, rpc.Errorf(connect.CodeNotFound, "template %.80q was not found: name a built one, a snapshot, a shared actor, an image's id, or a reference with a tag", template)
		} else if err != nil {
			return nil, err
		}
	}
	return t.stet.RunWith(ctx, &v1.RunRequest{RequestId: req.RequestId, Spec: &v1.Spec{
		Name: req.NewName, Image: image, Entrypoint: new(""), Args: spec.NoProgram(), Env: req.Env, Labels: req.Labels,
		MemoryBytes: req.MemoryBytes, Cpus: req.GetCpus(), Outbound: req.Outbound, Inject: req.Inject, Lifetime: req.Lifetime, SuspendAtExpiry: req.GetSuspendAtExpiry(),
		DurableConnections: req.DurableConnections,
	}})
}

// prepare makes a sandbox of a new actor, which is to have only these labels, and begins its timeout.
func (b *sandbox) prepare(ctx context.Context, labels map[string]string, left *durationpb.Duration) error {
	if b.label(rebootsLabel) != "" {
		if err := b.became(b.stet.Restart(ctx, b.actor.Name)); err != nil {
			return err
		}
	}
	if err := b.script(ctx, account.Furnish); err != nil {
		return err
	}
	if home, err := b.filesOf(defaultUser).Stat(ctx, "~"); err == nil && home.Path != defaultHome {
		labels[homeLabel] = home.Path
	} else if err != nil && !isNotFound(err) {
		return err
	}
	others := slices.DeleteFunc(slices.Collect(maps.Keys(b.actor.Spec.Labels)), func(key string) bool { _, own := labels[key]; return own })
	return b.update(ctx, &v1.UpdateRequest{Labels: labels, RemoveLabels: others, Lifetime: left})
}

// fork makes copies of one instant. Each may fail by itself.
func (b sandbox) fork(r *http.Request) (reply, error) {
	options := struct {
		Timeout *int64
		Count   int
	}{Count: 1}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	} else if options.Count < 1 || options.Count > maxForks {
		return reply{}, invalid("invalid count %d: use 1 to %d", options.Count, maxForks)
	}
	left, err := lifetime(options.Timeout)
	if err != nil {
		return reply{}, err
	}
	source := b.actor
	if options.Count > 1 {
		if source, err = b.freeze(r.Context(), "forking", nil, forkingTime); err != nil {
			return reply{}, err
		}
		defer func() { _ = b.stet.Remove(r.Context(), source.Name) }() // Its lifetime ends it otherwise.
	}
	results := make([]map[string]any, options.Count)
	var forks sync.WaitGroup
	for i := range results {
		forks.Go(func() {
			a, err := b.stet.ForkWith(r.Context(), &v1.ForkRequest{
				Name: source.Name, NewName: sandboxName(rand.Text()), Lifetime: left, SuspendAtExpiry: &b.actor.Spec.SuspendAtExpiry,
			})
			if err != nil {
				_, problem := problemOf(err)
				results[i] = map[string]any{"error": problem}
			} else {
				results[i] = map[string]any{"sandbox": sandbox{tenant: b.tenant, actor: a}.description()}
			}
		})
	}
	forks.Wait()
	return reply{status: http.StatusCreated, body: results}, nil
}

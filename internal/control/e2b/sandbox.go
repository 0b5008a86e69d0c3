package e2b

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/control/placement"
)

// A sandbox's metadata are its actor's labels, but for these. They are empty for no.
const (
	ownLabels     = "e2b."
	templateLabel = ownLabels + "template"
	// unpreparedLabel says that its creation has not finished.
	unpreparedLabel = ownLabels + "unprepared"
	// homeLabel is the default user's home, if the template has given it another than [defaultHome].
	homeLabel = ownLabels + "home"
	// userLabel and dirLabel are as whom and where commands run, if a step of the template has chosen that.
	userLabel, dirLabel = ownLabels + "user", ownLabels + "dir"
	// wakesLabel lets any use resume the sandbox.
	wakesLabel = ownLabels + "auto-resume"
	// rebootsLabel says that it goes on without its processes after its present pause, and timeoutRebootsLabel after one at its timeout.
	rebootsLabel, timeoutRebootsLabel = ownLabels + "reboot", ownLabels + "reboot-after-timeout"
	// nameLabel and sourceLabel are a snapshot's name and sandbox.
	nameLabel, sourceLabel = ownLabels + "name", address.SourceLabel
)

// durableKey is the key of the metadata by which a tenant asks for durable connections. E2B's packages have no option for that.
const durableKey = "stet.durable-connections"

func flag(set bool) string { return map[bool]string{true: "yes"}[set] }

const (
	// envdVersion tells the packages which calls on commands and files they may make.
	envdVersion = "0.6.4"
	// The timeouts are in seconds.
	defaultTimeout, maxTimeout = 300, 366 * 24 * 3600
)

// A sandbox is an actor, as a call has found it.
type sandbox struct {
	tenant
	actor *v1.Actor
	// user is as whom a call on commands or files acts. foundHome is that user's, once the call has asked for it.
	user      string
	foundHome *string
}

func (b sandbox) address() address.SandboxID {
	return address.NewSandboxID(spec.Bare(b.actor.Name), b.actor.Id, b.actor.SandboxSecret)
}

func (b sandbox) id() string { return b.address().String() }

func (b sandbox) has(id address.SandboxID) bool {
	return same(b.id(), id.String()) || same(b.address().Public(), id.String())
}

func (b sandbox) label(key string) string { return b.actor.Spec.Labels[key] }

// paused is false for a sandbox that sleeps, as one from a shared actor may: any use wakes that.
func (b sandbox) paused() bool {
	return b.actor.State == string(placement.StateSuspended) && !b.actor.Asleep
}

func (b sandbox) state() string { return map[bool]string{false: "running", true: "paused"}[b.paused()] }

func (b sandbox) ended() bool { return b.actor.State == string(placement.StateRemoving) }

func (b sandbox) exited() bool { return b.actor.State == string(placement.StateExited) }

func errNoSandbox(id string) error {
	return rpc.Errorf(connect.CodeNotFound, "sandbox %.80q was not found", id)
}

func (t tenant) find(ctx context.Context, text string) (sandbox, error) {
	id, ok := address.ParseSandboxID(text)
	if !ok {
		return sandbox{}, errNoSandbox(text)
	}
	return t.inspect(ctx, id.Name, id)
}

// inspect takes an ID with its secret, or with none.
func (t tenant) inspect(ctx context.Context, name string, id address.SandboxID) (sandbox, error) {
	a, err := t.stet.Inspect(ctx, name)
	b := sandbox{tenant: t, actor: a}
	if err == nil && id.Secret != "" && a.SandboxSecret == "" {
		err = rpc.Errorf(connect.CodeUnavailable, "the leading controller is too old for this sandbox: upgrade it")
	} else if isNotFound(err) || err == nil && (!b.has(id) || b.ended()) {
		err = errNoSandbox(id.String())
	}
	return b, err
}

// onSandbox serves a call about the sandbox in its path.
func onSandbox(serve func(sandbox, *http.Request) (reply, error)) func(tenant, *http.Request) (reply, error) {
	return func(t tenant, r *http.Request) (reply, error) {
		b, err := t.find(r.Context(), r.PathValue("id"))
		if err != nil {
			return reply{}, err
		}
		return serve(b, r)
	}
}

// A description is all that any reply says of a sandbox.
type description struct {
	SandboxID   string            `json:"sandboxID"`
	TemplateID  string            `json:"templateID"`
	ClientID    string            `json:"clientID"`
	State       string            `json:"state"`
	StartedAt   time.Time         `json:"startedAt"`
	EndAt       time.Time         `json:"endAt"`
	CPUCount    int               `json:"cpuCount"`
	MemoryMB    int64             `json:"memoryMB"`
	DiskSizeMB  int64             `json:"diskSizeMB"`
	Metadata    map[string]string `json:"metadata"`
	Lifecycle   map[string]any    `json:"lifecycle"`
	Internet    bool              `json:"allowInternetAccess"`
	Network     *network          `json:"network,omitempty"`
	Domain      string            `json:"domain"`
	EnvdVersion string            `json:"envdVersion"`
	AccessToken string            `json:"envdAccessToken,omitempty"`
}

func (b sandbox) metadata() map[string]string {
	metadata := map[string]string{}
	maps.Copy(metadata, b.actor.Spec.Labels)
	maps.DeleteFunc(metadata, func(key, _ string) bool { return strings.HasPrefix(key, ownLabels) })
	return metadata
}

func (b sandbox) description() description {
	a := b.actor
	d := description{
		SandboxID: b.id(), TemplateID: b.label(templateLabel), ClientID: "stet", State: b.state(),
		StartedAt: a.Created.AsTime().Truncate(time.Millisecond), EndAt: cmp.Or(a.Expires, a.Created).AsTime().Truncate(time.Millisecond),
		CPUCount: max(1, int(math.Ceil(a.Spec.Cpus))), MemoryMB: a.Spec.MemoryBytes >> 20, DiskSizeMB: a.Spec.DiskBytes >> 20,
		Metadata: b.metadata(), Lifecycle: map[string]any{"onTimeout": "kill", "autoResume": b.label(wakesLabel) != ""},
		Internet: a.Spec.Outbound == nil || len(a.Spec.Outbound.Allow) > 0,
		Domain:   address.Domain(a.OriginPattern), EnvdVersion: envdVersion, AccessToken: b.accessToken(b.id()),
	}
	if a.Spec.SuspendAtExpiry {
		d.Lifecycle["onTimeout"] = "pause"
	}
	if rules := a.Spec.Outbound; rules != nil && !slices.Contains(rules.Allow, everywhere) {
		d.Network = &network{AllowOut: rules.Allow, DenyOut: []string{everywhere}}
	}
	if a.Spec.Inject != nil {
		d.Network = cmp.Or(d.Network, &network{})
		d.Network.Rules = describeRules(a.Spec.Inject)
	}
	return d
}

func (b sandbox) describe(*http.Request) (reply, error) {
	return reply{status: http.StatusOK, body: b.description()}, nil
}

func (b sandbox) kill(r *http.Request) (reply, error) {
	return done, b.stet.Remove(r.Context(), b.actor.Name)
}

// lifetime converts a timeout, which may be missing. One of 0 is over as soon as a lifetime can be.
func lifetime(seconds *int64) (*durationpb.Duration, error) {
	if seconds == nil {
		return &durationpb.Duration{Seconds: defaultTimeout}, nil
	} else if *seconds < 0 || *seconds > maxTimeout {
		return nil, invalid("invalid timeout %d: use 0 to %d seconds", *seconds, maxTimeout)
	}
	return durationpb.New(max(time.Duration(*seconds)*time.Second, spec.MinLifetime)), nil
}

func (b *sandbox) update(ctx context.Context, req *v1.UpdateRequest) error {
	req.Name = b.actor.Name
	return b.became(b.stet.Update(ctx, req))
}

func (b *sandbox) became(a *v1.Actor, err error) error {
	if err == nil {
		b.actor = a
	}
	return err
}

// startTime bounds a creation or a resumption. A timeout does not run out during those.
const startTime = 10 * time.Minute

func withStartTime(left *durationpb.Duration) *durationpb.Duration {
	return durationpb.New(left.AsDuration() + 2*startTime)
}

// toTheEnd returns the context for steps that must not stop halfway because the caller has left.
func toTheEnd(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), startTime)
}

func (b sandbox) setTimeout(r *http.Request) (reply, error) {
	var options struct{ Timeout *int64 }
	if err := decode(r, &options); err != nil {
		return reply{}, err
	}
	left, err := lifetime(options.Timeout)
	if err != nil {
		return reply{}, err
	} else if b.paused() {
		return reply{}, rpc.Errorf(connect.CodeNotFound, "the sandbox is paused: connect to it with a timeout")
	}
	return done, b.update(r.Context(), &v1.UpdateRequest{Lifetime: left})
}

func isFalse(option *bool) bool { return option != nil && !*option }

// pause suspends the sandbox and stops its lifetime, in one step that the leader finishes whatever becomes of this call.
func (b sandbox) pause(r *http.Request) (reply, error) {
	var options struct {
		Memory              *bool
		RequireHealthyGuest bool
	}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	}
	ctx, cancel := toTheEnd(r.Context())
	defer cancel()
	if b.paused() {
		var err error
		if b.actor.Expires != nil && !b.actor.Spec.SuspendAtExpiry { // It was suspended through Stet's own API.
			_, err = b.stet.Pause(ctx, b.actor.Name)
		}
		return reply{}, cmp.Or(err, rpc.Errorf(connect.CodeAlreadyExists, "the sandbox is already paused"))
	}
	if reboots := flag(isFalse(options.Memory)); reboots != b.label(rebootsLabel) {
		if err := b.update(ctx, &v1.UpdateRequest{Labels: map[string]string{rebootsLabel: reboots}}); err != nil {
			return reply{}, err
		}
	}
	return done, b.became(b.stet.Pause(ctx, b.actor.Name))
}

// resume runs a paused sandbox with these settings. Its new lifetime is stored first, and starts once it runs, even if this call fails.
func (b *sandbox) resume(ctx context.Context, left *durationpb.Duration, s size, reboot bool) error {
	ctx, cancel := toTheEnd(ctx)
	defer cancel()
	if b.actor.GenerationUnknown {
		return rpc.Errorf(connect.CodeUnavailable, "the store does not answer: try again")
	}
	pausedIn := b.actor.Generation
	first, mode := &v1.UpdateRequest{MemoryBytes: s.memory(), Cpus: s.cpus(), SeenExpires: b.expires()}, rebootsLabel
	switch {
	case b.actor.Expires != nil && b.actor.Spec.SuspendAtExpiry:
		// It has time to start, and no more than a call that wakes it meanwhile would give it.
		first.Lifetime, mode = durationpb.New(max(left.AsDuration(), defaultTimeout*time.Second)), timeoutRebootsLabel
	case b.actor.Expires != nil || b.actor.Spec.Lifetime.AsDuration() == 0:
		first.Lifetime = &durationpb.Duration{} // Stet's own API or an older release has suspended it, so a lifetime would start at once.
	default:
		first.Lifetime = left
	}
	err := b.update(ctx, first)
	last := &v1.UpdateRequest{Lifetime: left, SeenExpires: b.expires(), RemoveLabels: []string{rebootsLabel}}
	if err != nil {
		return err
	} else if reboot || b.label(mode) != "" {
		err = b.reboot(ctx, pausedIn)
	} else {
		err = b.became(b.stet.Resume(ctx, b.actor.Name))
	}
	if err != nil {
		return err
	}
	return b.update(ctx, last)
}

// expires returns the expiry that an update names as seen.
func (b sandbox) expires() *timestamppb.Timestamp {
	return cmp.Or(b.actor.Expires, &timestamppb.Timestamp{})
}

// prolong gives a sandbox at least that much time. Its timeout may have begun to pause it.
func (b *sandbox) prolong(ctx context.Context, left *durationpb.Duration) error {
	if err := b.update(ctx, &v1.UpdateRequest{Lifetime: left, SeenExpires: b.expires()}); err != nil {
		return err
	}
	err := b.became(b.stet.ResumeWith(ctx, &v1.ResumeRequest{Name: b.actor.Name, UnlessKept: true}))
	switch {
	case connect.CodeOf(err) != connect.CodeFailedPrecondition || b.became(b.stet.Inspect(ctx, b.actor.Name)) != nil:
		return err
	case b.paused(): // A call has done that meanwhile, and may have asked for a reboot.
		return b.resume(ctx, left, size{}, false)
	}
	return b.became(b.stet.Resume(ctx, b.actor.Name)) // Yet another has ended that pause.
}

// reboot restarts a sandbox once for all the calls that have found it paused in a generation. A tenant's share a request id, and a port's come without one of those.
func (b *sandbox) reboot(ctx context.Context, pausedIn uint64) error {
	_, err := b.stet.RestartWith(ctx, &v1.RestartRequest{Name: b.actor.Name, RequestId: fmt.Sprintf("reboot-%s-%d", b.actor.Id, pausedIn), SuspendedIn: pausedIn})
	switch {
	case b.became(b.stet.Inspect(ctx, b.actor.Name)) != nil || err == nil:
	case b.paused(): // The failure may be an earlier call's.
		return b.became(b.stet.Restart(ctx, b.actor.Name))
	case connect.CodeOf(err) == connect.CodeFailedPrecondition && b.actor.State == string(placement.StateRunning):
		return nil
	}
	return err
}

// wake fails unless the sandbox runs, or this is a use and any use resumes it.
func (b *sandbox) wake(ctx context.Context, used bool) error {
	wakes, left := used && b.label(wakesLabel) != "", &durationpb.Duration{Seconds: max(defaultTimeout, b.actor.Spec.Lifetime.GetSeconds())}
	switch {
	case b.paused() && wakes:
		return b.resume(ctx, left, size{}, false)
	case b.paused() || b.exited():
		return notRunning(b.id())
	case wakes && b.actor.Spec.SuspendAtExpiry && b.actor.Expires != nil && time.Until(b.actor.Expires.AsTime()) < time.Second: // The use would meet the pause.
		return b.prolong(ctx, left)
	}
	return nil
}

// A size is what a call asks a sandbox to have. Zero leaves it as it is.
type size struct {
	MemoryMB int32
	CPUCount int32
}

func (s size) memory() int64 { return int64(s.MemoryMB) << 20 }

func (s size) cpus() *float64 {
	if s.CPUCount == 0 {
		return nil
	}
	return new(float64(s.CPUCount))
}

// connect resumes a paused sandbox. It never shortens the timeout of a running one.
func (b sandbox) connect(r *http.Request) (reply, error) {
	var options struct {
		size
		Timeout *int64
		Memory  *bool
	}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	}
	status := http.StatusOK
	left, err := lifetime(options.Timeout)
	switch {
	case err != nil:
	case b.exited():
		err = errNoSandbox(b.id())
	case b.paused():
		status = http.StatusCreated
		err = b.resume(r.Context(), left, options.size, isFalse(options.Memory))
	case time.Until(b.actor.Expires.AsTime()) < left.AsDuration(): // That includes one whose resumption has stopped halfway.
		err = b.prolong(r.Context(), left)
	}
	return reply{status: status, body: b.description()}, err
}

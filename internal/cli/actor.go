package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// An actorView is the JSON form of an actor. Outside scripts rely on it.
type actorView struct {
	Name  string `json:"name"`
	State string `json:"state"`
	Node  string `json:"node"`
	Epoch uint64 `json:"epoch"`
	// The next three are nil if they are not known.
	Generation   *uint64 `json:"generation"`
	RestoredFrom *uint64 `json:"restored_from"`
	// CheckpointAge counts from the start of a running actor that has no generation.
	CheckpointAge *int64            `json:"checkpoint_age_ms"`
	LastError     string            `json:"last_error"`
	URLs          map[uint32]string `json:"urls"`
	Origins       map[uint32]string `json:"origins"`

	// Follower names the worker that keeps a copy of it.
	Follower string `json:"follower,omitempty"`
	// FollowerAge is that of a later cut, which only its follower has.
	FollowerAge *int64 `json:"follower_age_ms,omitempty"`
	// AgeEstimated says that CheckpointAge compares the wall clocks of two machines.
	AgeEstimated bool `json:"checkpoint_age_estimated,omitempty"`

	ID       string    `json:"id"`
	Reason   string    `json:"reason"`
	ExitCode *int32    `json:"exit_code,omitempty"`
	Unsent   bool      `json:"unsent,omitempty"`
	Created  time.Time `json:"created"`
	Command  []string  `json:"command"`
	Interval int64     `json:"interval_ms"`
	Memory   int64     `json:"memory_bytes"`
	Disk     int64     `json:"disk_bytes"`
	Usage    *usage    `json:"usage,omitempty"`
	LastLoss *loss     `json:"last_loss,omitempty"`

	// Image is an image's ID, or empty.
	Image              string `json:"image"`
	IdleAfter          int64  `json:"idle_after_ms"`
	DurableReplies     bool   `json:"durable_replies"`
	DurableConnections bool   `json:"durable_connections"`

	CPUs    float64           `json:"cpus"`
	Expires time.Time         `json:"expires,omitzero"`
	Labels  map[string]string `json:"labels"`
	// Outbound is null if the actor may reach all that its worker allows.
	Outbound []string `json:"outbound"`
	Inject   []string `json:"inject,omitempty"`
	Shared   bool     `json:"shared"`
}

type loss struct {
	Time       time.Time `json:"time"`
	Node       string    `json:"node"`
	Generation uint64    `json:"generation"`
	CutTime    time.Time `json:"cut_time,omitzero"`
}

func (l *loss) String() string {
	what := "started again from scratch"
	if l.Generation > 0 {
		what = fmt.Sprintf("went back to generation %d, cut at %s", l.Generation, l.CutTime.Local().Format(time.DateTime))
	}
	return fmt.Sprintf("%s: it lost its instance on %s, and %s", l.Time.Local().Format(time.DateTime), l.Node, what)
}

type usage struct {
	Memory            int64   `json:"memory_bytes"`
	Checkpoints       uint64  `json:"checkpoints"`
	FailedCheckpoints uint64  `json:"failed_checkpoints"`
	LastPause         float64 `json:"last_pause_ms"`
	MaxPause          float64 `json:"max_pause_ms"`
	Uploaded          int64   `json:"uploaded_bytes"`
	ExtraMemory       int64   `json:"extra_memory_bytes,omitempty"`
}

func newActor(m *v1.Actor) actorView {
	spec := m.GetSpec()
	a := actorView{
		Name: m.GetName(), State: m.GetState(), Node: m.GetNode(), Epoch: m.GetEpoch(),
		LastError: m.GetLastError(), URLs: map[uint32]string{}, Origins: map[uint32]string{},
		ID: m.GetId(), Reason: m.GetReason(), Created: m.GetCreated().AsTime(), Command: append([]string{}, spec.GetArgs()...),
		Interval: max(0, spec.GetInterval().AsDuration().Milliseconds()), Memory: spec.GetMemoryBytes(), Disk: spec.GetDiskBytes(),
		Image: spec.GetImage(), IdleAfter: spec.GetIdleAfter().AsDuration().Milliseconds(), DurableReplies: spec.GetDurableReplies(), DurableConnections: spec.GetDurableConnections(),
		CPUs: spec.GetCpus(), Labels: map[string]string{}, Shared: m.GetShared(), Follower: m.GetFollower(),
	}
	if !m.GetGenerationUnknown() {
		a.Generation, a.CheckpointAge = new(m.GetGeneration()), new(m.GetCheckpointAge().AsDuration().Milliseconds())
		a.AgeEstimated = m.GetCheckpointAgeEstimated()
		if m.GetState() != "unreachable" { // Only its worker knows.
			a.RestoredFrom = new(m.GetRestoredFrom())
		}
	}
	if age := m.GetFollowerAge(); age != nil {
		a.FollowerAge = new(age.AsDuration().Milliseconds())
	}
	maps.Copy(a.Labels, spec.GetLabels())
	if m.GetExpires() != nil {
		a.Expires = m.Expires.AsTime()
	}
	a.Inject = spec.GetInject().GetRules()
	if spec.GetOutbound() != nil {
		a.Outbound = append([]string{}, spec.Outbound.Allow...)
	}
	maps.Copy(a.URLs, m.GetUrls())
	maps.Copy(a.Origins, m.GetOrigins())
	if m != nil {
		a.ExitCode, a.Unsent = m.ExitCode, m.Unsent
	}
	if l := m.GetLastLoss(); l != nil {
		a.LastLoss = &loss{Time: l.Time.AsTime(), Node: l.Node, Generation: l.Generation}
		if l.CutTime != nil {
			a.LastLoss.CutTime = l.CutTime.AsTime()
		}
	}
	if u := m.GetUsage(); u != nil {
		ms := func(d *durationpb.Duration) float64 { return float64(d.AsDuration().Microseconds()) / 1000 }
		a.Usage = &usage{u.MemoryBytes, u.Checkpoints, u.FailedCheckpoints, ms(u.LastPause), ms(u.MaxPause), u.UploadedBytes, u.ExtraMemoryBytes}
	}
	return a
}

func (a actorView) state() string {
	if a.Unsent {
		return fmt.Sprintf("%s (%d, unsent bytes)", a.State, *a.ExitCode)
	}
	if a.ExitCode != nil {
		return fmt.Sprintf("%s (%d)", a.State, *a.ExitCode)
	}
	return a.State
}

func (a actorView) generation() string {
	if a.Generation == nil {
		return "unknown"
	}
	return fmt.Sprint(*a.Generation)
}

func ago(ms int64) string {
	return (time.Duration(ms) * time.Millisecond).Round(100*time.Millisecond).String() + " ago"
}

func (a actorView) saved() string {
	switch {
	case a.Generation == nil:
		return "unknown"
	case *a.Generation == 0:
		return "never"
	}
	age := ago(*a.CheckpointAge)
	if a.AgeEstimated {
		return "~" + age
	}
	return age
}

func (a actorView) problem() string { return cmp.Or(a.LastError, a.Reason) }

func (a actorView) writeURLs(w io.Writer) {
	for _, port := range slices.Sorted(maps.Keys(a.URLs)) {
		row(w, fmt.Sprintf("Port %d:", port), a.URLs[port])
		if origin := a.Origins[port]; origin != "" {
			row(w, "  in a browser:", origin)
		}
	}
}

// outcome reports an actor as a call has left it.
func (a *app) outcome(m *v1.Actor, err error) error {
	if err != nil {
		return err
	}
	v := newActor(m)
	return a.report(v, func(w io.Writer) {
		fmt.Fprintf(w, "%s is %s", v.Name, v.state())
		if v.Node != "" {
			fmt.Fprintf(w, " on %s", v.Node)
		}
		if m.GetGeneration() != 0 {
			fmt.Fprintf(w, " at generation %d", m.Generation)
		}
		fmt.Fprintln(w)
		v.writeURLs(w)
	})
}
